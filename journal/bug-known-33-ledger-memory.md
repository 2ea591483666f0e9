# known-33: a ledger gains about 3 KB per fault (open)

**Found by.** The project's own journal and documents.

**Symptom.** Allocated memory had not levelled off after 600 faults.

**Cause.** Unknown. [The soak](soak.md#the-ledger) lists the attempts, which place it outside CPython's heap.

**Fix.** None, and no further attempt was made.

**Test.** None in the suite, because the growth shows only over hundreds of faults. `python -m benchmarks.soak.ledger`
measures it in 22 minutes.
