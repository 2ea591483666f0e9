# A replica's pause during a reconnect lost the answer

**Found.** An independent model tester cut connections at the marker while the replica was paused for 2.5 s. 5 of 5 answers on it got the final `409 request_completed`.
An answer that cannot move got the final `410 stream_lost` in the same way.

**Cause.** Routers took a silent replica for a lost one. That is harmless only if another replica can complete the answer.

**Fix.** Until the cursor's replica has replied, a committed ID gets the retryable `409 request_unconfirmed`.
An answer that cannot move gets the retryable `409 request_in_progress` while that replica's link is open.
A router that leaves an unanswered Attach sends Detach, since a Cancel would end the generation after the pause.

**A wrong guess.** The first fix changed only the claim's verdict, and the tester's script still lost 1 of 10. The commit's verdict is the likely path, so `fail()` now converts both.
Two further runs completed 10 of 10.

**Tests.** `tests/client/test_paused_replica.py`. Its three cases failed before.

**Cost.** If the replica is really lost after the commit, the transport raises after 15 s instead of at once.

**Limit.** An answer that cannot move is still lost if the pause outlasts the replica's links.
