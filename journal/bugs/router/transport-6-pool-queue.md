# transport-6: with the documented TLS set-up, reconnects waited behind new requests

**Found by** an independent model tester.

**How it showed.** 200 threads shared an inner transport with the library's default of 100 connections. After a router's death, 15 or 16 answers ended with `stream_lost`, and as many paused for over 10 s.

**Cause.** The pool's queue is first in, first out. It gave each broken connection's slot to a waiting new request before the reconnect had asked for it. The replica stopped the generation meanwhile.

**Fix.** A new call never enters the pool's queue: its first exchange has a pool timeout of 0. If that expires, `CallLimiter` takes the number of open calls as the pool's size, and further calls wait outside until a call has ended.
So a call keeps its slot across exchanges, which also covers receipts and cancel requests. After 2 s, one more call at a time tries the pool, but never while a call is between two exchanges. The caller's pool timeout still bounds the wait, and no router is blamed for it.
The guide's recipe now lifts the limit too.

**Not kept.** By reasoning.

| Option | Why not |
| --- | --- |
| `verify` and `proxy` options, or only the new recipe | Programs that follow the guide of 0.4.0 would keep the bug. |
| Raise the pool's private `_max_connections` | It overrides a limit that the user may have chosen, and does not reach through a wrapping transport. |
| A short pool timeout for reconnects | The reconnect fails sooner, but still gets no connection. |

**Cost.** While the pool is full, a waiting call polls every 50 ms, and waiting calls start in no particular order. Without a limit, which is the default, nothing waits.
If other requests share the pool, the measured size can be too small for 2 s. A probe at the very moment of a cut can still take one call's connection.

**A failed first version (cuts-2).** It kept the size until no call was open. I had seen that a shared pool could make it too small, and thought that rare. An independent model tester needed only one burst of `count_tokens`, which bypasses the limiter with one URL:
3 of 20 connections stayed in use, and half of the calls timed out.

**A failed second version** let all waiting calls try the pool once the size was 2 s old, and postponed that at each reconnect. In the original script, at a load average of 128, two streams lost their connections to such calls and paused for up to 21.7 s.

**Tests.** `tests/client/test_connection_pool.py`. The tester's script, with the old recipe, and its control pass on real processes.
