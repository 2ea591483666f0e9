# contracts-10: regions with one `aws_region` terminated each other's machines

An independent model tester found it on ce442ee. 1 to 3 of about 25 new machines were terminated as clones.

**Cause.** Both regions listed every instance as their own, and the sweep took the other offering for a clone.

**Fix.** Instances carry the tag `spotmesh-region`, and a region omits those of its configured siblings. For untagged instances,
the sweep leaves a slot alone while its own region's launch is unresolved.

**Test.** `test_regions_that_list_each_others_machines_terminate_none` in tests/controller/test_launch_failures.py, and one in
tests/providers/test_ec2_client.py.

**Rejected.** A filter on the tag in the request, by reasoning: it would hide the instances of ce442ee and of renamed regions.

**Cost.** An IAM policy that restricts tag keys must allow the new one.
