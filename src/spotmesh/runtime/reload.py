"""What a process reads again on SIGHUP."""

import logging
from collections.abc import Callable
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

from spotmesh.config.base import ConfigError

Owner = TypeVar("Owner")

_reloaders: WeakKeyDictionary[Any, list[Callable[[Any], object]]] = WeakKeyDictionary()

logger = logging.getLogger(__name__)


def register_reloader(owner: Owner, reload: Callable[[Owner], object]) -> None:
    """Call reload(owner) on each SIGHUP while owner exists. It raises only if it has changed nothing."""
    _reloaders.setdefault(owner, []).append(reload)


def reload_certificates() -> None:
    errors = set()
    for owner, reload in [(owner, each) for owner, reloads in _reloaders.items() for each in reloads]:
        try:
            reload(owner)
        except (ConfigError, OSError, ValueError) as error:
            errors.add(str(error))
    for message in sorted(errors):
        logger.error("SIGHUP: keeping the earlier certificate: %s", message)
    if not errors:
        logger.info("SIGHUP: reloaded all certificates")
