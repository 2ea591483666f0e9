# `/v1/messages` turned a refusal into an empty success (endings-5)

**Found by.** An independent model tester.

**How it showed.** An engine that answered in OpenAI's `refusal` field gave a message without content, and with `end_turn`.

**Cause.** The translation read only content and reasoning.

**Fix.** The refusal is the message's text, and its `stop_reason` is `refusal`.

**Test.** `tests/agent/http_engine/test_messages.py`, `test_refusal_is_text_with_its_own_stop_reason`. It failed before.
