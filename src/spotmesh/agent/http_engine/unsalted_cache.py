"""Isolates cache groups on llama.cpp, which ignores cache_salt and cannot empty its cache. No I/O."""

import logging

from spotmesh.agent.answer.deltas import JsonObject

logger = logging.getLogger(__name__)


class UnsaltedCache:
    """A request may read the cache only while every prompt in it has that request's salt.

    The decision never depends on the text of a prompt, so a miss reveals as little as a hit.
    """

    def __init__(self) -> None:
        self._salt: object = None
        self._is_mixed = True
        """Until reset(), the server may hold the prompts that an earlier agent sent."""

    def reset(self) -> None:
        """Call when the server is known to have served no client."""
        self._salt, self._is_mixed = None, False

    def restrict_reuse(self, fields: JsonObject) -> JsonObject:
        """Return the fields to send. Call directly before each request."""
        if (salt := fields.get("cache_salt")) is None:
            return fields
        if not self._is_mixed and self._salt not in (None, salt):
            self._is_mixed = True
            logger.warning(
                "disabling the prompt cache until the server restarts: it ignores cache_salt, and has "
                "received prompts of two cache groups"
            )
        self._salt = salt
        return fields | {"cache_prompt": False} if self._is_mixed else fields
