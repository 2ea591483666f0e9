# The checks of resumed answers could miss a corrupted word (known-46)

**Found by.** The project's own journal and documents.

**How it showed.** No oracle flagged `Auguust`. A typed answer could go on past its end, and its usage could be wrong by 8.

**Cause.** They had been loosened to tolerate the engines' varying arithmetic.

**Fix.** At temperature 0, the word at a cut must be that of the uncut answer. Recorded typed answers and their usage must be
exact.

**Test.** `tests/http_engine/test_recorded_engines.py`, `test_sweep_flags_a_corrupted_word_and_not_other_wording`. On llama.cpp,
the full sweep passed: of 229 cuts, 162 were identical and 67 had other wording. It ran just before the fixes of resumes-2 to
resumes-6.

**Other options.** Three sweeps of 120 cuts were stopped, as too slow on a shared machine. The first two each had one
`replica_failed`, traced by reading to a router's new wait for a replica, which could outlast `stall_timeout_s`. It did not recur
once that wait was bounded.

**Cost.** None.
