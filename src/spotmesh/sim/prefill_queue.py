"""The sleeping engine's FIFO prefill queue and its prefix cache. Times are in engine time."""

from collections import OrderedDict, deque
from typing import Generic, TypeVar

from spotmesh.sim.tokens import PROMPT_BYTES_PER_TOKEN, count_prompt_tokens

BLOCK_BYTES = 64
BLOCK_TOKENS = BLOCK_BYTES // PROMPT_BYTES_PER_TOKEN

Owner = TypeVar("Owner")


class PrefixCache:
    """An LRU cache of blocks. A block's key covers the request's cache_salt and all the bytes before it."""

    def __init__(self, capacity_tokens: int) -> None:
        self._capacity_blocks = capacity_tokens // BLOCK_TOKENS
        self._blocks: OrderedDict[int, None] = OrderedDict()

    def add_prompt(self, prompt: bytes, salt: str = "") -> tuple[int, list[int]]:
        """Return the tokens of the longest cached prefix, and the keys of the blocks that follow it."""
        blocks = self._blocks
        keys, key = [], hash(salt)
        for index in range(min(len(prompt) // BLOCK_BYTES, self._capacity_blocks)):
            key = hash((key, prompt[index * BLOCK_BYTES : (index + 1) * BLOCK_BYTES]))
            keys.append(key)
        hit_count = next((index for index, key in enumerate(keys) if key not in blocks), len(keys))
        # The end of a prompt is evicted first, since a block is useless without its predecessors.
        for key in reversed(keys):
            blocks[key] = None
            blocks.move_to_end(key)
        while len(blocks) > self._capacity_blocks:
            blocks.popitem(last=False)
        return hit_count * BLOCK_TOKENS, keys[hit_count:]

    def remove_blocks(self, keys: list[int]) -> None:
        for key in keys:
            self._blocks.pop(key, None)


class Prefill(Generic[Owner]):
    __slots__ = ("cached_tokens", "ends_at", "new_keys", "owner", "prompt", "salt", "starts_at")

    def __init__(self, owner: Owner, prompt: bytes, salt: str) -> None:
        self.owner = owner
        self.prompt = prompt
        self.salt = salt
        self.starts_at = self.ends_at = 0.0
        self.cached_tokens = 0
        self.new_keys: list[int] = []


class PrefillQueue(Generic[Owner]):
    """A prompt enters the cache on arrival. In FIFO order, that equals entering it when its prefill ends."""

    def __init__(self, tokens_per_s: float, cache_tokens: int) -> None:
        self.entries: deque[Prefill[Owner]] = deque()
        """The engine removes each from the left when its first token is due."""
        self._tokens_per_s = tokens_per_s
        self._cache = PrefixCache(cache_tokens)

    def add_prompt(self, owner: Owner, prompt: bytes, now: float, salt: str = "") -> Prefill[Owner]:
        entry = Prefill(owner, prompt, salt)
        entry.cached_tokens, entry.new_keys = self._cache.add_prompt(prompt, salt)
        entry.starts_at = max(now, self.entries[-1].ends_at) if self.entries else now
        token_count = count_prompt_tokens(len(prompt)) - entry.cached_tokens
        entry.ends_at = entry.starts_at + token_count / self._tokens_per_s
        self.entries.append(entry)
        return entry

    def cancel_prompt(self, owner: Owner, now: float) -> None:
        """Remove an unfinished prefill, and reschedule the later ones, which may share its blocks."""
        if not any(entry.owner is owner and entry.ends_at > now for entry in self.entries):
            return
        removed: list[Prefill[Owner]] = []
        while not removed or removed[-1].owner is not owner:
            removed.append(self.entries.pop())
            self._cache.remove_blocks(removed[-1].new_keys)
        for entry in reversed(removed[:-1]):
            self.add_prompt(entry.owner, entry.prompt, now, entry.salt)
