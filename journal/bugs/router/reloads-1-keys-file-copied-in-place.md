# reloads-1: keys file copied in place

**Found by.** An independent model tester, who tried to break an earlier fix.

**Symptom.** Copying a file of 500,000 keys in place delayed a revocation by up to 17 s.

**Cause.** A read during the copy looked like the removal of the remaining keys.

**Fix.** Such a read is skipped while the size still changes.

[That fix's entry](operators-1-large-keys-file.md) has the tests, costs and earlier attempts.
