# Scenarios for coding agents, lost routers and lost regions

## Problem

The scenarios flattered the product. `max_tokens` told routers each answer's length: in a model, hiding it raised the fleet for a 20% wave from 659 to 794
replicas. Engines had unlimited memory. Clients never left a slow router and could not reconnect, and no event took a whole region.

## Hidden lengths

The request carries `simulated_answer`, with the answer's length and the size of the client's prompt. The engine takes any further text for a partial
answer. The alternative was to ask the agent how many tokens it had resumed from. That would take the product's word, and a wrong count would then still give
the right text.

## Resuming clients

| Option | Outcome |
| --- | --- |
| The shipped httpx transport | Not built. The generator has its own protocol class because of the cost of each read. |
| A second implementation of the protocol | Not built. It would test a client that nobody runs. |
| The transport's logic, fed at each read | Not built. It adds a parser to the path whose timing is the measurement. |
| **The transport's logic, fed when an exchange ends** | Chosen. A read still only notes the time and appends the bytes. |

The price is that a token's time is that of its event, not of the checkpoint that releases it. Routers write both at once.

An attempt's record describes a whole chain, so the older checks apply unchanged. An exchange without a cursor starts a new attempt. Otherwise a
refusal followed by a success elsewhere would escape the 200 ms limit, and a failed connection to a dead router would exempt the next router from its
timing. The generator looks for marker bytes in the raw body, because the transport discards a partial marker.

## A region that dies silently

| Option | Outcome |
| --- | --- |
| SIGKILL behind an emulated partition | Clients are not on the emulated network, and would see a reset at once. |
| Firewall rules | They need root, and the tests must not. |
| **SIGSTOP behind a partition, and SIGKILL at the end** | Chosen. |

The kernel of a stopped router still accepts connections. That is harsher than a real loss, in which a load balancer's connect timeout would move
a new request after 1 s. The market stays alive behind the partition, so that it logs the terminations on time and its bill stops.

## Replicas on several hosts

A market's replicas shared one host, and five such hosts were 88 to 100% busy in the peak run. One market per host with a share of the capacity would have
changed the API limits and the stockouts. So a region keeps one market, and further hosts dial it and run the machines that it assigns. They need no
commands for faults, because every host computes the same targets.
