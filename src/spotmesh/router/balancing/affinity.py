"""Names a request's conversation with a key. No I/O."""

from collections.abc import Iterator

import google_crc32c

from spotmesh.protocol.openai import CompletionRequest

MAX_KEY_SHARE = 0.1
"""Of one replica's rated streams. A key's further streams are spread by a longer part of their prompts."""
COMPLETION_OPENING_BYTES = 1024
"""A completion has no messages, so this much of its prompt stands for its opening."""
REUSE_SHARE_RANGE = (0.02, 0.08)
"""Keys stop below this share of follow-up requests and start above it. They cost links and memory."""
REUSE_WEIGHT = 1 / 256
MAX_RECENT_PROMPTS = 4096
_MASK = (1 << 64) - 1


def _list_prefix_parts(request: CompletionRequest) -> Iterator[bytes]:
    """Yield ever longer parts of the prompt, of which each continues the previous one."""
    if request.cache_key:
        yield request.cache_key.encode()
    segments, start = request.segments, 0
    if end := request.opening_count:
        step = 2
        while end <= len(segments):
            yield b"\0".join(segments[start:end])
            start, end, step = end, end + step, 2 * step
    else:
        prompt, end = b"".join(segments), COMPLETION_OPENING_BYTES
        while end <= len(prompt):
            yield prompt[start:end]
            start, end = end, 2 * end


def get_opening(request: CompletionRequest) -> bytes:
    """Return what all turns of a conversation share. Unlike its key, this does not depend on the load."""
    return next(_list_prefix_parts(request), None) or b"".join(request.segments)


class ConversationKeys:
    """A key depends on the cache group, so no client can find or crowd out another group's conversations."""

    def __init__(self, rated_streams: int) -> None:
        self.cell_worker_count = 1
        self._rated_streams = rated_streams
        self._stream_counts: dict[int, int] = {}
        self.has_reuse = True
        """Reuse is assumed at first, so that the first conversations are not moved after their first turn."""
        self.has_seen_follow_up = False
        self._reuse_share = REUSE_SHARE_RANGE[1]
        self._recent_prompt_sizes: dict[int, int] = {}

    def choose_key(self, request: CompletionRequest) -> int:
        """Return the request's key, or 0 if it is to be placed by load."""
        if request.opening_count or request.cache_key:
            is_follow_up = bool(request.cache_key) or len(request.segments) > request.opening_count + 1
            key = self._compute_key(request) if is_follow_up or self.has_reuse else 0
        else:
            key = self._compute_key(request)
            is_follow_up = key != 0 and self._record_completion(key, request.prompt_token_count)
        self.has_seen_follow_up |= is_follow_up
        self._reuse_share += REUSE_WEIGHT * (is_follow_up - self._reuse_share)
        self.has_reuse = self._reuse_share > REUSE_SHARE_RANGE[not self.has_reuse]
        return key if self.has_reuse else 0

    def add_stream(self, key: int) -> None:
        self._stream_counts[key] = self._stream_counts.get(key, 0) + 1

    def remove_stream(self, key: int) -> None:
        if remaining_count := self._stream_counts.pop(key, 1) - 1:
            self._stream_counts[key] = remaining_count

    def _compute_key(self, request: CompletionRequest) -> int:
        """Hash the shortest part of the prompt that is not shared by many open streams."""
        checksum = 0
        max_count = max(2.0, MAX_KEY_SHARE * self._rated_streams / self.cell_worker_count)
        for part in _list_prefix_parts(request):
            checksum = google_crc32c.extend(checksum, part)
            key: int = (checksum ^ request.cache_group_id) * 0x9E3779B97F4A7C15 & _MASK
            key = (key ^ key >> 32) | 1
            if self._stream_counts.get(key, 0) < max_count:
                return key
        return 0

    def _record_completion(self, key: int, prompt_token_count: int) -> bool:
        """Return whether a recent prompt began alike. One of the same size is taken for a retry."""
        if len(self._recent_prompt_sizes) >= MAX_RECENT_PROMPTS:
            self._recent_prompt_sizes.clear()
        previous_count = self._recent_prompt_sizes.get(key, prompt_token_count)
        self._recent_prompt_sizes[key] = prompt_token_count
        return previous_count != prompt_token_count
