# clouds-10: default boot disks cannot supply large weights within the load time (open)

**Found by** an independent model tester, from the clouds' documents. Nothing was measured on a cloud.

**How it would show.** 140 GB in 6 minutes needs 390 MB/s. Compute Engine's `pd-standard`, the default of its older series, would take about 90 minutes on 200 GiB. EC2 loads an AMI's blocks from S3 at an unpredictable rate. A machine that loads for too long is replaced by one as slow.

**Cause.** Launches leave the disk's type and rate to the cloud.

**Why it is open.** No disk type suits every series, and the right rate and its price need a real cloud to measure. No fix was tried. The known issue names the clouds' own remedies.

**Test.** `test_older_series_gets_no_standard_disk_by_default` is an expected failure. It covers only Compute Engine.
