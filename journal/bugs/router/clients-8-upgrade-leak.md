# Pipelined upgrade requests leaked the upload budget

**Found.** An independent model tester found it. After 350 such connections, an idle router refused uploads until its restart.

**Cause.** Declining an upgrade discarded a request that had a reservation.

**Fix.** A request owns its reservation, with one method that releases it. A head alone no longer reserves the size of its read.

**Test.** `test_pipelined_upgrades_release_their_memory` in `tests/router/test_client_isolation.py`.

**Cost.** None.
