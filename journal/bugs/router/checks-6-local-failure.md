# A router's own lack of replicas ended a resuming client's answer

**Found.** An independent model tester cut a router off from some replicas, and the only engine that it reached died. Two transports got a final `replica_failed`.

**Cause.** After the first output, every error was final, although several only describe what one router reaches: attempts that are used up,
a wait for a replica that times out, and a stalled replica without an alternative. Before the first output the same errors are a 503, which transports already take elsewhere.

**Fix.** Those errors end the exchange with `: spotmesh-redirect`, and the transport continues at another router. The third redirect of a response is final, and delivers the error event.
A router that hears from no running engine releases the client at once, instead of after `stall_timeout_s`.
Errors that no router could avoid stay final: an answer that cannot move, a request that is blamed for crashes, an eviction, and the ledger's refusals.

**Not kept.** By reasoning. A plain cut needs no new ending. But the transport returns to a router that was only cut, which costs a second wait of 8 s, and nothing would bound the cuts.

**Cost.** A request that kills agents after some output can reach 12 of them instead of 4. One that crashes engines is still blamed within one exchange.

**Tests.** `tests/client/test_moved_answers.py`, with three ways to fail in Python and Node.
