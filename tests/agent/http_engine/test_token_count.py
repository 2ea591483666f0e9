"""count_tokens counts the chat that /v1/messages would send, and not the server's own translation."""

import json

import pytest

from spotmesh.agent.answer.errors import EngineError
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.http_engine.messages.request import translate_request
from spotmesh.agent.http_engine.messages.token_count import fetch_token_count

DOCUMENT = {
    "type": "document",
    "source": {"type": "text", "media_type": "text/plain", "data": "It is green."},
}
BODY = json.dumps(
    {
        "model": "coder",
        "thinking": {"type": "disabled"},
        "messages": [{"role": "user", "content": [DOCUMENT]}, {"role": "assistant", "content": "It"}],
    }
).encode()


class RecordingClient:
    def __init__(self, replies):
        self.replies, self.requests = replies, {}

    async def fetch_body(self, path, fields):
        self.requests[path] = fields
        return json.dumps(self.replies[path]).encode()


@pytest.mark.parametrize(
    ("server_name", "chat_path"), [("vllm", "/tokenize"), ("llamacpp", "/apply-template")]
)
async def test_count_is_that_of_the_translated_chat(server_name, chat_path):
    traits = EngineTraits(server_name=server_name, has_tokenizer=True, reasons_by_default=True)
    client = RecordingClient({"/tokenize": {"tokens": [5, 6, 7]}, "/apply-template": {"prompt": "rendered"}})
    assert await fetch_token_count(client, BODY, traits) == 3
    assert client.requests[chat_path] == translate_request(BODY, traits)
    assert client.requests["/tokenize"].get("content", "rendered") == "rendered"


@pytest.mark.parametrize("reply", [{}, [], {"tokens": 3}])
async def test_reply_without_tokens_is_the_engines_failure(reply):
    traits = EngineTraits(server_name="vllm", has_tokenizer=True)
    with pytest.raises(EngineError, match="has no tokens"):
        await fetch_token_count(RecordingClient({"/tokenize": reply}), BODY, traits)
