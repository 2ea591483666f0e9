# A removed key could still start a generation

**Found.** An independent model tester found it. A head sent before `keys remove`, with its prompt 30 s later, got 200.

**Cause.** The key was checked only at the head.

**Fix.** It is checked again at dispatch, which also covers pipelined requests and a changed tier.

**Test.** `test_key_that_is_removed_during_an_upload_starts_no_generation` in `tests/router/test_client_isolation.py`.

**Cost.** One dictionary lookup per request.
