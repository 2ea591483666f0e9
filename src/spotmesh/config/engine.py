"""The OpenAI-compatible server that an agent starts or attaches to."""

from typing import Annotated, Literal, get_args
from urllib.parse import urlsplit

import msgspec

from spotmesh.config.base import Section, is_loopback

PORT_PLACEHOLDER = "{port}"
"""In url and command: a free port, for hosts that run several replicas."""

WithheldOutput = Literal["tool_calls", "structured_output"]
WITHHELD_OUTPUTS: tuple[WithheldOutput, ...] = get_args(WithheldOutput)


class EngineConfig(Section, frozen=True):
    url: str = "http://127.0.0.1:8000"
    """The server's root, without /v1."""
    command: tuple[str, ...] = ()
    """Starts the server; `{revision}` is replaced. If empty, the agent attaches to a running server."""
    health_path: Annotated[str, msgspec.Meta(pattern=r"^/\S*\Z")] = "/v1/models"
    """Polled for liveness. It must stay cheap under load, which SGLang's /health does not."""
    api_key_file: str | None = None
    """The bearer token that the server requires, if any."""
    withhold: tuple[WithheldOutput, ...] = WITHHELD_OUTPUTS
    """Output that the server cannot continue is sent when the answer is whole, so that a cut can generate it
    again. Remove a kind if clients must show it as it arrives: a cut inside it then ends the stream with an
    error (journal/decisions/resumable-answers.md)."""
    allowed_fields: tuple[str, ...] = ()
    """Request fields that reach the server although the agent would remove or refuse them. Name a sampling
    field of a later version, or a control that all clients may set (journal/decisions/cache-isolation.md)."""

    def __post_init__(self) -> None:
        if PORT_PLACEHOLDER in self.url and not any(PORT_PLACEHOLDER in word for word in self.command):
            raise ValueError(f"url contains {PORT_PLACEHOLDER}, so command must too")
        parts = urlsplit(self.url.replace(PORT_PLACEHOLDER, "1"))
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.port == 0:
            raise ValueError(f"url {self.url!r} is not of the form http://HOST:PORT")
        if parts.scheme == "http" and not is_loopback(f"{parts.hostname}:0"):
            raise ValueError(f"url {self.url!r} is outside loopback, which requires https")
        if parts.path.rstrip("/").endswith("/v1"):
            raise ValueError(f"url {self.url!r} must not end in /v1")
