# An engine without /v1/completions stayed hung after a stall (contracts-7)

**Found by.** An independent model tester.

**How it showed.** After a stall of 5 s, 40 of 40 requests got `no_replicas`.

**Cause.** Only a probe measures an ejected replica, and it always used that endpoint.

**Fix.** After a refused probe, the next one uses the other of chat and completions.

**Test.** `tests/http_engine/test_hang_detection.py`, `test_engine_without_the_completions_endpoint_recovers_from_a_stall`.

**Cost.** None.
