"""Turns the counts of the current engine into usage for the client's prompt and the whole answer."""

from spotmesh.agent.answer.billing import correct_cached_tokens, correct_counts, is_resumed
from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.output import AnswerOutput
from spotmesh.agent.answer.transcript import Prefix, decode_trusted_part
from spotmesh.agent.engine import Generation, TokenCounts


class UsageCounter:
    def __init__(self, generation: Generation, output: AnswerOutput, first_cached_tokens: int | None) -> None:
        """output gets the counts that a later resume needs. first_cached_tokens is the transcript's."""
        self._generation = generation
        self._output = output
        self._first_cached_tokens = first_cached_tokens
        transcript, client_size = generation.request.transcript, generation.request.client_transcript_size
        self._trusted_part = None if client_size is None else decode_trusted_part(transcript, client_size)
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
                self._output.prompt_tokens, self._output.cached_tokens = prompt_tokens, cached_tokens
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
        prompt_tokens = self._prompt_tokens or self._generation.request.workload.prompt_token_count
        given_count = 0 if self.is_replayed else prefix.token_count
        if (trusted := self._trusted_part) is None:
            prompt_tokens = prefix.prompt_tokens or max(0, prompt_tokens - given_count)
        else:
            # The client's text is billed as prompt. Its own count applies only if no engine has read it.
            if prefix.prompt_tokens and not self._prompt_tokens:
                prompt_tokens = prefix.prompt_tokens + given_count
            given_count = max(0, min(given_count, trusted.token_count))
            first_count = 0 if self.is_replayed else trusted.prompt_tokens
            prompt_tokens = first_count or max(0, prompt_tokens - given_count)
        completion_tokens += given_count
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
