"""Shortens a whole resumable response before the shipped transport parses it. No I/O."""

from spotmesh.protocol.envelope import BLOCK_END, CHECKPOINT_PREFIX
from spotmesh.sim.traffic.judge import merge_token_events

_IGNORED_STARTS = (CHECKPOINT_PREFIX, b":")
"""The first two bytes of a checkpoint, and of a heartbeat."""


def merge_records(body: bytes) -> bytes:
    """Return a body whose events, as the transport passes them on, have the same judgement.

    body must end with the end comment or a receipt, which release all events. Only a reconnect reads the
    checkpoints.
    """
    blocks = [block for block in body.split(BLOCK_END) if block[:2] not in _IGNORED_STARTS]
    return BLOCK_END.join(merge_token_events(blocks))
