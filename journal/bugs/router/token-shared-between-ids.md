# One answer's token was the same under every ID

**Symptom.** An independent model tester made a completed ID complete again, with another answer, in 3 of 3 tries. No release had the fault, and the shipped transports do not send such requests.

**Cause.** [Receipts](../../decisions/receipts.md) derived an answer's token from its handle alone, and let a transport present its cursor under a new ID.
The tester presented one cursor under a fresh ID and, while that commit was open, under a completed one. A verdict names only its token, so the worker gave the first ID's grant to the second.
The model check has one ID, and could not see that.

**Fix.** Both kinds of token derive from the request's key and the handle, in one place. `test_grant_of_one_id_does_not_complete_the_same_answer_under_another` failed before.

**The same fault by chance.** The tester's next review found that my fix was incomplete. A final token was a hash of only 40 bits, so two IDs' open commits shared one with probability 1e-12 per pair.
By its estimate that is once a month at 25,000 IDs/s. The hash now includes the request's key, which gives the token all 62 bits, like any other attempt's.
