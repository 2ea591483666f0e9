# The bounds that still weaken the promises

An independent model compared the manual at ce442ee with the project's four promises, and listed 20 bounds, W1 to W20. This page says
which must stay, and which are open work. The reasons are arguments, not experiments, unless a linked file says otherwise.

| Bound | State | Reason |
| --- | --- | --- |
| W1: deduplication needs an ID, per API key | Stays | Equal bodies can be distinct requests. IDs that spanned keys would let one customer block another's. |
| W2: other IDs than UUIDv7 expire | Stays | An opaque ID has no age, so protecting it forever needs unbounded storage. |
| W3: every disk is lost or rolled back | Narrowed (known-6) | With no surviving witness, a rollback looks like a shorter history. |
| W4: an ID is used up without a response | Narrowed (known-5) | Commit and delivery cannot be atomic. Once the marker may have left, a retry could be a second complete response. |
| W5: a dead router sends no error event | Stays | No process is left to send one. The response lacks its last chunk, on which clients raise. |
| W6: round trips, handshakes and own faults are not timed | Stays | A round trip alone can take 230 ms. |
| W7: timing needs dedicated cores | Narrowed (known-10, 11) | A process that is not scheduled for 200 ms cannot answer within them. |
| W8: late refusals in floods and after rejections | Narrowed (known-17, 22) | Two far routers can race for one replica, and a flooded worker has no CPU time to refuse with. |
| W9: waits behind a mispredicted miss | Narrowed (known-18) | A request can move only if another replica has room. |
| W10: losses beyond the largest cloud | Stays (known-27) | No reserve covers the loss of every machine, and a new one needs a load time. |
| W11: the floor is a setting | Stays | A small service must not have to buy 80 replicas. |
| W12: silent machines keep their slots | Narrowed (known-27) | A machine whose whole region is silent may still serve that region's clients. |
| W13: a hang behind non-streaming answers | Narrowed (known-2) | An engine without work reports gives no sign that tells a hang from a long answer. |
| W14, W15: unresolved launches, and lost records | Narrowed (known-26) | Nothing can be recorded without a store, or learned without the cloud's API. |
| W16: idempotency tokens, and no real cloud | Stays | Without them, a lost reply cannot be retried safely. |
| W17: the cliff of conversations | Narrowed (known-1) | The lost conversations' prompts must be prefilled again, which takes the survivors about a minute. |
| W18: headroom does not cover a storm | Stays | It is a choice of cost, which `policy` settings change. |
| W19: some answers must be retried in full | Narrowed (known-29) | An engine cannot be given the state of these answers, so a continuation would be wrong. |
| W20: one run at peak load | Open | It needs 43 machines. |
