# Connections without a key filled the upload budget

**Found.** An independent model tester found it. 600 connections that pipelined `/healthz` and read nothing made every upload with
a key fail with 503.

**Cause.** Each pipelined request reserved `max_header_bytes` of the shared budget, and stayed queued while responses were unread.

**Fix.** Requests without a key have a budget of their own, and a request reserves its actual size. A connection that never sent a
key is closed once the kernel takes no more of its responses. The same tester suspected that one key could hold the budget with
heads alone. It could, so a key now gets at most 7/8 of it.

**Test.** `test_connection_without_a_key_uses_no_memory_of_those_with_one` and
`test_one_key_cannot_reserve_the_whole_upload_budget` in `tests/router/test_client_isolation.py`.

**Cost.** By default, one key can upload four bodies of 16 MiB at once per worker, instead of five.
