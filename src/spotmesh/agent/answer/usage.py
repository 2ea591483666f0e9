"""Turns the counts of the current engine into usage for the client's prompt and the whole answer."""

from spotmesh.agent.answer.billing import correct_cached_tokens, correct_counts, is_resumed
from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.output import AnswerOutput
from spotmesh.agent.answer.transcript import Prefix, decode_trusted_part
from spotmesh.agent.engine import Generation, TokenCounts


def _subtract_prefix(read_count: int, prefix: Prefix) -> int:
    """An engine may merge the prefix's tokens, which must not shorten the prompt that the first one read."""
    return max(0, read_count - prefix.token_count, min(prefix.prompt_tokens, read_count))


class UsageCounter:
    """A transcript that the client supplied may be forged, so the sum of the counts is always an engine's.

    Its token count decides only how much of what the engine read is output instead of prompt.
    """

    def __init__(self, generation: Generation, output: AnswerOutput, prefix: Prefix) -> None:
        """output gets the counts that a later resume needs."""
        self._generation = generation
        self._output = output
        self._first_cached_tokens = prefix.cached_tokens
        transcript, client_size = generation.request.transcript, generation.request.client_transcript_size
        self._trusted_part = (
            None if client_size is None else decode_trusted_part(transcript, client_size, prefix)
        )
        self.known_prompt_tokens = (self._trusted_part or prefix).prompt_tokens
        """An engine's count of the client's prompt, without the prefix. 0 if there is none yet."""
        self.reset()

    def reset(self) -> None:
        self.is_replayed = False
        """The engine generates the prefix again, so its counts cover the whole answer."""
        self._prompt_tokens = 0
        self._cached_tokens: int | None = None

    def record_prompt(
        self, prefix: Prefix, prompt_tokens: int, cached_tokens: int | None, *, is_continued: bool
    ) -> None:
        """is_continued: the engine's prompt ends with the prefix."""
        if is_continued:
            if self._trusted_part and not (self._trusted_part.has_output or self._prompt_tokens):
                self._output.prompt_tokens = _subtract_prefix(prompt_tokens, prefix)
                self._output.cached_tokens = cached_tokens and min(cached_tokens, self._output.prompt_tokens)
        elif not (self._prompt_tokens or prefix.has_output):
            self._output.prompt_tokens = prompt_tokens
            if not is_resumed(self._generation.request):
                self._output.cached_tokens = cached_tokens
        self._prompt_tokens = prompt_tokens
        if cached_tokens is not None:
            self._cached_tokens = cached_tokens

    def build_counts(self, completion_tokens: int) -> TokenCounts:
        counts = TokenCounts(self._prompt_tokens, completion_tokens, self._cached_tokens)
        return correct_counts(counts, self._generation.request)

    def build_usage(self, prefix: Prefix, completion_tokens: int, engine_usage: JsonObject) -> JsonObject:
        """Return usage for the client's prompt and the whole answer."""
        trusted, read_count = self._trusted_part, self._prompt_tokens
        if read_count and not self.is_replayed:
            read_count = _subtract_prefix(read_count, prefix)
        estimated_count = self._generation.request.workload.prompt_token_count
        prompt_tokens = self.known_prompt_tokens or (read_count if self._prompt_tokens else estimated_count)
        completion_tokens += 0 if self.is_replayed else prefix.token_count
        # After a resume, the engine's details would describe the extended prompt and the rest of the answer.
        usage = {} if prefix.texts else dict(engine_usage)
        cached_tokens = self._cached_tokens
        if trusted and trusted.cached_tokens is not None and not self.is_replayed:
            cached_tokens = trusted.cached_tokens
        if cached_tokens is not None:
            # This engine's prompt may include text that is billed as completion.
            usage.setdefault("prompt_tokens_details", {"cached_tokens": min(cached_tokens, prompt_tokens)})
        usage |= {
            "prompt_tokens": prompt_tokens,
            "completion_tokens": completion_tokens,
            "total_tokens": prompt_tokens + completion_tokens,
        }
        correct_cached_tokens(usage, self._generation.request, self._first_cached_tokens)
        return usage
