"""Compares the start of a continuation with its token IDs, before the client has any of it."""

from collections.abc import Callable

from spotmesh.agent.answer.deltas import CONTENT
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.answer.verifier import ContinuationOpening, MisparsedContinuationError
from spotmesh.agent.http_engine.client import ServerClient
from spotmesh.agent.http_engine.parser_probe import CALL_OPENERS, TOOL_FIELDS, probe_leading_text
from spotmesh.agent.http_engine.replies import Choice, parse_reply
from spotmesh.agent.http_engine.tokenizer import fetch_token_ids


class OpeningGate:
    """Holds events up to the first visible text or call. Await release_events() after each read."""

    def __init__(
        self,
        client: ServerClient,
        traits: EngineTraits,
        opening: ContinuationOpening,
        forward_payload: Callable[[bytes], None],
        record_activity: Callable[[], None],
    ) -> None:
        self._client = client
        self._traits = traits
        self._opening = opening
        self._forward_payload = forward_payload
        self._record_activity = record_activity
        self._payloads: list[bytes] | None = []
        """None once they have been released."""
        self._token_ids: list[int] = []
        self._content = ""
        self._last_choice: Choice | None = None
        """The first that has visible output or ends the answer."""

    def handle_payload(self, payload: bytes) -> None:
        if self._payloads is None:
            self._forward_payload(payload)
            return
        self._payloads.append(payload)
        self._record_activity()
        for choice in () if self._last_choice else parse_reply(payload)[1].choices or ():
            delta = choice.get_output()
            self._token_ids += choice.token_ids or ()
            self._content += str(delta.get(CONTENT, ""))
            if self._content.strip() or delta.keys() - {CONTENT} or choice.finish_reason:
                self._last_choice = choice

    async def release_events(self) -> None:
        """Raise MisparsedContinuationError if the parser has changed more than leading whitespace."""
        if self._payloads is None or self._last_choice is None:
            return
        if self._token_ids and (self._content.strip() or "tool_calls" in self._last_choice.get_output()):
            await self._check_opening(await self._fetch_generated_text())
        payloads, self._payloads = self._payloads, None
        for payload in payloads:
            self._forward_payload(payload)

    async def _fetch_generated_text(self) -> str:
        """Some tokenizers drop the space before the first token, so another precedes it."""
        token_ids = await fetch_token_ids(self._client, "a") + self._token_ids
        return (await self._client.fetch_token_text(token_ids)).lstrip().removeprefix("a")

    async def _check_opening(self, generated_text: str) -> None:
        visible_text = generated_text.lstrip()
        if self._content.strip():
            self._opening.confirm_text(generated_text, self._content)
            return
        # The probes at the agent's start tried only CALL_OPENERS.
        if visible_text[:1] not in CALL_OPENERS and not await probe_leading_text(
            self._client, self._traits, visible_text[0], TOOL_FIELDS
        ):
            raise MisparsedContinuationError("the continuation begins with a call that may be text")
        if self._traits.may_strip_whitespace:
            # A parser that keeps leading whitespace drops this, if at all, in an uncut answer too.
            self._opening.confirm_text(generated_text, self._content)
