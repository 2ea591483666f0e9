# The peak scenario with 128 workers

## The question

0.3.0 [missed its target](peak-0.3.0.md) with 64 workers, because two routers lost CPU time and had no slack. Do twice the workers, and a flush interval
that leaves room for a stall of 150 ms, hold 10 bad requests per million and both timing promises on machines that nobody selected?
One machine cannot say: its processes all lose CPU time together, and the run needs about 150 cores.

The first run plays only 180 s, because the load is at its peak from the start.
