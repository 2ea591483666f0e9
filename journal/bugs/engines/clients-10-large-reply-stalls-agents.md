# A large reply stalled replicas in turn (clients-10)

**Found by.** An independent model tester.

**How it showed.** A reply of 75 MB got 502 `engine_failed`. Other streams had gaps of 4.3 s, and 8 to 11 of 24 failed.

**Cause.** The agent decoded millions of log probabilities into objects on its event loop. It sent no heartbeat meanwhile, so the
router took it for hung.

**Fix.** In a reply or event of over 256 KiB, log probabilities and hidden states stay encoded, on all four APIs. The agent yields
between reading, decoding and encoding a whole reply, and sends it in fragments (engines-9).

**Test.** `tests/agent/test_stream_isolation.py`. In one run of the original script, the request got 200, no stream moved, and the
longest gap was 0.25 s.

**Cost.** Copying such a reply still delays other streams of its agent and its router worker, as that gap shows.
