# Coding agents' traffic at full scale

## The question

Does a service of about 600 replicas and 128 router workers serve 25,000 turns/s of conversations through reclaims and a
router's death, and where does the time go?

One machine of 32 cores cannot say. A tenth of the fleet needed 19 of its cores, and the whole needs about 200.
That run also shared its cores with other work, so it was invalid, and was stopped at 460 s. It still showed three faults:

- Workers kept 12 KB for each completed resumable stream: 42 MB grew to 630 MB.
- Replicas that waited for a CPU fell silent, and routers moved their streams 52,525 times. Each move missed the cache.
  The cached share fell from 0.81 to 0.51, and 60% of the requests were refused until the end.
- The controller launched 30 machines in 5 s for replicas that were only silent, and retired 22 in the next 8 s.

Whether that collapse also happens on machines of their own, and whether the herding of 64 and more workers is gone, needs
the full size. The first run plays only the first 720 s: the ramp, two waves, and the deaths of a controller and a router.
