# Controller leads that needed no change

Independent model testers suspected each of these.

| Lead | Result |
| --- | --- |
| A controller exits when DNS fails | On real processes, two controllers that used a host name for every address kept running for 40 s without a resolver, while each store member restarted. One that starts then cannot resolve its own address, and exits with `cannot listen on`. Its systemd unit retries every second. |
| One expired certificate holds the demand without a limit | Read, not run. It holds the last estimate from before the expiry, which is the stated cost of [records-7](../router/records-7-expired-certificate.md). A limit would shrink the fleet while its clients are shut out. |
| A cordon gives up the reserve while another cloud boots nothing | True in virtual time: a floor of 4 ended with 4 replicas in one cloud and 2 in the other, and regained the reserve once machines booted. A cordon does the same in a stockout, because waiting blocked it (fleet-4). |
| A router without a route makes whole zones of a large fleet look unreachable, so machines are bought repeatedly | In virtual time, with 24 zones, about 50 replicas and 30% of them unlinked, 5 or 6 successors started, and no more in 20 minutes. The other unlinked replicas still counted (records-3). |
