# When a surplus is kept

## Problem

Live runs of agents' conversations showed the policy giving up capacity that it needed minutes later, and buying capacity that it could not use.

| Observation | Cause |
| --- | --- |
| During a ramp at full scale, 17 ready replicas were retired while 22 others loaded. The fleet collapsed at the ramp's top. | The forecast ignores growth below `initial_replicas`, and cold caches. Its deviation fell, and the headroom with it. |
| A wave launched 12 machines, and 4 were cancelled within a second. | Probes of sold-out pools are not counted until they succeed, so each success is a surplus. |
| On saturated hosts, the forecast rose from 495 to over 670 at a constant request rate, and the bill from 6,000 to 10,800 per hour. | The routers lacked CPU time. The cached share fell from 79% to 60%, and streams lasted longer. The logs do not show which of the two moved the forecast. |

## Changes

| Change | Its own effect, in virtual time |
| --- | --- |
| Work that may end within a load time launches nothing, and defers retirements. That is a trend beyond the forecast's bounds, and the prefill of cold caches. | A ramp from 40 to 200 replicas retires none before its top. Cold caches keep 10 of 75 replicas that warm ones would release. |
| With a cache, a surplus load is cancelled before a ready replica, unless a move is in progress. | 5 loads go, and no warm replica. |
| A spot load is not cancelled within 60 s of the last launch, which EC2 and GCE bill anyway. | The next notice can use it. The probes still overshoot. |
| A saturated router's requests count at the stream duration and cached share measured before. | Three times the duration and a cached share of 60% leave the demand within 2%. |
| A pool whose small successors of a move were retired gets no others for 20 load times. | The one looping world of 360 retires 1 machine and not 17. |

Together they leave the weeks unchanged: *ample* 0.4187/70.4 before and 0.4187/68.2 after, *tight* 0.4117/91.7 and 0.4118/91.4, over five seeds. The rules for caches and moves came later, do not apply to those worlds, and left seed 0 unchanged. Forty generated storms give 0.3705/2,914 and 0.3707/2,925.
None of these changes has been run live at full scale.

## What failed

- **Cancelling loads first in every fleet** raised *ample* to 0.4190 and *tight* to 0.4120/94.6. Probably a finished load in a better pool is a free move. So that rule needs a cache.
- **Leaving `router_overloaded` refusals out of the demand** was considered, and not built. Those requests are real, and routers are added in seconds while replicas take minutes. The error was in the work per request.

## Costs

- While all routers stay saturated, a real change in the work per request is not followed.
- A kept replica cannot help a ramp that needs more than the first fleet. Only `initial_replicas` or a schedule can.
