"""Where routers write one record per request."""

from typing import Annotated

import msgspec

from spotmesh.config.base import Section


class UsageRecordsConfig(Section, frozen=True):
    output_directory: str
    buffer_directory: str = "/dev/shm"
    """Must be in memory, since a worker that touches a page of a stalled disk stalls with it."""
    buffer_bytes: Annotated[int, msgspec.Meta(ge=1 << 16, le=1 << 32)] = 15 << 20
    """Per worker. Four fit into the 64 MiB of a container's /dev/shm, beside the router's other use."""
