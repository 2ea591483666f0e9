"""A Generation that keeps what an engine sends, and assembles it as a client would."""

import asyncio
import json

from spotmesh.protocol.frames import Start
from spotmesh.protocol.load import Workload


def parse_events(data):
    assert data == b"" or data.endswith(b"\n\n")
    payloads = [event.removeprefix(b"data: ") for event in data.split(b"\n\n")[:-1]]
    return [json.loads(payload) for payload in payloads if payload != b"[DONE]"]


def assemble_message(events):
    """Like OpenAI's SDK, concatenate every string, so that a repeated role or name shows."""
    message = {}
    for choice in (choice for event in events for choice in event["choices"]):
        delta = dict(choice["delta"]) if "delta" in choice else {"content": choice["text"]}
        for call in delta.pop("tool_calls", None) or ():
            calls = message.setdefault("tool_calls", [])
            if call["index"] == len(calls):
                calls.append({"name": "", "arguments": ""})
            for name, text in call["function"].items():
                calls[call["index"]][name] += text or ""
        for name, text in delta.items():
            if text:
                message[name] = message.get(name, "") + text
    return message


class RecordedGeneration:
    """With `after`, it continues the first output_count outputs of that generation."""

    def __init__(self, body, after=None, output_count=None, *, endpoint=None, loop=None, **fields):
        self.outputs = after.outputs[:output_count] if after else []
        """Pairs of events and their transcript."""
        encoded = body if isinstance(body, bytes) else json.dumps(body).encode()
        self.request = Start(
            stream_id=1,
            request_id="request-1",
            endpoint=endpoint or ("chat" if b'"messages"' in encoded else "completions"),
            body=encoded,
            workload=Workload(prompt_token_count=99),
            completion_id="cmpl-1",
            created=1234,
            transcript=b"".join(entries for _, entries in self.outputs),
            first_prompt_details=after.request.first_prompt_details if after else b"",
            **fields,
        )
        self._loop = loop or asyncio.get_running_loop()
        self.token_times = []
        self.output_times = []
        self.activity_count = 0
        self.is_sealed = self.is_pinned = False
        self.is_silent = False
        self.end = self.last_events = b""
        self.counts = None
        self.cut_message = None
        self.outcome = self._loop.create_future()

    @property
    def events(self):
        return parse_events(b"".join(events for events, _ in self.outputs))

    @property
    def marker(self):
        return parse_events(self.end)

    @property
    def message(self):
        return assemble_message(self.events + self.marker)

    @property
    def text(self):
        return self.message.get("content", "")

    @property
    def ending(self):
        """The finish reason, and the prompt and completion tokens if the client asked for usage."""
        choices = [choice for event in self.marker for choice in event["choices"]]
        usage = self.marker[-1].get("usage", {})
        return choices[-1]["finish_reason"], usage.get("prompt_tokens"), usage.get("completion_tokens")

    @property
    def has_token(self):
        return bool(self.token_times)

    def record_tokens(self, token_count, source):
        assert not self.outcome.done()
        self.token_times += [self._loop.time()] * token_count
        if source:
            self.outputs.append(source.take_output())
            self.output_times.append(self._loop.time())

    def record_activity(self):
        self.activity_count += 1

    def record_work(self, read_token_count):
        pass

    def save_prompt_details(self, details):
        self.request.first_prompt_details = details

    def allow_silence(self):
        pass

    def expect_silence(self, token_limit=None):
        self.is_silent = True

    def seal(self, *, may_resume=False, needs_replay=False):
        self.is_sealed |= not may_resume
        self.is_pinned |= may_resume

    def finish(self, end, counts, last_events=b"", usage=None):
        self.reported_usage = usage
        self.end, self.counts, self.last_events = last_events + end, counts, last_events
        self.outcome.set_result("finished")

    def respond(self, status, body):
        self.outcome.set_result((status, json.loads(body)))

    def cut(self, cause, message=""):
        self.cut_message = message
        self.outcome.set_result(cause)
