# Forecasting demand one load time ahead

## Problem

A launch helps 6 minutes later. Daily traffic moves about 1% in that time, so any noise in the forecast is pure cost. A steep ramp moves
13%, and may start at time 0, with no history. Ten-second means of demand have about 0.8% of noise, and a line through three of them,
extended by 6 minutes, has about 20%.

## Decision

Lines are fitted over a quarter, one and four load times, and the longest that agrees with the shorter ones is used. Its growth is
weighed against a prior, and its error is added to the loss distribution that sizes headroom. A cold start therefore carries extra
headroom for a trend that it cannot see yet, and sheds it within about 3 minutes.

## What was tried

The ramp goes from 360 to 480 replicas in 900 s, offline, over three seeds. The flat test feeds constant traffic through the controller's
real demand estimator, over 20 seeds.

| version | ramp: unserved per million | flat: highest forecast over true demand |
| --- | --- | --- |
| slope from 5 buckets, if 2 standard errors from 0 | 100 to 443 | |
| with 3% of prior deviation in the headroom | 46 to 183 | |
| slope from 3 buckets | 20 to 156 | |
| 5% of prior deviation | 0 | 1.17 |
| growth weighed against a prior of 7.5%; noise times 1.3 | 0 to 8 | 1.017 |
| prior of 14%, deviation 5.5% (chosen) | 0 | 1.03 |

The wrong guess was that a false trend is cheap because loading replicas can be cancelled. Offline it was. The first full-size live run
took a 3% start-up drift in three buckets for a trend, and forecast 621 replicas for a demand of 490. Reacting sooner had bought little anyway:
replicas launched at time 0 arrive at 360 s, so the first minutes of a ramp are covered by headroom or not at all.

Small fleets needed two more rules. With a 3 s load time the windows were shorter than a stream, and 19 replicas saw 10 retirements in 1,000 s of
flat traffic; fits now span at least 30, 120 and 480 s. And the noise estimate is never below that of Poisson arrivals.
