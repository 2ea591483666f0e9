"""The legal transitions of a slot record. None stands for a record that does not exist.

    launching -> loading <-> ready -> draining -> terminating

A record is created as `launching` before the launch call, or in a later state when a machine is adopted.
It is closed only when the market refuses the launch, the call was never sent, or the machine is confirmed
gone. `terminating` is irreversible, because a paused former leader may act on it at any later time.
"""

from collections.abc import Mapping

from spotmesh.protocol.slots import SlotRecord, SlotState

LEGAL_TRANSITIONS: Mapping[SlotState | None, frozenset[SlotState | None]] = {
    None: frozenset({"launching", "loading", "ready", "draining", "terminating"}),
    "launching": frozenset({"loading", None}),
    "loading": frozenset({"loading", "ready", "draining", "terminating", None}),
    "ready": frozenset({"loading", "ready", "draining", "terminating", None}),
    "draining": frozenset({"terminating", None}),
    "terminating": frozenset({None}),
}

ACTIVE_STATES: frozenset[SlotState] = frozenset({"launching", "loading", "ready"})
"""The states in which a slot serves or is expected to."""


class IllegalTransitionError(Exception):
    """A broken invariant. The controller stops instead of storing the record."""


def validate_transition(previous: SlotRecord | None, current: SlotRecord | None) -> None:
    previous_state = previous.state if previous else None
    current_state = current.state if current else None
    if current_state not in LEGAL_TRANSITIONS[previous_state]:
        raise IllegalTransitionError(f"{previous} cannot become {current}")
    if current is None:
        return
    if (current.machine_id is None) != (current.state == "launching"):
        raise IllegalTransitionError(f"machine_id must be set in every state but `launching`: {current}")
    if previous is not None and (
        (previous.offering, previous.revision) != (current.offering, current.revision)
        or previous.machine_id not in (None, current.machine_id)
    ):
        raise IllegalTransitionError(
            f"offering, revision and machine_id are immutable: {previous}, {current}"
        )
