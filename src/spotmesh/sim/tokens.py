"""The simulated model: each token is a checksum of the preceding text, which lets clients verify it."""

from zlib import crc32

TOKEN_FORMAT = b" %04x"
TOKEN_BYTES = 5
PROMPT_BYTES_PER_TOKEN = 4


def count_prompt_tokens(byte_count: int) -> int:
    return -(-byte_count // PROMPT_BYTES_PER_TOKEN)


def generate_tokens(state: int, token_count: int) -> tuple[list[bytes], int]:
    """Return the next tokens and the state after them. state is the CRC-32 of all the text so far."""
    tokens = []
    for _ in range(token_count):
        token = TOKEN_FORMAT % (state & 0xFFFF)
        state = crc32(token, state)
        tokens.append(token)
    return tokens, state


def generate_answer(prompt: bytes, token_count: int) -> bytes:
    return b"".join(generate_tokens(crc32(prompt), token_count)[0])
