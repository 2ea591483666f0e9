# fleet-2: confirmed settings were lost with the store

An independent model tester found it on ce442ee. After a loss of the control store, a restarted controller won the election,
rolled the fleet back and launched in a cordoned region, although a standby had the settings. At the next failover that standby
undid a later rollout.

**Cause.** Only a new leader wrote remembered settings back, and `version` restarted at 0, so an old copy outranked newer
commands.

**Fix.** The mode, the revision and each cordon have their own version, which is at least the command's Unix time in microseconds.
Copies merge field by field. Every controller writes back what the store lacks. A controller reads its peers' settings when it
starts, and again before it leads on an empty store. A stored value that cannot be decoded counts as lost instead of ending every
controller.

**Test.** tests/controller/test_settings.py: the first three tests and the property test of merges.

**Rejected.** One version for the whole value, by reasoning: a `pause` just after the loss would erase an earlier cordon, or the
reverse.

**Cost.** Stored settings gain `field_versions`, which ce442ee ignores. A controller's first campaign waits up to 1.5 s for silent
peers. Clocks decide only between commands for one field on the two sides of a store loss.
