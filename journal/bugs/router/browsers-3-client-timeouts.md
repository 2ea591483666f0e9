# browsers-2, -3, -5: a transport blamed its router for time spent on the client's side

**Found by** an independent model tester, with Chromium, Node and a shaped uplink.

| ID | How it showed | Cause |
| --- | --- | --- |
| browsers-2 | A page started 8 long answers, and 2 failed after 26.6 s. | The head timeout included the browser's queue for its 6 connections. |
| browsers-3 | 8 prompts of 400 KB at 2 Mbit/s took 39 s instead of 14 s, and were generated 11 to 13 times. 2.4 MB at 400 kbit/s failed after 231 s. | The timeout bounded the whole upload, and assumed 256 KiB/s. |
| browsers-5 | After Node's event loop was blocked for 85 s, a whole answer in the socket was discarded, and the reconnect got 410. | Node runs an expired timer before it polls sockets. |

**Fix.** `clients/js/timeouts.js` splits each timeout into two halves. A block can use up only one, so the socket is read before the other ends.
After the first half of a head timeout, the wrapper asks whether the request can have reached the router at all. It cannot while 6 older exchanges with that origin are open in a browser.
It may not have while the body could still be on its way at the routers' minimum of 32 KiB/s; the wrapper then waits as long as that origin answers `/healthz`.
In Python, the asynchronous transport writes the body in parts of 32 KiB, so its write timeout measures progress, as the synchronous one's already did.

**Not kept.** By reasoning.

| Option | Why not |
| --- | --- |
| Assume 32 KiB/s in the timeout | A frozen router would hold a 400 KB prompt for 14 s instead of 3.3 s. The probe fails there, so nothing is added. |
| Queue in the wrapper above 6 exchanges | It cannot see whether the origin speaks HTTP/2, and would limit those pages to 6 answers. |
| Start a timer again if it fired much too late | It needs a threshold, and misses a block that ends just after the timer was due. |

**Cost.** Behind a load balancer, or with one frozen worker, the probe can succeed while the request is stuck. A JavaScript client then leaves up to 1 s later per 32 KiB of its body.
In a browser, a reconnect can still wait behind six other answers at the next router. That was a lead, and was not reproduced or fixed.

**Tests.** Four in `tests/client/test_client_conditions.py`, which fail on 0.4.0. The tester's three scripts and their controls pass on real processes: the 8 prompts take 14 s with the wrapper and under 16 s through the proxy, where one of them was generated twice. The 2.4 MB case was not rerun.
