# checkpoints-4 and checkpoints-5: a narrow known issue, and two protections without a test

**Found by.** An independent model tester.

**checkpoints-4.** Since f35f927, routers that were all down for over 60 s refuse every shard's IDs while one shard is down. That is the
cost of keeping a removed shard from serving. The README's entry for partitions-4 still required a restart of the shard's servers. It now has both triggers.

**checkpoints-5.** The ledger's tests passed with `read_max_id_time_ms` and `get_latest_router_ms` both returning 0. They retried on a correct
clock, which since 59d12bb refuses the ID by itself. Since 334dafa they retry on the slow clock, and those mutations fail them.
