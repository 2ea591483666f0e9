# Overflow to a hosted endpoint

## Problem

Headroom is a fifth of the fleet, and is used for a few minutes a day. A hosted endpoint at twice the on-demand price is cheaper for those minutes:
[0.419 falls to 0.368](buying-capacity.md#results), while 0.4% of the demand overflows. It must keep all four promises, although nobody here controls it.

## The data path

| Option | For | Against |
| --- | --- | --- |
| Each router worker calls the endpoint | No further process | A second implementation of answers, withholding and retention, on the router's hot path. The limit would need coordination between workers. Not built. |
| Replicas' agents call it | No further process | They are what is full or dying when it is needed. Not built. |
| **An overflow agent: an ordinary agent with the endpoint as its engine** | Ledger commits, cuts, resumes, reconnects and credit all apply unchanged. One process enforces its part of the limit exactly. | A further role to run. |

Routers treat its link as any other, but keep it out of the balancer and the floor, and choose it only where they would return a refusal.

- **Every error before the first token is a rejection.** The router already knows what to do with one: refuse if there is time, and otherwise use a replica's slack. A 400 is included,
  because the fleet might have served a request that the endpoint does not understand.
- **The limit follows 429s.** A 429 can arrive after the 200 ms of a refusal, so each one is a risk. The agent lowers its limit to its open streams, and regains it over 20 s.
- **No probing of traits.** The fleet's probes take dozens of requests, and only decide how to continue an answer. The endpoint is never asked to, so two requests suffice.
  The second shows whether it accepts the fields that agents add for vLLM. Without that test, a strict endpoint would reject every request while it looked healthy.
- **No health polls.** Two a second would use a rate limit. The idle probe of one token every 3 s shows an outage.

## Headroom

`headroom = max(headroom - limit, h)`, where `P(loss > h)` is the spot price over the overflow price. The rule is the prototype's, and the product reproduced its 0.368 and 0.362.
The limit comes from the routers' reports and not from the configuration, so a router that cannot use the endpoint, such as one of 0.3.0, keeps the headroom in place.
It is the minimum over a load time, because each change launches or retires about a tenth of the fleet. A gap of under 4 s, as in a router's restart, is ignored.

The simulations assume that the endpoint is always up and accepts its whole limit at once. The prototype added 40 unserved per million for an endpoint that is down 1% of the time.

## The spending limit

At first `max_hourly_cost` left out the endpoint. A fleet at its limit then sent the demand that it could not afford there, at six times the spot price.

| Option | Result |
| --- | --- |
| Subtract the endpoint's bill from the fleet's budget | Each retired replica adds six times its price to the overflow, so the fleet would shrink to its floor. Not built. |
| Reserve the cost of `max_streams` | Safe, but at a tenth of the peak it withholds half of a spot fleet's bill all the time. Not built. |
| **Machines first, and the endpoint gets the rest** | The leader stores the affordable share in steps of 5%, and routers apply it to each agent's limit. The headroom relies only on that share. |

Offline, with a demand of 80 replicas and 60 on sale, limits of 500 and 900 per hour are kept. Without the share, the endpoint's limit adds 600 to either fleet.

## Live

One run each, about 10 replicas, on a busy shared machine. Both were valid and kept every promise.

| Run | Capacity that the fleet lacked | Bad requests | Overflow's share of the bill |
| --- | --- | --- | --- |
| `examples/short/overflow.yaml`: a cloud is lost without notice | 4.0% | 0 of 1,163 | 19% |
| Demand doubles, with tool calls, resuming clients and two routers killed | 13.4% | 0 of 1,233 | 40% |

`tests/end_to_end/test_overflow.py` uses a second spotmesh service as the endpoint. When its routers are killed, the fleet finishes the answer with the right text.
Not measured: how many streams one overflow agent can relay, and any commercial endpoint.
