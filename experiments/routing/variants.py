"""Each variant removes or replaces one idea of the product."""

from unittest.mock import patch

_NO_WARMING = patch("spotmesh.router.balancing.cache_warming._send_warming", lambda *_: None)
_NO_EARLY_HANDOVER = patch(
    "spotmesh.router.balancing.cache_warming.CacheWarmer.list_early_handovers", lambda *_: ()
)
_NO_INDEX = patch("spotmesh.agent.cache.prefix_index.PrefixIndex.record_usage", lambda *_: None)

VARIANTS = {
    "product": [],
    "least_loaded": [
        patch("spotmesh.router.balancing.affinity.ConversationKeys.choose_key", lambda *_: 0),
        _NO_INDEX,
    ],
    "no_warming": [_NO_WARMING],
    "no_idle_warming": [patch("spotmesh.router.balancing.cache_warming.MAX_RETAINED_BYTES", 0)],
    "no_early_handover": [_NO_EARLY_HANDOVER],
    "no_prefix_index": [_NO_INDEX],
    # A small fleet then has the cells of a large one.
    "small_cells": [
        patch.multiple("spotmesh.router.balancing.cells", MIN_CELL_REPLICAS=13, MIN_SHARED_REPLICAS=2)
    ],
    "medium_cells": [
        patch.multiple("spotmesh.router.balancing.cells", MIN_CELL_REPLICAS=38, MIN_SHARED_REPLICAS=5)
    ],
}
