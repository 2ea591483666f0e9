"""Requests with the scenario's text, or without any, which saves about a third of the CPU time."""

import contextlib
from types import SimpleNamespace
from unittest.mock import patch

from benchmarks.goodput.engine import SegmentCache
from benchmarks.goodput.fleet import MODEL
from spotmesh.agent.cache.prefix_index import BLOCK_GROWTH_DIVISOR, MIN_BLOCK_BYTES, PrefixMatch
from spotmesh.protocol.openai import BYTES_PER_TOKEN, CompletionRequest, parse_request
from spotmesh.sim.traffic.prompts import PromptWriter

LEARNED_CACHE_SHARE = 0.9
_BODY = b'{"model":"%b","stream":true,"user":"%d","max_tokens":%d,"service_tier":"%b","messages":[%b]}'


class _TextBody(bytes):
    """The engine reads its attribute `attempt` instead of the JSON."""


class _EmptyBody:
    __slots__ = ("attempt", "call")

    def __init__(self, call):
        self.call = call

    def __len__(self):
        return self.call.arrival.prompt_tokens * BYTES_PER_TOKEN


class TextPrompts:
    """Routers and agents parse and hash the same bodies as in a live run."""

    def __init__(self, fleet, turns):
        self._writer = PromptWriter(fleet.scenario)
        self._answer_limit = fleet.scenario.traffic.answer_limit
        age = LEARNED_CACHE_SHARE * fleet.scenario.replica.cache_tokens * BYTES_PER_TOKEN
        # A cold start must learn the retention.
        for machine in fleet.machines if age and fleet.loop.now > 0 else ():
            machine.replica.capacity.index.record_usage(PrefixMatch([], [], 1.0, age, 1.0, 0.0), 1.0)

    def create_request(self, call):
        arrival = call.arrival
        messages = self._writer.split_messages(arrival, self._writer.create_prompt(arrival))
        body = _BODY % (
            MODEL.encode(),
            arrival.tenant,
            self._answer_limit or arrival.output_tokens,
            b"flex" if arrival.is_flex else b"default",
            b",".join([b'{"role":"%b","content":"%b"}' % message for message in messages]),
        )
        request = parse_request("chat", body, MODEL, 1 << 20)
        request.body = _TextBody(request.body)
        return request

    def index_request(self, index, request):
        prompt = b"".join(request.segments)
        index.add_prompt(index.match_prompt(prompt, len(prompt)))

    def replace_parser(self):
        return contextlib.nullcontext()


class SegmentIndex:
    """Stands in for a PrefixIndex that has learned its engine's retention, with the error of its blocks."""

    def __init__(self, cache_tokens):
        self._cache = SegmentCache(LEARNED_CACHE_SHARE * cache_tokens)

    def match_prompt(self, body, byte_count):
        segments = body.call.segments if body else ()
        size = self._cache.count_cached_tokens(segments) * BYTES_PER_TOKEN
        block_size = max(MIN_BLOCK_BYTES, size // BLOCK_GROWTH_DIVISOR)
        size = size and size - size % block_size + block_size // 2
        return SimpleNamespace(segments=segments, cached_share=min(1.0, size / max(1, byte_count)))

    def add_prompt(self, match):
        self._cache.add_prompt(match.segments)

    def is_uncertain(self, match):
        return False

    def record_usage(self, match, cached_share):
        pass


class EmptyPrompts:
    """A request has only the segments that give its conversation key, and agents have a SegmentIndex."""

    def __init__(self, fleet, turns):
        self._answer_limit = fleet.scenario.traffic.answer_limit
        self._opening_counts = [_count_opening_segments(turn) for turn in turns or ()]
        fleet.create_index = lambda: SegmentIndex(fleet.scenario.replica.cache_tokens)
        for machine in fleet.machines:
            machine.replica.capacity.index = fleet.create_index()

    def create_request(self, call):
        arrival = call.arrival
        segments = [b"%d" % key for key, _ in call.segments]
        opening_count = self._opening_counts[arrival.row] if self._opening_counts else len(segments)
        return CompletionRequest(
            "chat",
            _EmptyBody(call),
            str(arrival.tenant),
            arrival.prompt_tokens,
            self._answer_limit or arrival.output_tokens,
            is_streaming=True,
            is_flex=arrival.is_flex,
            segments=segments + segments[-1:] * 2 * bool(self._opening_counts),
            opening_count=opening_count,
        )

    def index_request(self, index, request):
        index.add_prompt(SimpleNamespace(segments=request.body.call.segments))

    def replace_parser(self):
        return patch("spotmesh.agent.session._parse_prompt", lambda request: request.body)


def _count_opening_segments(turn):
    """The last one is the unique rest of the prompt."""
    token_count = 0
    for index, segment in enumerate(turn.segments):
        if (token_count := token_count + segment.token_count) >= turn.key_tokens:
            return index + 1
    return len(turn.segments) + 1
