"""The ways in which an answer ends without being whole. str(error) never contains a prompt or an answer."""

import msgspec

from spotmesh.agent.engine import Generation
from spotmesh.protocol.frames import CutCause
from spotmesh.protocol.openai import ApiError

MAX_REPLY_BYTES = 128 << 20
"""Of a whole reply, of one event, and of a stream's events that wait. Copying more would stall a process."""


class EngineError(Exception):
    """The engine took the request and failed. Another replica may succeed."""

    def __init__(self, summary: str, engine_message: str = "") -> None:
        super().__init__(summary)
        self.engine_message = engine_message
        """The engine's own explanation. It may quote the request, so it goes to the client and to no log."""


class EngineUnavailableError(EngineError):
    """The engine did not take the request, which is therefore not to blame."""


class EngineDeniedError(EngineUnavailableError):
    """The engine refused the agent's credentials, perhaps only for this path."""


class EngineUnreachableError(EngineUnavailableError):
    """The agent cannot connect to the engine, which has probably died."""


class NotResumableError(Exception):
    """The engine cannot continue the prefix without repeating or losing output."""


class ContinuationRejectedError(NotResumableError):
    """The engine rejected the request that the agent wrote."""


class InvalidCallError(NotResumableError):
    """The answer has ended with a call that the client's API cannot express."""


class RequestRejectedError(Exception):
    """The request is at fault. body is JSON in OpenAI's error shape."""

    def __init__(self, status: int, error: dict[str, object] | str) -> None:
        super().__init__(f"the request was rejected with status {status}")
        if isinstance(error, str):
            error = {"message": error, "type": "invalid_request_error", "param": None, "code": None}
        self.status = status
        self.engine_message = str(error.get("message"))
        self.body = msgspec.json.encode({"error": error})


def create_parameter_error(name: str, problem: str, code: str) -> RequestRejectedError:
    error = {"message": f"{name} {problem}.", "type": "invalid_request_error", "code": code, "param": name}
    return RequestRejectedError(400, {**error})


class ReplyTooLargeError(Exception):
    """The reply exceeds MAX_REPLY_BYTES, as it would on any other replica."""


def end_with_error(generation: Generation, error: Exception) -> None:
    """Pass on only the engine's own words. The agent's may name an internal address."""
    if isinstance(error, RequestRejectedError):
        body = error.body
        if generation.request.endpoint == "messages":
            body = ApiError(error.status, "engine_rejected", error.engine_message).encode("messages")
        generation.respond(error.status, body)
    elif isinstance(error, InvalidCallError):
        generation.respond(
            502, ApiError(502, "engine_rejected", str(error)).encode(generation.request.endpoint)
        )
    elif isinstance(error, NotResumableError):
        generation.cut("not_resumable")
    elif isinstance(error, EngineError):
        cause: CutCause = "unavailable" if isinstance(error, EngineUnavailableError) else "engine_failure"
        generation.cut(cause, error.engine_message)
    else:
        api_error = _convert_agent_error(error)
        generation.respond(api_error.status, api_error.encode(generation.request.endpoint))


def _convert_agent_error(error: Exception) -> ApiError:
    """The engine did not fail, and every agent would raise the same exception, so this is not a cut."""
    if isinstance(error, ReplyTooLargeError):
        message = f"The reply exceeds {MAX_REPLY_BYTES >> 20} MiB. Request fewer choices, tokens or logprobs."
        return ApiError(400, "reply_too_large", message)
    return ApiError(500, "agent_error", f"The agent raised {type(error).__name__} on this request.")
