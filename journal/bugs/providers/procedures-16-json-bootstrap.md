# procedures-16: no EC2 replica booted from JSON with tabs

An independent model tester found it on ce442ee. Every other role accepted the file.

**Cause.** The bootstrap named every configuration `service.yaml`, and the YAML parser refuses tabs.

**Fix.** It names valid JSON `service.json`.

**Test.** `test_json_configuration_may_be_indented_with_tabs` in tests/providers/test_ec2_machine.py.

**Cost.** None.
