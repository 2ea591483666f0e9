# What becomes of each field of a request

## Problem

A field that the agent or the engine ignored could change the answer without a sign: `is_error` on `/v1/messages` (dialects-9), or a JSON schema on llama.cpp's
`/v1/responses` (adopter-7).

## Decision

Each field of the SDKs' request types is translated, cannot change the answer, or gets a 400 that names it.
`tests/agent/answer/test_request_schemas.py` walks Anthropic's types to their leaves, and OpenAI's top-level fields, so a new field in an SDK fails it.
The nested fields of OpenAI's APIs go to the engine as they are.

The requests of Claude Code 2.1.361 and Codex, captured with a local server, set the limits of what may be refused:

| They send | So |
| --- | --- |
| `context_management` with `clear_thinking`, and system messages between turns | These are applied. |
| `thinking.display: "omitted"` | It is ignored. Anthropic returns the hidden thinking in a signature. Without one, the model would lose its reasoning after each tool call. |
| `web_search` among the tools of every Codex request, and `text.verbosity` | They pass to the engine. |

## Rejected

Refusing every unknown field: Codex sends `client_metadata`, and each release of a client would risk an outage.
