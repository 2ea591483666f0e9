"""Each variant removes or replaces one idea of the product."""

from unittest.mock import patch

from spotmesh.router.cells import Cell

_compute_weights = Cell._compute_weights
_BALANCER = "spotmesh.router.balancer"
_NO_WARMING = patch("experiments.routing.fleet.Link.send", lambda *_: None)
_NO_EARLY_HANDOVER = patch("spotmesh.router.succession.Succession.list_early_handovers", lambda *_: ())
_NO_INDEX = patch("spotmesh.agent.prefix_index.PrefixIndex.record_usage", lambda *_: None)


def _compute_local_weights(cell, entries, demand):
    return _compute_weights(cell, entries, {})


VARIANTS = {
    "product": [],
    "least_loaded": [patch("spotmesh.router.affinity.ConversationKeys.choose_key", lambda *_: 0), _NO_INDEX],
    "no_warming": [_NO_WARMING],
    "no_idle_warming": [patch("spotmesh.router.succession.MAX_RETAINED_BYTES", 0)],
    "hashing_only": [_NO_WARMING, _NO_EARLY_HANDOVER],
    "no_second_choice": [patch(f"{_BALANCER}.HASHED_CHOICE_COUNT", 1)],
    "no_borrowing": [patch.object(Cell, "_compute_weights", _compute_local_weights)],
    "no_early_handover": [_NO_EARLY_HANDOVER],
    "no_vacancies": [patch("spotmesh.router.cells.MAX_SPANNED_REPLICAS", 0)],
    "no_prefix_index": [_NO_INDEX],
}
