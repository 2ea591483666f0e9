# fleet-18: a new leader compared another host's times with its own clock

An independent model tester found it on ce442ee. A leader 120 s ahead terminated all loading machines. One 600 s behind did not
end drains.

**Cause.** Timeouts ran from times in the records.

**Fix.** Every controller notes when it saw each record change, and a new leader shifts the record's times to match. A controller
that started later cannot tell skew from downtime. It moves future times to the present, counts a drain from its own start, and
takes no load for longer than its own uptime or the agent's.

**Failed attempts.** The first fix bounded only terminations in that way. The tester's script still failed: the leader bought a
second fleet, and terminated the surplus.

**Test.** The two `test_leader_whose_clock` tests of tests/controller/test_retirements.py.

**Cost.** One optional field in the agent's report. Without it, as for a silent agent, a controller's restart starts the load
timeout again.
