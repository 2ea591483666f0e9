# What must a client hold before its ID is committed?

## Problem

With a caller's own ID, a transport could use the ID up and lose the answer. The error was explicit, but the answer was billed. An independent model tester found two forms:

- A fast path turns slow. The client times out before it has a cursor, and the router commits the answer that it has left: 8 of 48 requests.
- The replica dies just after the commit, while the router or the connection fails: 7 of about 9,000 IDs in random fault runs.

Earlier fixes had each closed one case: [an acknowledgment after a move](../bugs/router/checks-4-lost-cursor.md), [another on a path that is not known to be fast, and a claim as a fence](../bugs/router/congested-clients.md).
All forms have one cause. The commit is permanent, but what completes the answer was held only by processes that may fail, or was unknown to the client.

## Options

Only the last was built. The verdicts on the others are by reasoning.

| Option | Verdict |
| --- | --- |
| Derive the token from a secret of the call, so that any exchange may commit again | No extra request. But a client that repeats the secret completes any number of different answers under one ID, which weakens promise 1. |
| Store the answer's end in the ledger | It does not help a client that lacks the text before the end, and it puts answers on a disk. |
| Send the encrypted end just before the commit, without waiting | It covers the second form on a healthy path only. The bytes may never arrive. |
| Wait for TCP's acknowledgment | It proves nothing behind a proxy. |
| Acknowledge every answer by an ordinary reconnect | It uploads and parses the prompt again, and still needs the replica. |
| Send the end in clear text, for the transport to hold | A large reply would travel once, not three times. But two duplicates would both receive a marker's bytes. |
| A receipt: the encrypted end, which the client presents for the commit | Chosen. The client is known to hold everything, and any router can complete it. |

A transport that has created the ID needs no receipt, because nobody else knows that ID. Its cursors are not bound to the ID, so it continues under a new one. This is the default, and it costs nothing.

## Revocation

A router that has sent no marker frees the ID. With a token that several routers may commit, that needed the consent of the replica, which a receipt must not depend on.

| Option | Verdict |
| --- | --- |
| Never revoke a receipt's commit | The simplest. But a caller that times out during a ledger stall would lose its ID, where a plain client does not. |
| The client asks for the revocation | A client could read the marker, revoke, and complete again. |
| The issuing worker may revoke, and any other first commits a veto | A connection pool usually presents the receipt to another worker. So most answers would need two commits in turn. |
| Tentative and final tokens | Chosen. |

The first presentation commits a *tentative* token: 40 bits from the request's key and the answer's handle, and 22 random ones. It is one attempt's alone, and is revoked exactly like a plain client's.
Any later presentation commits the answer's *final* token, a hash of those 40 bits and the request's key. The ledger lets it replace a token with these bits, and nobody revokes it. The log's format is unchanged.
Two answers of one ID share the 40 bits with probability 1e-12. Two tentative tokens of one receipt exist only if its first presentation is repeated, and are then equal with probability 2e-7.
A ledger server of 0.3.0 refuses the replacement, which is safe.

This deleted the consent protocol, the acknowledgment, the estimate of a path's speed, and the fence around continuations.

## Result and cost

The tester's slow paths with callers' IDs lost 0 of 48 answers, instead of 8. Its random faults on routers, replicas and ledgers used up none of 943 IDs, and the usage records equalled the clients' totals. Each ran once.

A caller's ID costs one more round trip before the marker, and one small request. In a profile on starved cores, that was about a tenth of a worker's time. No controlled comparison was made.
A non-streaming reply crosses the network three times.

## What remains, and why no protocol removes it

**A client that stops after the commit.** Take a run in which the client completes. The commit precedes the marker, or two clients could both get one.
Now drop the marker and all later messages to and from the client. The service sees the same as in a run in which the marker arrived and the client then vanished, so it may not free the ID.
An acknowledgment of the marker only moves the argument to that message. So a client that dies, or gives up, between the commit and the marker can use up its ID. One that keeps its receipt for up to an hour cannot.

## An end that does not fit into a request

At first, an end whose receipt exceeded `limits.max_body_bytes` was committed at once, and was lost if its replica and router then failed. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Exempt receipts from the limit | No change of the clients. But a proxy has a limit too, and its 413 would lose every such answer, even without a failure. |
| Compress the receipt | It only moves the limit. |
| The client holds the ciphertext, and the commit returns its key | The end would cross the network once. But the Python transport would need a cipher library, and a browser has WebCrypto only on secure pages. |
| Send all but the last bytes in clear text | Two duplicates would both receive a tool call's bytes. |
| Several receipts, each with a part of the end | Chosen. Routers keep no state, and each transport grew by about ten lines. |

Every part is committed like a whole end, under the same tokens. So the first part that is sent excludes all other answers, and any router returns any later part.
The last receipt has an empty end, so a client never parses a block that begins in the middle of an event. The cost is one commit and one round trip per 12 MiB.
A limit below about 300 bytes holds no receipt at all, and such a service still commits at once.

## The model

`tests/router/streams/reconnect_model.py` has receipts, both kinds of token, and a client that replays another's cursor or receipt.
Its property `recoverable` is now: if any answer of a caller holds the ID, one more exchange completes it, with no replica. Five broken variants violate that, among them each of the forms above.
With `has_parts`, holding a part counts as a completion. The variants that send a part without a grant, or revoke after it, violate `one_completion`.
