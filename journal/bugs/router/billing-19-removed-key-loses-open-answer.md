# billing-19: removing a key failed its open streams

**Found.** An independent model tester removed a key while a transport streamed with its own ID. The stream raised at its end, although `keys remove` says that open streams finish.

**Cause.** A receipt and a reconnect are new HTTP requests, and their key was refused.

**Fix.** A worker remembers a removed key and its options for an hour, which is a cursor's lifetime. It accepts that key only with a cursor or a receipt.
Such a request can attach, cancel and commit. Its upload uses the small budget of requests without a key.

**Rejected.**

- Continuing from the client's transcript. The transcript is part of the prompt, so the holder of a leaked key could go on choosing prompts for an hour. That gets a 401.
- Accepting any unknown key with a cursor, since the cursor authenticates it. Anyone could then upload bodies, and the worker would not know the key's geographies.

**What remains.** A worker that started after the removal refuses the key. So does every worker after an hour.

**Test.** `test_open_stream_of_a_removed_key_completes` and the two tests after it, in `tests/router/dispatch/test_reconnect_limits.py`. The tester's script passes.
