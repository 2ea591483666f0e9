# Streams that survive a router

## Problem

At 0.3.0 a replica's death was invisible to clients, and a router's broke about 3,000 streams per worker. Their retries generated everything again, when
capacity was already short. A router that died between the commit and the marker also used up the ID (known-5, partitions-5).
No design hides a router's death from an unmodified client, short of another proxy that can die too. So this is an opt-in for clients with a transport.

[The protocol](../../docs/reference/resume-protocol.md) describes the result, and [the measurements](../measurements/reconnects.md) have every run.

## Who keeps the answer

Figures in this section come from a model's prototype on 0.3.0: real processes on two busy CPUs, with sleeping engines.

| Option | Result |
| --- | --- |
| A plain retry with the same ID | 200 cut streams needed 316 generations. Of 100 kills between commit and marker, 57 used up the ID. |
| The agent retains the answer, and the client reconnects with a cursor | 200 generations, 100 of 100 IDs completed, and a p99 pause of 0.22 to 0.29 s. Built. |
| A plain retry adopts the answer and its commit | It looks like a duplicate whose original succeeded, so a tool runs twice. The model check finds that. |
| Look the answer up by request ID | A duplicate has another text, and the two get spliced. The model check finds that too. |
| SSE `id:` lines and `Last-Event-ID` | After one, OpenAI's Python SDK (1.55.3, 3.80.0) raises on the next comment. |
| A proxy's retry | HAProxy 2.6 repeated a body of 1 KB and not one of 20 KB, and only before the head. |

Each `Start` has a random handle, and the commit token derives from it. The ledger grants a repeated token again, so it needed no new record.
A worker may revoke such a token only with the agent's consent, because another worker may have sent the marker. [Receipts](receipts.md) have since replaced that consent.

## When the replica is gone too

The client must then supply the answer so far. This part had no prototype.

| Option | Why, or why not |
| --- | --- |
| The client returns its events, and an agent derives the transcript | Not built. It needs a parser per API, and events lack token counts, token IDs and the fact that a stream is sealed. A cut between two events of one flush would also end the text where no resume can start. |
| The agent signs the transcript with a running MAC | Not built. It would keep `usage` exact, but adds a hash to every flush, where the budget is a fifth of the agent's time. |
| The transcript travels to the client in comments, unsigned | Built. A continuation is then an ordinary move, on every API and engine. The client passes events on only with their checkpoint, so its text and its transcript always agree. |

The price is about 20 bytes per flush, and that the transcript is untrusted. So its text is billed as prompt, and its counts are validated. A client gains nothing
that an assistant prefill would not give it. Hidden reasoning stays out of the client's copy, so such an answer can be reattached but not continued.

The held marker was a side effect worth having: a transport passes on all of the marker or none of it.

## The cursor

The prototype's cursor had a hash of the slot ID, and the agent compared a digest of the request. A continuation has no agent to ask, so routers must sign.
The cursor is now encrypted, with the request as associated data, and it contains the replica's address. That deleted three planned pieces:
the digest in the agent, the search of the directory by hash, and draining replicas in the directory, which routers of 0.3.0 would have misread.

The first cipher was AES-SIV over a SHA-256 of the request, since it needs no nonce. AES-GCM now takes the request itself, with a key per worker and a counter as the nonce.
With cold caches and a body of 4.6 KB, a cursor took 37 µs, then 25 µs without the hash, and now 20 µs. With 100 KB, GCM takes 33 µs and SIV 92.

My first key came from the cluster token. Replicas hold that token, and a cursor makes a router dial an address, so the key now comes from the admin token.

A reconnect bypasses overload refusals. To bound that, a worker keeps one stream per cursor, and a continuation is charged to the resume budget.
At first any unknown handle led to a continuation. A client could then have cancelled, and replayed one cursor on every worker for an hour, ahead of all new requests.
An agent now remembers for 30 s how each unfinished answer ended, and allows one continuation, only if the service lost the answer.
That refusal lost answers whose next cursor never arrived, and a dead replica's cursors could still be replayed for an hour.
[Both are fixed](../bugs/router/cursor-replay.md): a continuation that may be a replay now goes through admission.

## Noticing silence in 2 s

The prototype waited 6 s, because an idle stream gets a comment only every 1.5 to 4.5 s, and nothing before its head.

- The router sends the envelope's head at admission, and a heartbeat after 0.4 to 0.8 s without output. An HTTP error then has to travel inside the 200.
  The same wrapper carries non-streaming replies, so those needed nothing else.
- [Slow routers](slow-routers-and-transports.md) later changed when heartbeats are sent.
- A heartbeat for every stream would have added about a quarter to the sends of a busy worker (1.4 per second to 6). Silence is read from the transcript's length instead, so the token path is unchanged.
- **A wrong guess:** that a fixed 1.75 s was safe. On a starved host, where every router and client had gaps of seconds, streams reconnected again and again:
  2,524 reconnects without a fault, and 2,559 streams given up. That run was invalid, but the feedback is real. A response's read timeout now doubles with each silence.
  Adapting to the observed gaps would be better, but httpcore fixes the timeout when the body begins.
- A router that reaches no replica used to hold its clients with heartbeats until their streams failed. It now cuts them, and they go elsewhere.
  So does one whose commit times out. I first made that error final, but another router can commit the same token.

## The agent's cost

The first recorder appended each flush to two `bytearray`s, one of events and one of entries. It now keeps each record once, in a list, and extracts the transcript only for a replay.
The sweep also went from four per second to one. The two changes were not timed apart. With the sleeping engine and one token per flush, the ratio of CPU times
went from 1.27 to 1.30 to 1.10 to 1.19, but the method changed in between, so part of that may be noise.

## The model check

`tests/router/streams/reconnect_model.py` has two callers, moves, continuations, late commits and unbounded delays. A timeout has no value in it: a client may leave a live router at any step,
and a worker may take a live replica for lost. So the 1.75 s affects no safety property. CI checks small bounds, and that fourteen broken variants are caught.
Two commit a new handle without [an acknowledgment](../bugs/router/checks-4-lost-cursor.md). Five concern continuations and silence: a continuation that keeps its token, revokes a commit or keeps its offset, a client that passes an event before its checkpoint, and one that still reads a silent exchange.

## Limits

- A client that presents its cursor twice reads the marker twice. No server can prevent that.
- A dead worker's claims vanish. A reattached stream asks for its claim every 0.5 s, so a duplicate can start only in that interval. One of the two then ends with 409.
- A reattached stream ignores its claim's verdict, because the commit may be its own. A duplicate whose router died before that verdict is therefore refused only at its end.
- Consent needs a request from every worker that got the Finish, within the 30 s of retention. At first it went only to a sole holder, so commit timeouts at two routers left the ID unconfirmed for good.
  That remains if a holder dies, because it may have sent the marker.
- A dead replica's cursors bypass admission for up to 60 s. Only the resume budget and one stream per worker bound that.
- A continuation that lands on an agent of 0.3.0 is not validated, and is billed as a move.
