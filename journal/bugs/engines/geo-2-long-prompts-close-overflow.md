# Long prompts closed the overflow endpoint, or were cancelled there (geo-2, geo-3)

**Found by.** An independent model tester.

**How it showed.** With prompts of 30,000 tokens, about half of the requests got 429 while under 10 of 100 streams were in use (geo-2).
A third of the prompts of 100,000 tokens were cancelled at the healthy endpoint after 6 to 10 s, and read again on the full fleet (geo-3).

**Cause.** One huge prefill rate stood for "no prompt waits for another". It also meant "every prompt is read at once". So each long prompt was overdue,
which the queue's estimate reports as a wait, and the progress meter as a lost request.

**Fix.** The two facts are separate. An overflow agent's prefill queue stays empty, and the meter gives each prompt the time that it would need on a replica.

**Rejected.** Reporting a wait once a prompt is overdue at the real rate: one prompt that the endpoint reads more slowly would again keep all others out.

**Cost.** An endpoint that hangs takes requests until the meter notices, instead of until its first overdue prompt.

**Test.** `tests/agent/overflow/test_admission.py`. It failed before.
