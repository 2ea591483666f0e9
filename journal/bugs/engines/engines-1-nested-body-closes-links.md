# One nested request closed the links to every replica (engines-1, clients-2)

**Found by.** Two independent model testers.

**How it showed.** A body of 2 KB with about 980 nested arrays closed the links to 8 of 8 replicas, and ended 29 to 32 of the 32
streams of another key.

**Cause.** The agent decoded the body again for its prefix index, on a deeper stack than the router and without a handler. The
`RecursionError` left `data_received` and closed the link, and the router resumed the request on the next replica.

**Fix.** A prompt that cannot be indexed counts as uncached. Any exception at the start of a generation, or in its task, ends that
stream with 500 `agent_error`. It used to be a cut, which counted against the replica and was tried on another. The router also
limits the depth (`tests/router/test_json_limits.py`).

**Test.** `tests/agent/test_stream_isolation.py`. Both original scripts pass with the change in the agent alone.

**Cost.** None known.
