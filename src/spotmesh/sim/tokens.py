"""The simulated model: each token is a checksum of the preceding text, which lets clients verify it."""

import struct
from zlib import crc32

TOKEN_BYTES = 5
PROMPT_BYTES_PER_TOKEN = 4
TOKEN_ENDS = [b"%02x" % value for value in range(256)]
TOKEN_STARTS = [b" " + digits for digits in TOKEN_ENDS]


def count_prompt_tokens(byte_count: int) -> int:
    return -(-byte_count // PROMPT_BYTES_PER_TOKEN)


def generate_tokens(state: int, token_count: int) -> tuple[bytes, int]:
    """Return the next tokens' text and the state after them. state is the CRC-32 of all the text so far."""
    tokens = []
    for _ in range(token_count):
        # Two small tables are faster than formatting. One of all 65,536 tokens would miss the CPU's cache.
        token = TOKEN_STARTS[state >> 8 & 0xFF] + TOKEN_ENDS[state & 0xFF]
        state = crc32(token, state)
        tokens.append(token)
    return b"".join(tokens), state


def generate_answer(prompt: bytes, token_count: int) -> bytes:
    return generate_tokens(crc32(prompt), token_count)[0]


def is_answer_prefix(prompt: bytes, text: bytes) -> bool:
    """Return whether text is one or more tokens that begin the answer, faster than generating them."""
    tokens = text.replace(b" ", b"\n ").split(b"\n")[1:]
    states = [crc32(prompt)]
    # map() reads each state just after extend() has appended it, so no Python code runs per token.
    states.extend(map(crc32, tokens[:-1], states))
    low_halves = memoryview(struct.pack(f">{len(states)}I", *states)).cast("H")[1::2]
    return text == b" " + low_halves.hex(" ", 2).encode()
