# One name whose DNS queries timed out kept a router from the healthy ledgers

**Found.** An independent model tester found it. After one of three core hosts was lost with its DNS, and the other two ledgers restarted, every
request with an ID got `ledger_unavailable` until the name resolved again.

**Cause.** uvloop runs two lookups at a time. A dial abandoned its lookup after 3 s, but the lookup stayed queued and took 10 s. Redials
added them faster than they ended, so every other name timed out too.

**Fix.** Links and admin calls run one lookup per name, on its own thread. If it fails or takes over 0.5 s, they use the name's last addresses.

**Test.** `tests/runtime/test_resolver.py`.

**Cost.** A process keeps dialing the last address of a deleted name. With TLS, it sends nothing to a host outside the service.

## A name with several addresses

An independent model tester noted that all addresses of a name shared one timeout, so a first one that drops packets blocked the others. Each address of a link now has its own
(`test_address_that_drops_packets_does_not_block_the_next` in `tests/runtime/test_resolver.py`). Each such address delays a dial by 3 s.
