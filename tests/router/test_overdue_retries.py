"""While capacity is short, a capped tenant's share goes to requests that can still meet the TTFT target."""

import time
import uuid

import pytest

from spotmesh.protocol.ledger import make_request_key
from spotmesh.protocol.openai import CompletionRequest
from spotmesh.router import errors
from spotmesh.router.dispatcher import Dispatcher
from tests.support.data_plane import create_config

HEAVY_TENANT, LIGHT_TENANT = 0, 1


def create_key(age_s):
    time_ms = int((time.time() - age_s) * 1000)
    return make_request_key(b"key", str(uuid.UUID(int=time_ms << 80 | 7 << 76 | 2 << 62)).encode())


@pytest.mark.parametrize(
    ("pressure", "tenant", "age_s", "is_shed"),
    [
        (0.5, HEAVY_TENANT, 5, True),
        (0.5, HEAVY_TENANT, -5, False),
        (0.5, HEAVY_TENANT, None, False),
        (0.5, LIGHT_TENANT, 5, False),
        (0.0, HEAVY_TENANT, 5, False),
    ],
)
async def test_only_an_old_request_of_a_tenant_near_its_cap_is_shed(
    tmp_path, pressure, tenant, age_s, is_shed
):
    """With 400 open streams and a pressure of 0.5, the cap is 20."""
    dispatcher = Dispatcher(create_config(tmp_path), ledger=None)
    for holder in [HEAVY_TENANT] * 15 + list(range(1, 386)):
        dispatcher.shedder.add_stream(holder)
    dispatcher.shedder.pressure = pressure
    key = make_request_key(b"key", b"not-a-uuid") if age_s is None else create_key(age_s)
    request = CompletionRequest("completions", b"{}", "", 1, 1, True, False, True)
    assert (dispatcher.choose_link(request, tenant, key) is errors.OVER_FAIR_SHARE) == is_shed
