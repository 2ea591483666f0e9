# Demand is the capacity that requests use

## Problem

[The first estimator](demand-estimate.md) multiplied first attempts by the median duration of the last three minutes. Four faults came from it.

- **field-3.** Ten cancelled autocomplete requests per second, beside long chats, were each charged a chat's duration. Demand went from 0.5 to 10.5 replicas, and 6 machines were launched.
- **field-4.** Each retry without an ID counted as a request. 24 clients, worth 3 replicas, were estimated at 32.5.
- **user-7.** A new service published nothing until its traffic was steady, so it refused for 40 s without launching.
- **A first ramp.** The forecast fell below `initial_replicas` and then extrapolated the ramp beyond it.

## Streams

| Option | Result |
| --- | --- |
| Open streams plus refusals | The first attempt of the older entry: streams that wait through an outage bought 33 machines. |
| Sum the work of ended requests | Rejected on paper. It lags by a whole answer, which for agents is minutes, and 0.3.0's routers do not report it. |
| The minimum of open streams and rate times duration | Rejected on paper. It fixes the burst, but after the burst the median duration is short, and demand collapses. |
| **The median of three estimates** | Chosen: open streams plus refusals, rate times duration, and the first one's median over a minute. |

Each of the three is wrong in a different case, so the median needs no rule that recognizes the case. Averaging the open streams over the 10 s window
was a wrong guess. A router that pauses reports only while it works off its backlog, so the mean was 19% too high. The latest count is used.

The forecaster used to rescale its history by the duration, so that only the request rate had a trend. That turns a burst of short requests into
steep growth. It now fits the demand and the request rate separately, and extrapolates the smaller growth.

Simulated, from 1,000 requests/s of 8 s, which is 80 replicas, over five seeds (`tests/controller/demand/test_request_mix.py`).
"Settled" is the median time until the estimate stays within 8%.

| Change | True demand | Estimate's range: before, after | Settled, s | Highest forecast |
| --- | --- | --- | --- | --- |
| None | 80 | 77 to 83, 77 to 83 | 0, 0 | 81, 81 |
| 5,000 requests/s of 0.15 s begin | 87.5 | 86 to **486**, 85 to 91 | 98, 0 | **578**, 107 |
| They end | 80 | **14** to 83, 77 to 83 | 125, 0 | 88, 88 |
| Answers twice as long | 160 | 78 to 164, 79 to 163 | 114, 52 | 161, 162 |
| Answers half as long | 40 | 39 to 83, 39 to 81 | 104, 44 | 81, 80 |
| A quarter of the requests, four times as long | 80 | 19 to 85, 34 to 82 | 208, 77 | 83, 81 |

In the last row, the open streams really do dip while the long ones accumulate. In the second, the forecast still overshoots by up to a fifth, as it does
after any step in both series. field-3's script now gives 0.6 replicas and no launch.

The slowdown by which open streams are divided left out agents whose report was late, while routers still counted their streams. It alternated between 1
and 1.25, which the old three-minute median hid. It now covers the agents that reported within the routers' window.

The end of the initial minimum, below, is a step down in the forecaster's history, and showed an older fault. The fitted line undershot: 6.3 replicas for a
constant 6.8, and a slow survivor was retired that the demand needed. The level was bounded by the last three buckets only from above, and now also from below.

## Retries without an ID

| Option | Result |
| --- | --- |
| A table of refused bodies in each worker | Rejected on paper. Behind a load balancer, a retry loop counts once per worker. |
| Use the body's hash as the sampled ID | Rejected on paper. A load tester sends one body, which is in the sample always or never, and so sets the share of retries for all traffic. |
| **Count the bodies whose last attempt was refused** | Chosen. First attempts are the admitted ones plus the growth of that set. A body moves it by at most one, so a heavy one adds no variance. |

Reports with over 256 events carry one hash in 16. field-4's script now gives 2.0 replicas, as its control does.

**The limit:** refused requests with identical bodies cannot be told from retries. Such traffic counts only when admitted, so the fleet grows by its
headroom each load time.

## A new service

After 10 s of traffic, the unsteady estimate reaches the policy as `early_stream_count`. It replaces the forecast if it is above it by more than the forecast's
deviation, and never enters the history. I expected a lower bound. It is none: clients that were admitted together end together, and in that phase the
estimate was 25% high.

Buckets of the first load time are raised to `initial_replicas` for the fit, but not for the noise estimate, which would otherwise be 0 for minutes afterwards.
On a ramp from 20 to 100 replicas in one load time, with `initial_replicas: 100`, the forecast ranged from 87 to 121 before, and from 99.4 to 100.5 after.

## Cost

Offline, over five seeds, a week of ample markets went from cost 0.4186 and 68 unserved per million to 0.4187 and 70. Tight markets went from 0.4116 and 92
to 0.4118 and 94. On the first seed, the difference appears with the forecaster's changes. Which of them causes it was not separated.
