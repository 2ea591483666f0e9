# fleets-5: an isolated controller that had yielded kept its next term

An independent model tester found it at bf54ba4, on real processes. It won the election after its successor's restart, and launched nothing for 120 s.

**Cause.** The interval between offers applied even after a peer had accepted one.

**Fix.** Once a peer has led, the next offer is due at once, and an isolated controller takes only a lease that has been vacant for 6 s. That is longer than
an offer, so two isolated controllers do not alternate for ever. Good connectivity resets all of this, on a standby too.

**Test.** `test_isolated_controller_that_has_yielded_keeps_no_later_term` in tests/controller/test_leadership.py.

**Cost.** If only such a controller is left, the failover takes 6 s more. A peer that returns after its second offer waits for the next one.
