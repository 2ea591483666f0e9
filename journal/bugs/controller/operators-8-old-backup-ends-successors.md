# operators-8: restoring an old backup terminated the successors that were loading

An independent model tester found it at bf54ba4, on real processes. The floor returned after 125 s instead of 64 s.

**Cause.** A loading machine without a record is terminated if the fleet is full, and the backup's records of dead machines made it look full.

**Fix.** That check counts only records whose machines report, are listed, or are too new for a listing.

**Test.** `test_dead_records_of_an_old_backup_end_no_loading_successor` in tests/controller/test_retirements.py.

**Cost.** Beside machines that neither report nor can be listed, an adopted one can exceed `max_replicas` until the policy retires the surplus.
