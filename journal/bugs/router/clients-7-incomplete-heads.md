# An incomplete head escaped the header limit

**Found.** An independent model tester found it. 300 connections with 60 KB of short headers took 224 MiB, and got no 431.

**Cause.** The read in which a request begins was not counted, and may have 256 KiB. A short field takes many times its size in
memory.

**Fix.** The parser gets at most `max_header_bytes` at a time, so an incomplete head is refused by twice that size. A request may
have 256 headers.

**Test.** `test_incomplete_head_in_a_single_read_is_limited` in `tests/router/test_client_isolation.py`. In the tester's case all
300 get 431, and the worker grows by 0 MiB.

**Cost.** One more parser call per 16 KiB of body.
