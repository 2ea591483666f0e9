# fleet-lead-isolated-pair: two isolated controllers kept the lease from a healthy third

An independent model tester suspected it from the code.
On real processes, the isolated leader still led after 100 s. The healthy controller now leads after 31 s.

**Cause.** A leader without markets offered its lease only if no peer at all answered, so an equally isolated peer prevented the offer. If the two did not
reach each other, each could accept the other's offer, and the first then kept the lease for 300 s.

**Fix.** A leader that reaches no market offers its lease while any peer is silent. A controller that has made an offer, and whose connectivity is still
poor, takes the lease only once it has been vacant for 3 s. Each isolated controller thus has at most one short term before the healthy one leads.

**Rejected.** Offering at poor connectivity whenever a peer is silent. That is also the picture after the loss of a large region with its controller, and two
changes of leader would restart the timeouts just when the floor needs them.

**Test.** `test_two_isolated_controllers_leave_the_lease_to_a_third` in tests/controller/test_leadership.py.

**Cost.** While all markets and one controller are down, the others change leader twice, and again after 300 s, 600 s and so on.
