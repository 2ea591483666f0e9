# contracts-1: a denied launch in a removed zone ended every leader

An independent model tester found it on ce442ee. Each leader exited with `KeyError`, over 70 times a minute.

**Cause.** Refusal times were kept for configured zones and messages for the refusing zone, and one map was indexed by the other's
keys.

**Fix.** One structure holds an offering's error and its times, and the refusing offering always enters the backoff.

**Test.** `test_refusal_in_a_removed_zone_is_a_warning` in tests/controller/test_launch_failures.py.

**Cost.** None.
