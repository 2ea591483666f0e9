"""The OpenAI-compatible server that an agent starts or attaches to."""

from spotmesh.config.base import Section


class EngineConfig(Section, frozen=True):
    url: str = "http://127.0.0.1:8000"
    command: tuple[str, ...] = ()
    """Starts the server. If empty, the agent attaches to a server that something else starts."""
