# contracts-11: the sweep ignored slow listings

An independent model tester found it on ce442ee. While one zone's listings timed out, a machine in another zone had no record for
150 s.

**Cause.** A listing took two timeouts of 15 s, and the sweep used only those requested in the last 20 s.

**Fix.** A listing's age counts from its reply, unless the process stalled after the request.

**Test.** `test_machine_in_a_slow_listing_is_adopted` in tests/controller/test_launch_failures.py.

**Cost.** A new leader may adopt a machine that has just ended, until the next listing.
