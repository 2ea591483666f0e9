# The bounds that still weaken the promises

An independent model compared the manual at ce442ee with the project's four promises, and listed 20 bounds, W1 to W20. This page says
which must stay, and which are open work. The reasons are arguments, not experiments, unless a linked file says otherwise.

| Bound | State | Reason |
| --- | --- | --- |
| W1: deduplication needs an ID, per API key | Stays | Equal bodies can be distinct requests. IDs that spanned keys would let one customer block another's. |
| W2: other IDs than UUIDv7 expire | Stays | An opaque ID has no age, so protecting it forever needs unbounded storage. |
| W3: every disk is lost or rolled back | Narrowed (known-6) | With no surviving witness, a rollback looks like a shorter history. |
| W4: an ID is used up without a response | Open (known-5) | Commit and delivery cannot be atomic, and a replay could be a second complete response. |
| W5: a dead router sends no error event | Stays | No process is left to send one. The response lacks its last chunk, on which clients raise. |
| W6: round trips, handshakes and own faults are not timed | Stays | A round trip alone can take 230 ms. |
| W7: timing needs dedicated cores | Narrowed (known-10, 11) | A process that is not scheduled for 200 ms cannot answer within them. |
| W8: late refusals in floods and after rejections | Open (known-17, 22) | |
| W9: waits behind a mispredicted miss | Open (known-18) | |
| W10: losses beyond the largest cloud | Stays (known-27) | No reserve covers the loss of every machine, and a new one needs a load time. |
| W11: the floor is a setting | Stays | A small service must not have to buy 80 replicas. |
| W12: silent machines keep their slots | Narrowed (known-27) | |
| W13: a hang behind non-streaming answers | Narrowed (known-2) | |
| W14, W15: unresolved launches, and lost records | Narrowed (known-26) | Nothing can be recorded without a store, or learned without the cloud's API. |
| W16: idempotency tokens, and no real cloud | Stays | Without them, a lost reply cannot be retried safely. |
| W17: the cliff of conversations | Open (known-1) | |
| W18: headroom does not cover a storm | Stays | It is a choice of cost, which `policy` settings change. |
| W19: some answers must be retried in full | Open (known-29) | |
| W20: one run at peak load | Open | It needs 43 machines. |
