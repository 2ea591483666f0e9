# operations-12: during the upgrade, status showed the old fleet

An independent model tester found it on ce442ee. In step 3 of the upgrade from 8852ef3 it said `healthy` with 3 ready replicas and
no target, while the new fleet had none.

**Cause.** A router's reply replaced the leader's if it counted more replicas.

**Fix.** A router of an earlier release no longer replaces a controller's view, and a warning gives its count.

**Test.** The last test of tests/controller/test_status_client.py.

**Cost.** Until ce442ee's routers are restarted, controllers that are cut off from all of them give `degraded`.
