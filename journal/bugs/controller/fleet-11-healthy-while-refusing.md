# fleet-11: status said `healthy` while most requests were refused

An independent model tester found it on ce442ee. With the busy router cut off from the leader, or with no controller, 10 of 10
answers were `healthy` at 76 to 79% refused.

**Cause.** The command chose one process's view and accepted a healthy leader at once. A router's own health had no rule for
errors.

**Fix.** Routers keep the same 10 s traffic window as controllers, serve it, and are degraded above 1% of errors. The command
fills in each router that the chosen view lacks, from a standby or from the router, and derives health again.

**Test.** tests/controller/test_status_client.py.

**Cost.** While a router answers nobody, the command takes up to 0.9 s longer. It queries up to 64 routers instead of 12.
