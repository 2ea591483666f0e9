# reported-6: store clients dialled old IP addresses for 30 s

**Found by.** An independent model tester, on 0.4.0 with real processes.

**Symptom.** Members with DNS names restarted with new addresses. IDs were refused for another 19 to 20 s after the store was ready.

**Cause.** gRPC repeats a lookup at most every 30 s, and aiohttp, which the supervisors use, caches one for 10 s.

**Fix.** gRPC may repeat it after 1 s, and the supervisors look a name up for each connection. The tester's script then saw 0.1 s.

**Test.** `tests/store/test_address_changes.py`. Both of its tests fail on 0.4.0.

**Cost.** While a member is down, each client looks its name up once a second, and each supervisor at each poll.
