# clouds-12: the templates hid common credentials from the controller

**Found by** an independent model tester, by reading.

**How it showed.** Credentials in the operator's shell or home directory passed `validate --cloud`, and the controller's unit saw none. AKS gives a workload identity only to Pods with a certain label, which the chart could not set.

**Cause.** The unit has `ProtectHome=yes` and read no environment file. The chart's Pod labels were fixed.

**Fix.** The unit reads the optional `/etc/spotmesh/controller.env`, and the chart has `controller.podLabels`. Both guides explain them. It costs nothing.

**Rejected.** Values for extra volumes: the chart's Secret already appears as files. Dropping `ProtectHome`: the unit's account has no home directory.

**Tests.** `test_pod_labels_reach_only_the_controllers_pods_and_no_selector` and `test_controllers_unit_reads_the_optional_environment_file_that_the_guide_names` fail without the fix. Neither ran on AKS or under a running systemd.
