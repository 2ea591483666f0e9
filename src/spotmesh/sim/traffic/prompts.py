"""The text of requests. No I/O."""

import hashlib
import random

from spotmesh.sim.scenario import Scenario
from spotmesh.sim.scenario.conversations import Turn, load_conversations
from spotmesh.sim.tokens import PROMPT_BYTES_PER_TOKEN
from spotmesh.sim.traffic.arrivals import Arrival

EXCHANGE_BYTES = 2048
"""After its first user message, a conversation has an assistant and a user message per this many bytes."""
_CORPUS_BYTES = 1 << 18
_CORPUS_ALPHABET = b"abcdefghijklmnopqrstuvwxyz      "
"""Needs no escaping in JSON."""

Message = tuple[bytes, bytes]
"""The role and the content."""


class PromptWriter:
    def __init__(self, scenario: Scenario) -> None:
        traffic = scenario.traffic
        self._corpus = random.Random(0).randbytes(_CORPUS_BYTES).translate(_CORPUS_ALPHABET * 8)
        self._turns = load_conversations(traffic.conversations).turns if traffic.conversations else None
        self._bytes_per_trace_token = traffic.prompt_scale * PROMPT_BYTES_PER_TOKEN

    def create_prompt(self, arrival: Arrival) -> bytes:
        remaining_count = arrival.prompt_tokens * PROMPT_BYTES_PER_TOKEN
        parts = []
        for segment in self._turns[arrival.row].segments if self._turns else ():
            name = segment.segment_id if segment.is_shared else f"{segment.segment_id} {arrival.user}"
            parts.append(self._create_text(name, self._count_bytes(segment.token_count)))
            remaining_count -= len(parts[-1])
        return b"".join([*parts, self._create_text(str(arrival.seed), remaining_count)])

    def split_messages(self, arrival: Arrival, prompt: bytes) -> list[Message]:
        """Return messages whose contents add up to prompt. The last is the user's."""
        if self._turns is None:
            return [(b"user", prompt)]
        turn = self._turns[arrival.row]
        key_end = self._count_bytes(turn.key_tokens)
        system_end = self._count_system_bytes(turn, key_end)
        messages = [(b"system", prompt[:system_end]), (b"user", prompt[system_end:key_end])]
        for start in range(key_end, len(prompt), EXCHANGE_BYTES):
            end = min(start + EXCHANGE_BYTES, len(prompt))
            middle = (start + end) // 2
            messages += (b"assistant", prompt[start:middle]), (b"user", prompt[middle:end])
        return messages

    def _count_system_bytes(self, turn: Turn, key_end: int) -> int:
        """The system message is the first segment if that is shared, and otherwise half of the key."""
        first_end = self._count_bytes(turn.segments[0].token_count) if turn.segments else 0
        return first_end if 0 < first_end < key_end and turn.segments[0].is_shared else key_end // 2

    def _count_bytes(self, trace_token_count: int) -> int:
        return int(trace_token_count * self._bytes_per_trace_token)

    def _create_text(self, name: str, byte_count: int) -> bytes:
        """Return the start of name's own endless text. The digest keeps any two texts' beginnings apart."""
        digest = hashlib.blake2b(name.encode(), digest_size=8).hexdigest().encode()
        start = int(digest, 16) % _CORPUS_BYTES
        end = start + max(0, byte_count - len(digest))
        corpus = self._corpus if end <= _CORPUS_BYTES else self._corpus * (end // _CORPUS_BYTES + 1)
        return digest[:byte_count] + corpus[start:end]
