# A worker without spare CPU time answers late

**Found.** The project's journal recorded these three bugs. They remain open: a starved worker (known-9), a storm of handshakes
(known-21), and a sudden flood (known-22).

**Cause.** Reading a request or completing a handshake takes CPU time, and must precede a refusal. Once that work exceeds the
core, it queues. Below the rated load, a surge also looks like a slow machine.

**Fix.** None was kept beyond those in [overload control](../../decisions/overload-control.md). These were tried, the first two in the closed-loop model of
`tests/router/test_capacity.py`:

| Attempt | Gain | Why it was not kept |
| --- | --- | --- |
| No minimum admission rate below the rated load | The surge's gaps fall from 400 to 180 ms (known-22), and those without batching from 73 to 36 ms (known-48). | A worker that starts on the same slow machine with the same load refuses 35% instead of nothing, and the two cases measure alike. |
| The same, and withheld CPU time lowers the rate | At 0.12 of a core, gaps fall from 4.5 to 2.9 s, with 35% refused (known-9). | The bound is 1 s. In the first tick the gap is already 2.55 s, before any decision. |
| Clients' addresses take turns at starting handshakes | None. Just after one host's 3,000 hellos, another's request took 0.31 to 0.47 s, against 0.17 to 0.31 s at ce442ee (three runs each, on a busy machine). | The wait was probably in the kernel's accept queue, which has one order. |

Without batching, the rated load itself has gaps of 70 ms, so known-48's old bound of 67 ms would need refusals within the rated load. Its test now
compares an overload with that load, instead of allowing 250 ms.

**Test.** Expected failures in `tests/router/test_capacity.py` show the gaps, and one in `tests/router/test_listener.py` the
handshakes.
