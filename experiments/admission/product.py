"""The product's own admission, unchanged. Only the record of the routers' counters is added."""

from functools import partial

from experiments.admission.roles import serve_patched_replica, serve_patched_router


def patch_nothing():
    pass


serve_router_role = partial(serve_patched_router, patch_nothing)
serve_replica_role = partial(serve_patched_replica, patch_nothing)
