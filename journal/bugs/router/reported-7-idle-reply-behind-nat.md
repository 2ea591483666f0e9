# reported-7: a long non-streaming reply never arrived behind a NAT

**Found.** An independent model tester gave connection tracking an idle timeout of 15 s. A reply of 25 s without a request ID never arrived, and was billed.

**Cause.** Only the claim of an ID enabled TCP keep-alives.

**Fix.** A non-streaming request gets them after 3 s, when a stream would get its head. They end with the response. Shorter requests make no additional system call.

**Rejected.** Enabling them on the listening socket. Every idle connection would then be probed every 2 s.

**Test.** `test_long_reply_without_an_id_has_tcp_keep_alives_until_its_end` in `tests/router/dispatch/test_keep_alives.py`. The tester's script gets its reply after 25.2 s.
