"""How much distinct text an LRU cache has used since an earlier prompt: its reuse distance. No I/O."""

from bisect import bisect_right

MAX_RELATIVE_ERROR = 1 / 16
"""Old prompts share a bucket up to this fraction of their distance, so there are few buckets."""
MERGE_INTERVAL = 64


class ReuseDistances:
    """Each byte counts once, for the last prompt that used it."""

    def __init__(self) -> None:
        self._prompt_number = 0
        self._first_numbers = [0]
        """Of each bucket, oldest first."""
        self._byte_counts = [0]

    def get_distance(self, prompt_number: int) -> int:
        return sum(self._byte_counts[bisect_right(self._first_numbers, prompt_number) :])

    def remove_bytes(self, prompt_number: int, byte_count: int) -> None:
        """Call when a later prompt reuses byte_count bytes of that prompt."""
        self._byte_counts[bisect_right(self._first_numbers, prompt_number) - 1] -= byte_count

    def add_prompt(self, byte_count: int) -> int:
        """Return the prompt's number, which is positive."""
        self._prompt_number += 1
        self._first_numbers.append(self._prompt_number)
        self._byte_counts.append(byte_count)
        if self._prompt_number % MERGE_INTERVAL == 0:
            self._merge_buckets()
        return self._prompt_number

    def _merge_buckets(self) -> None:
        numbers: list[int] = []
        counts: list[int] = []
        distance = 0
        for number, count in zip(reversed(self._first_numbers), reversed(self._byte_counts), strict=True):
            if counts and counts[-1] + count <= MAX_RELATIVE_ERROR * distance:
                numbers[-1], counts[-1] = number, counts[-1] + count
            else:
                distance += counts[-1] if counts else 0
                numbers.append(number)
                counts.append(count)
        self._first_numbers, self._byte_counts = numbers[::-1], counts[::-1]
