"""Chooses the request with which an engine starts, continues or replays an answer."""

from spotmesh.agent.answer.billing import save_cached_tokens
from spotmesh.agent.answer.continuation import Continuation, continue_from_text, continue_from_token_ids
from spotmesh.agent.answer.deltas import JsonObject
from spotmesh.agent.answer.errors import NotResumableError
from spotmesh.agent.answer.output import AnswerOutput
from spotmesh.agent.answer.replay import Replay
from spotmesh.agent.answer.request import parse_answer_request
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.answer.transcript import RESTART_ENTRY, Entry, Prefix, decode_transcript, encode_entry
from spotmesh.agent.answer.usage import UsageCounter
from spotmesh.agent.answer.verifier import ContinuationVerifier
from spotmesh.agent.engine import Generation


class AnswerPlanner:
    """The prefix, and the current attempt to generate what follows it. Answer adds the delivery."""

    def __init__(
        self, generation: Generation, traits: EngineTraits, max_tokens: int | None, max_model_len: int | None
    ) -> None:
        self.request = parse_answer_request(generation.request, traits, max_tokens)
        self._generation = generation
        self._traits = traits
        self._max_model_len = max_model_len
        transcript = generation.request.transcript
        prefix = decode_transcript(transcript) if transcript else Prefix()
        self._output = AnswerOutput(generation.request, self.request, prefix.has_output)
        self._output.lacks_counts = traits.lacks_running_counts
        self._usage = UsageCounter(generation, self._output, prefix)
        self._reset(prefix)

    def _reset(self, prefix: Prefix) -> None:
        """Begin an attempt."""
        self.prefix = prefix
        self._verifier: ContinuationVerifier | None = None
        self._replay: Replay | None = None
        self._usage.reset()

    def restart(self) -> None:
        """Discard the answer so far. Only for a non-streaming request, whose client has seen none of it."""
        self._reset(Prefix())
        self._output.add_entry(RESTART_ENTRY)

    @property
    def is_at_limit(self) -> bool:
        """Whether the cut followed the last token that max_tokens or the context allows."""
        prefix, limit = self.prefix, self.request.get_token_limit()
        # A server that shifts its context may have gone beyond it.
        fills_context = prefix.prompt_tokens + prefix.token_count == self._max_model_len
        return not prefix.is_sealed and (fills_context or (limit is not None and prefix.token_count >= limit))

    def correct_token_count(self, token_count: int) -> None:
        """Replace the count of the prefix, also for later resumes."""
        self._output.add_entry(encode_entry(Entry(token_count - self.prefix.token_count, {})))
        self.prefix.token_count = token_count

    def plan_from_text(self) -> JsonObject:
        """Return the fields of the engine's request."""
        try:
            self._check_prefix()
            return self._adopt_continuation(continue_from_text(self.request, self.prefix, self._traits))
        except NotResumableError:
            if self.request.is_streaming:
                raise
            self.restart()
        return self.request.fields

    def plan_replay(self) -> JsonObject:
        """After ReplayDivergedError, call discard_attempt() and plan again."""
        self._check_prefix()
        self._reset(self.prefix)
        self._replay, self._usage.is_replayed = Replay(self.prefix, self.request.omits_reasoning), True
        return self.request.fields

    def discard_attempt(self) -> None:
        """Forget a replay or a continuation of which the client has received nothing."""
        self._reset(self.prefix)

    def plan_from_token_ids(self, prompt_ids: list[int], detokenized_text: str) -> JsonObject | None:
        """Return None if the token IDs do not end within the client's text."""
        self._check_prefix()
        continuation = continue_from_token_ids(self.request, self.prefix, prompt_ids, detokenized_text)
        return self._adopt_continuation(continuation) if continuation else None

    def _adopt_continuation(self, continuation: Continuation) -> JsonObject:
        if self.prefix.texts:
            self._verifier = ContinuationVerifier(self.request, self.prefix, continuation)
        return continuation.fields

    def _check_prefix(self) -> None:
        prefix, request = self.prefix, self.request
        if prefix.is_sealed or (prefix.has_output and request.is_opaque):
            raise NotResumableError("the client has output that cannot be continued")
        if not request.constrained_labels.isdisjoint(prefix.texts):
            raise NotResumableError("the engine would start the grammar again")

    def record_prompt(self, prompt_tokens: int, cached_tokens: int | None) -> None:
        """Take the engine's counts for its prompt, before its first token if it reports them by then."""
        if self._verifier:
            self._verifier.check_prompt(prompt_tokens)
        self._usage.record_prompt(
            self.prefix, prompt_tokens, cached_tokens, is_continued=bool(self._verifier)
        )

    @property
    def has_prompt_count(self) -> bool:
        return self._usage.known_prompt_tokens > 0

    def set_prompt_count(self, token_count: int) -> None:
        """Take an engine's count of the client's prompt alone, for an answer that needs no continuation."""
        self._usage.known_prompt_tokens = token_count

    def save_cached_tokens(self, cached_tokens: int) -> None:
        save_cached_tokens(self._generation, cached_tokens)

    def build_usage(self, completion_tokens: int, engine_usage: JsonObject) -> JsonObject:
        return self._usage.build_usage(self.prefix, completion_tokens, engine_usage)
