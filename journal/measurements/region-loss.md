# Lost routers, links and regions

All runs shared 32 cores with other work, so their timings are upper bounds. Load is the 1-minute load average at the start and the end of a run.

## Network namespaces

Unchanged processes ran on 18 hosts in 6 regions and 3 geographies, with round trips of 90 to 200 ms, mutual TLS, two etcd stores, and `deploy/haproxy.cfg` in each geography.
Clients without a transport sent 45 requests/s of 8 s each, 80% with IDs, to 21 replicas for a demand of 18. The first geography had the leading controller, the active ledger and both etcd leaders.
An independent checker read what the clients got. No run had a second completion, wrong text, a silent truncation, a slot launched twice or an untracked machine.

| Fault | Result | Load | Steal |
| --- | --- | --- | --- |
| One link between two geographies fails for 100 s | No bad first attempt in 7,708 requests. 0.3.0 failed over 1,100. | 62, 50 | 0.1% |
| One geography's routers are cut off from all but HAProxy | Their streams ended after 3.4 s. No request that was sent after 0.9 s got their error. The backups refused for capacity while the cut streams were retried. | 64, 86 | 0.0% |
| One geography is split off, with its HAProxy | Its routers were isolated after 2.8 s, and refused only IDs. | 35, 66 | 1.4% |
| The same, with the final `/readyz?ledger` | No bad first attempt in the other geographies during the split. First launch after 4.3 s. | 86, 97 | 0.2% |
| The first geography's core region loses power | First launch after 4.6 s, and none in that region. 0.3.0 took 8.5 to 10.1 s. | 65, 64 | 0.1% |
