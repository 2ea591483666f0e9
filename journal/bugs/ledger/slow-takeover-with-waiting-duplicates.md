# A takeover took 3 s if duplicates waited at a server that was cut off from its routers

**Found.** `test_failover.py` failed once: a duplicate got `request_unconfirmed`, because the winner's confirmation came after over 2 s.

**Cause.** A duplicate that waits for a confirmation stays an open commit, so the writer appended an empty batch for it every 50 ms. After the cut it went on for 2 s, until its links closed.
The standby lost two compares, took the writer for healthy, and forwarded until its probe timed out.

**Fix.** Such a duplicate causes no append. The writer judges it again after each read.

**Result.** Six cuts, with three workers racing for every ID. From the cut until 100 later IDs were decided took 2.9 to 3.0 s before, and 0.6 to 0.8 s now.
