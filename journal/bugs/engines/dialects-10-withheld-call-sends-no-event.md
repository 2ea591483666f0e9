# Codex gave up on a long withheld call (dialects-10)

**Found by.** An independent model tester.

**How it showed.** During a call of over 300 s, `/v1/responses` sent only SSE comments. Codex does not count those, so its idle timeout ended the turn, and the retry too.

**Cause.** Every event from the call's start on, and even `response.created`, waited for the completion marker.

**Fix.** While tokens are withheld, the agent sends a `keepalive` event every 10 s, after the events that open the response. Its transcript entry has only the count of
events, so the next replica omits the opening and keeps the sequence numbers.

| Rejected | Why |
| --- | --- |
| An event from the router | It does not know the sequence number or whether the response is open, and a transport's offset counts only the replica's bytes. |
| `response.in_progress` | It carries the whole response, so it would have to repeat all output so far. OpenAI's JavaScript SDK names `keepalive` as an event to skip. |
| `ping` on `/v1/messages` | Claude Code waited out a call of 380 s on comments. |

**Cost.** During an upgrade, an agent of 0.4.0 cannot continue such a stream if it has no text yet, and ends it with an error.
An engine whose parser holds the whole call sends no tokens, so its streams still have only comments.

**Test.** `tests/agent/http_engine/test_responses.py`, `test_withheld_call_has_events_that_survive_a_cut`. It failed before.
Codex with an idle timeout of 15 s failed a call of 30 s on 0.4.0, and completes it now.
