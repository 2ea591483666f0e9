"""The bytes that a client sends. No I/O."""

import random
import uuid

import msgspec

from spotmesh.sim.records import RunMetadata
from spotmesh.sim.tokens import PROMPT_BYTES_PER_TOKEN
from spotmesh.sim.traffic.arrivals import Arrival
from spotmesh.sim.traffic.judge import ExpectedAnswer

_CORPUS_BYTES = 1 << 18
_CORPUS_ALPHABET = b"abcdefghijklmnopqrstuvwxyz      "
"""Needs no escaping in JSON."""


def create_request_id(unix_time: float, seed: int) -> str:
    """Return a UUIDv7 whose random part is the 62-bit seed."""
    return str(uuid.UUID(int=int(unix_time * 1000) << 80 | 0x7 << 76 | 0b10 << 62 | seed))


class RequestEncoder:
    def __init__(self, metadata: RunMetadata) -> None:
        self._is_streaming = metadata.is_streaming
        self._corpus = random.Random(0).randbytes(_CORPUS_BYTES).translate(_CORPUS_ALPHABET * 8)
        self._body_start = b'{"model":' + msgspec.json.encode(metadata.model)
        if metadata.is_streaming:
            self._body_start += b',"stream":true,"stream_options":{"include_usage":true}'
        self._headers = b"Authorization: Bearer %b\r\nContent-Type: application/json\r\n" % (
            metadata.api_key.encode()
        )
        if not metadata.reuses_connections:
            self._headers += b"Connection: close\r\n"

    def create_expected_answer(self, arrival: Arrival) -> ExpectedAnswer:
        start = arrival.seed % _CORPUS_BYTES
        end = start + arrival.prompt_tokens * PROMPT_BYTES_PER_TOKEN
        corpus = self._corpus if end <= _CORPUS_BYTES else self._corpus * (end // _CORPUS_BYTES + 1)
        return ExpectedAnswer(corpus[start:end], arrival.output_tokens, arrival.is_chat, self._is_streaming)

    def encode_request(self, authority: bytes, request_id: str, tenant: int, answer: ExpectedAnswer) -> bytes:
        if answer.is_chat:
            path, prompt = b"chat/completions", b'"messages":[{"role":"user","content":"%b"}]' % answer.prompt
        else:
            path, prompt = b"completions", b'"prompt":"%b"' % answer.prompt
        body = b'%b,"user":"tenant-%d","max_tokens":%d,%b}' % (
            self._body_start,
            tenant,
            answer.token_count,
            prompt,
        )
        return (
            b"POST /v1/%b HTTP/1.1\r\nHost: %b\r\n%bIdempotency-Key: %b\r\nContent-Length: %d\r\n\r\n%b"
            % (
                path,
                authority,
                self._headers,
                request_id.encode(),
                len(body),
                body,
            )
        )
