# disks-2: one UUIDv7 from a fast router's host blocked every ledger

**Found by.** An independent model tester.

**Symptom.** With the only router 2 minutes ahead, one such request made all later requests with an ID get 503.

**Cause.** The fix of recovery-1 stopped a server when the routers and an ID were ahead of it. The worker then sent the
same attempt to each standby.

**Fix.** The server refuses only that ID, with a retryable error, and reports the dispute in its status. Workers move to a
standby only if its clock agrees with theirs. A server also remembers when its clock last agreed with the routers', so one
whose clock steps back keeps serving all IDs, as it did before ffa50d5.

**Test.** `tests/ledger/test_service.py`: `test_servers_behind_the_routers_and_an_id_refuse_only_that_id`,
`test_server_that_starts_with_a_slow_clock_gives_way_to_a_standby`, and the negative steps of
`test_server_whose_clock_differs_from_the_routers_judges_uuid7s_correctly`, which ffa50d5 had removed.

**Costs and limits.** A lone server that *starts* over 60 s behind answers current UUIDv7 IDs with 504. It sees exactly
what a correct server sees when a router and a client are ahead, and there a grant would raise the watermark or stop
trimming. ce442ee refused all IDs in that case. Workers of ce442ee do not move to the standby.
