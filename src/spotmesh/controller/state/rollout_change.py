"""What `spotmesh rollout` changes in the operator settings. No I/O."""

from collections.abc import Collection

from msgspec.structs import replace

from spotmesh.protocol.canary import Canary
from spotmesh.protocol.status import OperatorSettings

MAX_WITHDRAWN_REVISIONS = 8


def apply_rollout(
    settings: OperatorSettings, stable_revision: str, revision: str, traffic_share: float | None
) -> OperatorSettings:
    """A rollout of any other revision withdraws the canary, so that its replicas get no further request."""
    withdrawn = [*settings.withdrawn_revisions, *([settings.canary.revision] if settings.canary else [])]
    return replace(
        settings,
        # A canary pins the stable revision, so that no change of the configuration makes the two equal.
        revision=revision if traffic_share is None else stable_revision,
        canary=None if traffic_share is None else Canary(revision, traffic_share),
        withdrawn_revisions=tuple(item for item in withdrawn if item != revision)[-MAX_WITHDRAWN_REVISIONS:],
    )


def find_canary_error(
    settings: OperatorSettings, stable_revision: str, revision: str, recorded_revisions: Collection[str]
) -> str | None:
    """Routers would withhold most traffic from the replicas of such a revision, which the demand needs."""
    if revision == stable_revision:
        return f"revision {revision} is the stable revision, so it cannot be a canary"
    is_canary = settings.canary is not None and settings.canary.revision == revision
    if revision in recorded_revisions and not is_canary and revision not in settings.withdrawn_revisions:
        return (
            f"replicas of revision {revision} are still being replaced; "
            f"wait with `spotmesh rollout {stable_revision} --wait`"
        )
    return None
