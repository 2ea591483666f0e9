# checkpoints-6: detached late mount

**Found by.** An independent model tester, who tried to break an earlier fix.

**Symptom.** Members that had rejoined on a late mount formed an empty store when it was detached, which halted the ledger.

**Cause.** The check for a detached volume did not cover a directory that had been replaced before.

**Fix.** The member also checks the directory of its last log.

[That fix's entry](mounts-1-2-mount-under-running-member.md) has the tests, costs and earlier attempts.
