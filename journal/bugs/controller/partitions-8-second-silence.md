# partitions-8: a second silence got its successor after 40 s

An independent model tester found it on ce442ee. A region was cut off for 8 s, and again 45 s later.

**Cause.** The longer timeout for unstable links applied for 30 minutes after one silence.

**Fix.** It ends once the agent has reported for 30 s without a gap.

**Test.** `test_silence_long_after_an_earlier_one_starts_a_successor_at_once` in tests/controller/test_floor_recovery.py.

**Cost.** A link that fails less often than every 30 s buys a successor each time, which is cancelled when it returns. One that
fails more often still waits 40 s, within the floor's bound.
