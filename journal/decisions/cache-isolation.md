# One prompt cache per API key (field-1), and the engine's own controls (field-10)

## Problem

An independent model tester sent a prompt of 3,000 tokens with one key, and again with another. The second key got `cached_tokens` of nearly
the whole prompt, and its first token sooner. So any key could test guesses of another's prompts, a block at a time. Real llama.cpp did so
even with different `cache_salt` values. Any key could also send `priority`, `id_slot` or `kv_transfer_params` to the shared engine.

## Where the salt is set

| Option | Verdict |
| --- | --- |
| The router writes `cache_salt` into the body | Not built. It copies every body on the router's hot path, and relies on each decoder keeping the last of two equal names. |
| **The router sends a group ID, and the agent writes the salt** | Chosen. The agent decodes the body anyway. Behind a router of 0.3.0 it uses the key's ID, so isolation begins with the new replica. |
| Hide `cached_tokens` | It leaves the TTFT. |

The salt is a hash of the group ID and the client's own salt, so no client can produce another's. The router's conversation key and the agent's
prefix index use the same ID. The index matters because a predicted hit changes admission, which a client sees as a 429 or its absence.

vLLM finds a media part by a client's `uuid`, in a cache that the salt does not partition (its source, 0.32). So the salt goes into that too.

## llama.cpp

It has no salt. It matches a prompt against all slots and against a second cache in RAM, which no endpoint empties. Its `/v1/messages` also drops
`cache_prompt: false`: build 9222 reported 40 of 41 tokens cached despite it. That is one reason to [serve that API as a chat](messages-through-chat.md).

| Option | Verdict |
| --- | --- |
| Always `cache_prompt: false` | Safe, but a service with one key or one group loses its cache for nothing. |
| Refuse reuse only if another group has a longer common prefix | A wrong guess of ours. The miss then reveals what the hit did. |
| Put the salt in the prompt | It changes the answer and the token count. |
| Give each slot an owner, and pin requests with `id_slot` | Not built. The agent would need its own queue for slots, and `n` fills slots that it did not choose. With the default unified cache, each new request empties the idle slots (`--cache-idle-slots`), so a pinned conversation would miss anyway. Later source also loads the RAM cache into a pinned slot, which would leak again. |
| **Reuse until the second salt arrives, then never until a restart** | Chosen. The decision depends on no prompt. |

**Cost.** With several ungrouped keys, llama.cpp reads every prompt in full. A key learns that it is not the only one, and nothing else.
An agent that attaches to a server that has already run requests cannot know whose they were, so it never reuses.

## Controls

An allowlist of fields would be safest against future controls, but the documents promise that unknown fields reach the engine, and each engine adds
sampling fields monthly. So the agent has two lists, taken from the request schemas of vLLM 0.32, SGLang 1.0.2 and llama.cpp 9222.
Controls that leave the answer unchanged are dropped, so programs that send `cache_prompt: true` or `priority` keep working. Dropping `lora` or
`input_ids` would silently give another answer, so those get a 400.

**Tests.** `tests/agent/cache/test_isolation.py`.
