# Workers kept every completed resumable stream

**Found.** With resuming clients and conversations, a worker grew from 42 to 630 MB in 460 s, by about 12 KB per request.

**Cause.** The revocation callback of a stream's commit referred to the stream, which closed a reference cycle. Workers run a full collection only every three hours.

**Fix.** The callback holds only the replica's entry, the handle and the key.

**Test.** `tests/router/streams/test_reference_cycles.py` ends plain and resumable streams in each way with the collector disabled, and then finds none in a cycle.
