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

The first fix had two lists of names, from the request schemas of vLLM 0.32, SGLang 1.0.2 and llama.cpp 9222. Controls that leave the answer unchanged are dropped, so
programs that send `cache_prompt: true` or `priority` keep working. Dropping `lora` or `input_ids` would silently give another answer, so those get a 400.

A second reading of the same three versions found what such lists miss:

| Fields | What a client could do |
| --- | --- |
| `mm_processor_kwargs`, `media_io_kwargs`; SGLang's `images_config`, `video_config`, `min_dynamic_patch`, `max_dynamic_patch`, `doc_split_options` | Override the operator's limits on pixels and frames. vLLM unpacks the first into the processor's `from_pretrained()`. 0.32 itself has `--trust-request-mm-kwargs` for them. |
| vLLM's `watermarking`, SGLang's `watermark` | Override the operator's watermark. |
| SGLang's `custom_labels`, `web_search_options`, `return_cached_tokens_details` | Label the engine's metrics, ask for its own web tools, or see its cache tiers. |
| vLLM's `previous_input_messages` | Supply a prompt that admission does not count. |
| llama.cpp's `chat_format`, `chat_parser` | Replace the parser that the probes have checked. |

This is from the schemas and the source; we ran none of them. None reads another key's cache. But the lists had missed 15 names of versions that we had read, so they cannot cover later ones.

| Option for a name that nobody has reviewed | Verdict |
| --- | --- |
| Pass it | The first fix. Each new control is open until someone notices it. |
| Refuse it | Safe, but clients send harmless extras, and all three engines ignore those today. |
| Pass only numbers and booleans | `priority`, `id_slot` and `watermarking` are just that. |
| Refuse it if the server's `/openapi.json` declares it | llama.cpp has no schema, and an upgrade of the engine would turn working requests into errors. |
| Drop it on every server | Another server's sampling field would silently lose its effect. 0.3.0 documents that it arrives. |
| **Drop it on the three reviewed servers** | Chosen. On the reviewed versions the answer is the same, because they ignore what they do not know. A later version behaves like the reviewed one. |

`engine.allowed_fields` admits a later version's sampling field, or a control that the operator wants. The two lists remain, for the 400 and for servers with another `owned_by`.

**Limits.** Other servers have only the two lists. So had overflow endpoints, until [carried-15](../bugs/engines/carried-15-unreviewed-fields.md). The allowlist covers top-level names. A template's variables are open by nature, so `chat_template_kwargs`
keeps its list of the renderer's own arguments, and the parts of a message pass, with their `uuid` salted.

**Tests.** `tests/agent/cache/test_isolation.py`, `tests/agent/answer/test_reviewed_fields.py`.
