# A worker without spare CPU time answers late

**Found.** The project's journal recorded these three bugs. They remain open: a starved worker (known-9), a storm of handshakes
(known-21), and a sudden flood (known-22).

**Cause.** Reading a request or completing a handshake takes CPU time, and must precede a refusal. Once that work exceeds the
core, it queues. Below the rated load, a surge also looks like a slow machine.

**Fix.** None was tried beyond those in [overload control](overload-control.md).

**Test.** Expected failures in `tests/router/test_capacity.py` show the gaps, and one in `tests/router/test_listener.py` the
handshakes. The bound of two token intervals without batching (known-48) is also one: gaps reach 73 ms instead of 67.
