# Behind a TCP proxy, a closed stream still completed and used up its ID

**Found.** An independent model tester found it with the documented nginx block. A client closed its stream during a withheld tool
call, and 20 of 20 retries got 409.

**Cause.** Through a proxy it takes up to three writes to draw a client's reset. [The fix of requests-3](requests-3-tcp-proxy-disconnect.md)
sent them only before the head. A stream got one comment, and its commit did not wait.

**Fix.** After an EOF, every request gets four probes, one per sweep, and commits only after the last. A probe is a byte of `HTTP` before
the head and an empty comment after it. The tester's script then completed 20 of 20 retries.

**Test.** `test_behind_a_tcp_proxy_only_a_stream_that_is_still_read_uses_up_its_id` in `tests/router/test_partitions.py`.

**Cost.** A half-closed stream with an ID ends no earlier than about 1.5 s after the half-close.
