"""The open streams whose API keys have a residency limit."""

from collections import Counter

from spotmesh.protocol.frames import Cut
from spotmesh.router.dispatch.dispatcher import Dispatcher
from spotmesh.router.replicas.link import ReplicaLink


def count_resident_streams(dispatcher: Dispatcher) -> dict[str, int]:
    """Return the standard streams by their comma-separated geographies."""
    if not (limits := dispatcher.residency.geographies_by_key_id):
        return {}
    requests = [stream.request for stream in dispatcher.streams]
    counts = Counter([limits.get(request.api_key_id) for request in requests if not request.is_flex])
    return {",".join(geographies): count for geographies, count in counts.items() if geographies}


def relocate_streams(dispatcher: Dispatcher) -> None:
    """End the streams for which this router is outside, and move those whose replica is.

    Call after a change of a key's limit or of a region's geography.
    """
    residency = dispatcher.residency
    for stream in list(dispatcher.streams):
        api_key_id, link = stream.request.api_key_id, stream.link
        if api_key_id not in residency.geographies_by_key_id:
            continue
        with stream.isolate_errors():
            if error := residency.find_router_error(api_key_id):
                stream.fail_locally(error)
            elif isinstance(link, ReplicaLink) and not residency.permits_link(api_key_id, link):
                link.cancel_stream(stream)
                dispatcher.handle_cut(stream, link, Cut(stream.stream_id, "handover"))
