# hosts-3: a new admin token spoiled the launches in flight

An independent model tester found this in 0.4.0, on real processes: 18 machines for a floor of 12, six of them with a wrong credential.

**Cause.** A replay derived the slot's credential from the new token, but the slot ID has the digest of the old one.

**Fix.** Such an inherited slot is not replayed. It closes once a listing shows no machine for it.

**Cost.** Its successor starts about 20 s later. **Test.** `test_launch_from_before_a_change_of_the_admin_token_is_not_replayed` in tests/controller/test_reconfiguration.py.
