# fleet-18: a new leader compared another host's times with its own clock

An independent model tester found it on ce442ee. A leader 120 s ahead terminated all loading machines. One 600 s behind did not
end drains.

**Cause.** Timeouts ran from times in the records.

**Fix.** Every controller notes when it saw each record change, and a new leader shifts the record's times to match. A controller
that started later cannot tell skew from downtime. It moves future times to the present, and counts the timeouts of drains and of
healthy loads from its own start.

**Test.** The two `test_leader_whose_clock` tests of tests/controller/test_retirements.py.

**Cost.** A controller that starts with a clock far ahead can buy needless successors for loading machines. At `max_replicas` it
replaces them, at the rate limit.
