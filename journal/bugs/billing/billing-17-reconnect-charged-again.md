# Each reconnect charged the key's limit for the earlier output again (billing-17, review-4)

**Found.** An independent model tester and the design review found it. Four cuts in an answer of 2,000 tokens cost over 7,000.

**Cause.** Each exchange charged the count from the response's start, less only a guess of the reservation.

**Fix.** The cursor carries the reservation. A worker's `Detach` says how much of the transcript it has charged, and `Attached` passes that to the next worker, which charges the rest.
A worker that is superseded charges all that it was sent, and a lost one nothing beyond the reservation. A continuation charges only its new output.

**Options not chosen.** By reasoning.

| Option | Why not |
| --- | --- |
| Charge the output since the attach | Output that is generated while no worker has the answer would be free, and a client can arrange that. |
| Charge what each exchange sends | A non-streaming answer has no records to count, and output that is lost in transit would be charged twice. |
| Exchange totals per response among the routers | Every supervisor would hold an entry for each recent response. |

**What remains.** A worker that loses only its link to the replica charges its output, and cannot say so. The next worker charges that part again. After a continuation on `/v1/responses`, the prompt's charge stays the estimate.

**Cost.** `Cursor`, `Detach` and `Attached` have trailing fields, which 0.4.0 ignores. An attach decodes the transcript once.

**Test.** `test_faults_change_neither_the_bill_nor_the_charge` in `tests/router/dispatch/test_token_accounting.py` draws three faults per case from cuts, takeovers, absences, lost replicas and expired answers. 24 of its 26 cases failed before.
