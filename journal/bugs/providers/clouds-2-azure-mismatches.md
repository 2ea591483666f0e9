# clouds-2, clouds-7, clouds-8: three mismatches with Azure's documents

**Found by** an independent model tester, against stubs of the documented behavior. No call went to Azure.

| ID | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| clouds-2 | With listings 10 s behind, 21 of 21 new machines were deleted, and the status blamed the revision. | A machine is `stopped` for a moment while it is `Creating`. The power state overrode the provisioning state, and the fake never showed that pair. | The power state is ignored during the creation. |
| clouds-7 | A starting agent gave up after 60.5 s of status 410, and its machine deleted itself. | The metadata service may answer so for 70 s. | One more retry, for 90.5 s in all. |
| clouds-8 | `validate --cloud` accepted a managed image with the default `TrustedLaunch`, which every launch then refused. | No check read `security_type`. | The checks of the image and of the size do. |

**Cost.** On every cloud, a machine whose secrets cannot be read ends 30 s later.

**Not done.** The image definition's `SecurityType` is not checked, which needs another permission. `disableCapacityReservationAssignment` stays: Microsoft's SDK documents it for the API version in use, as the way to avoid an implicit reservation. Whether it needs a preview registration is still unknown.

**Tests.** One each in `test_azure_client.py`, `test_boot_http.py` and `test_azure_checks.py`. They fail on 0.4.0. The original scripts and their controls pass on real processes.
