# witnesses-1: hung former leader

**Found by.** An independent model tester, who tried to break an earlier fix.

**Symptom.** `recover-store` refused to run, because a former leader with a hung disk claimed to lead.

**Cause.** Its supervisor forgot the later leader once that had stepped down.

**Fix.** It remembers the latest term that had a leader.

**Test.** `test_leader_that_hangs_without_stepping_down_is_not_ready`.

[That fix's entry](checkpoints-1-hung-disk-under-running-member.md) has the costs and earlier attempts.
