# A full buffer forgot who owed what

**Found.** It was a documented limit, which an independent model reviewer listed as lost data.

**Fix.** A sixteenth of each buffer is a table of totals by hour, key, endpoint, outcome and flex. It is in shared memory, so it outlasts a kill. The `losses` line carries it, and `spotmesh usage` adds it to the bill.
A total has no `id`. So exchanges that another record may also count get totals of their own, which the command lists and does not bill. Billing them could charge a response twice.

**Cost.** The default buffer holds about 26,000 records of 570 bytes, instead of about 30,000. The buffers have a new directory, because a draining router of 0.4.0 would misread the table. Buffers of 0.4.0 are still collected.
The reverse does not hold: an independent model tester rolled back with 60 unwritten records, and 0.4.0 neither wrote nor reported them. They stay in memory until a later release runs again.

**Still open: the requests that are open when a worker is killed.** Their number is counted, but not their keys or tokens. A transport's reconnect or cancellation records them.
For plain clients, the worker would have to decode every open transcript periodically and keep a row for it in shared memory. That was not built: it adds work per token to bill answers that the service itself has cut.
The last 0.5 s of a failed machine need a synchronous write to another machine before each completion marker.

**Tests.** `test_dropped_records_are_billed_from_their_totals_also_after_a_kill` and `test_full_table_of_totals_still_counts_the_loss` in `tests/router/telemetry/test_usage_files.py`.
`test_plain_stream_of_a_killed_router_is_billed` in `tests/router/dispatch/test_token_accounting.py` is expected to fail.
