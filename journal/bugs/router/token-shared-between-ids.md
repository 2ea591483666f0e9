# One answer's token was the same under every ID

**Symptom.** An independent model tester made a completed ID complete again, with another answer, in 3 of 3 tries. No release had the fault, and the shipped transports do not send such requests.

**Cause.** [Receipts](../../decisions/receipts.md) derived an answer's token from its handle alone, and let a transport present its cursor under a new ID.
The tester presented one cursor under a fresh ID and, while that commit was open, under a completed one. A verdict names only its token, so the worker gave the first ID's grant to the second.
The model check has one ID, and could not see that.

**Fix.** Both kinds of token derive from the request's key and the handle, in one place. `test_grant_of_one_id_does_not_complete_the_same_answer_under_another` failed before.
