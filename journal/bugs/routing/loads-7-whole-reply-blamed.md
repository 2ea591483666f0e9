# Two unrelated crashes are blamed on a whole reply (loads-7)

**Found.** An independent model tester killed the engine of a non-streaming /v1/messages request after 5 s, and the next after 4 s. It got `engine_failed`.

**Cause.** Such a reply shows no token, so only the durations of its attempts are compared, and these count as alike within a factor of two.

A later independent model tester saw it on 19 more requests, nearly all streams with a withheld call: two cuts within 2 tokens or 5% of each other counted as the same point.
Among many streams, some match by chance.

**Fix.** Two failures blame a request only if each sets it apart from its neighbors: it came while the engine read its prompt, or at the same token on an engine that had no other stream.
Any other likeness takes a third failure. After four failures, a request gets `replica_failed` instead of `engine_failed` if a stream beside it has had as many.

**Failed attempt.** The first version read the number of neighbors from the replica's load at the cut. The load report precedes the cuts in the same frame, so it already said 0. The router now notes the load when it chooses the replica.

**Rejected.** A closer comparison of the durations: a request that does crash engines takes different times on replicas with different queues, and two kills can be equally far apart.

**Cost.** A request that crashes engines in mid-answer, without advancing, now reaches three of them instead of two. Three unrelated crashes at like points are still blamed on it.

**Test.** The tests with `blamed` in their names in `tests/router/streams/test_failure_limits.py`. Five of their cases failed before.
