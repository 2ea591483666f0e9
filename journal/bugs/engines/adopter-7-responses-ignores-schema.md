# `/v1/responses` ignored a JSON schema on llama.cpp (adopter-7)

**Found by.** An independent model tester.

**How it showed.** `responses.parse(text_format=City)` completed with prose, so the SDK raised a validation error.

**Cause.** llama.cpp converts the request to a chat, and reads only `response_format` there.

**Fix.** The agent adds the `response_format` that `text.format` describes. Direct requests to build 9222 showed three more of the kind, which are fixed with it:

| llama.cpp ignores | Now |
| --- | --- |
| `json_object` without a schema | It gets the schema of any object. |
| A `tool_choice` that names tools | Only those are declared, as `/v1/messages` already did. |
| `functions` | 400 |

**Test.** `tests/agent/answer/test_request_schemas.py`. [The review of all fields](../../decisions/request-fields.md) has the rest.
