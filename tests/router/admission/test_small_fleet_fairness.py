"""Several workers share a few replicas, in simulated time and with load reports that arrive late."""

import random
from collections import Counter, defaultdict

import pytest

from spotmesh.protocol.bounds import derive_replica_bounds
from spotmesh.protocol.load import ClientShares, Tenant, compute_tenant_id
from spotmesh.protocol.openai import ApiError, CompletionRequest
from spotmesh.router.admission.decision import Admission
from spotmesh.router.balancing.balancer import Balancer
from spotmesh.router.balancing.overflow import OverflowLinks
from spotmesh.router.directory import ReplicaEntry
from spotmesh.router.replicas.load import ReplicaLoad
from spotmesh.router.scheduling.send_queue import SendQueue
from tests.support.data_plane import create_config

STEP_S = 0.01
STEPS_PER_TICK = 10
STEPS_PER_REPORT = 7
STEP_COUNT = 6000
MEAN_STREAM_STEPS = 150
ATTEMPTS_PER_REQUEST = 4
WORKER_COUNT = 6
RATED_STREAMS = 10
HEAVY_TENANT = Tenant(0, "heavy")
LIGHT_TENANTS = [Tenant(0, f"light-{index}") for index in range(50)]
REQUEST = CompletionRequest("completions", b"{}", "", 1, 1, True)


class SimulatedLink:
    is_ready = True
    round_trip_s = 0.0
    entry = ReplicaEntry("slot", "region", "")

    def __init__(self, bounds):
        self.load = ReplicaLoad(bounds, 0.0)


class SimulatedWorker(Admission):
    def __init__(self, config, replica_count):
        bounds = derive_replica_bounds(config)
        balancer = Balancer(config, bounds)
        super().__init__(config, bounds, balancer, OverflowLinks(balancer.residency), SendQueue(1.0))
        self.links = [SimulatedLink(bounds) for _ in range(replica_count)]
        balancer.set_links(self.links)
        # The simulation itself uses a whole core.
        self.capacity.update = lambda *_, **__: None


class SimulatedFleet:
    def __init__(self, directory, replica_count):
        config = create_config(directory, replica={"rated_streams": RATED_STREAMS})
        self.workers = [SimulatedWorker(config, replica_count) for _ in range(WORKER_COUNT)]
        self.attempt_counts, self.refusal_counts = Counter(), Counter()
        self.stream_counts = [0] * replica_count
        self._tenant_counts = [Counter() for _ in range(replica_count)]
        self._replica_indexes = {}
        self._endings = defaultdict(list)
        self._step = 0
        for worker in self.workers:
            for index, link in enumerate(worker.links):
                self._replica_indexes[link] = index

    def run_step(self):
        self._step += 1
        for worker, tenant, index in self._endings.pop(self._step, []):
            worker.shedder.remove_stream(tenant)
            self.stream_counts[index] -= 1
            self._tenant_counts[index][worker, tenant] -= 1
        for phase, worker in enumerate(self.workers):
            for index, link in enumerate(worker.links):
                if (self._step + phase + index) % STEPS_PER_REPORT == 0:
                    link.load.stream_count = link.load.cost = self.stream_counts[index]
                    link.load.client_shares = self._report_shares(worker, index)
            if (self._step + 3 * phase) % STEPS_PER_TICK == 0:
                worker.run_tick(worker.shedder.open_count, loop_lag_s=0.0)

    def _report_shares(self, receiver, index):
        shares, self._tenant_counts[index] = ClientShares(), +self._tenant_counts[index]
        for (worker, tenant), count in self._tenant_counts[index].items():
            if worker is not receiver:
                shares.streams.add_amount(tenant.api_key_id, compute_tenant_id(*tenant), count)
        return shares

    def send_request(self, tenant):
        """Retry at once, each time at a random worker."""
        for worker in random.choices(self.workers, k=ATTEMPTS_PER_REQUEST):
            link = worker.choose_link(REQUEST, tenant, None)
            self.attempt_counts[tenant] += 1
            if isinstance(link, ApiError):
                self.refusal_counts[tenant] += 1
                continue
            index = self._replica_indexes[link]
            worker.shedder.add_stream(tenant)
            link.load.stream_count = link.load.cost = link.load.stream_count + 1
            self.stream_counts[index] += 1
            self._tenant_counts[index][worker, tenant] += 1
            end_step = self._step + random.randrange(1, 2 * MEAN_STREAM_STEPS)
            self._endings[end_step].append((worker, tenant, index))
            return

    def compute_refused_share(self, tenants):
        attempt_count = sum(self.attempt_counts[tenant] for tenant in tenants)
        return sum(self.refusal_counts[tenant] for tenant in tenants) / attempt_count

    def run_traffic(self, heavy_per_s, light_per_s):
        """Return the mean share of the rated streams in use."""
        self.attempt_counts.clear()
        self.refusal_counts.clear()
        stream_step_count = 0
        for _ in range(STEP_COUNT):
            self.run_step()
            elapsed_s = 0.0
            while (elapsed_s := elapsed_s + random.expovariate(heavy_per_s + light_per_s)) < STEP_S:
                is_heavy = random.uniform(0, heavy_per_s + light_per_s) < heavy_per_s
                self.send_request(HEAVY_TENANT if is_heavy else random.choice(LIGHT_TENANTS))
            stream_step_count += sum(self.stream_counts)
        return stream_step_count / STEP_COUNT / (RATED_STREAMS * len(self.stream_counts))


@pytest.fixture(autouse=True)
def seed_random():
    """The balancer samples with the global generator."""
    state = random.getstate()
    random.seed(1)
    yield
    random.setstate(state)


@pytest.mark.parametrize(("replica_count", "min_utilization"), [(3, 0.85), (10, 0.93)])
async def test_light_tenants_find_free_streams_beside_a_heavy_tenant(
    tmp_path, replica_count, min_utilization
):
    """The heavy tenant offers 180 streams, and the light ones 14 together."""
    fleet = SimulatedFleet(tmp_path, replica_count)
    utilization = fleet.run_traffic(heavy_per_s=120, light_per_s=9)
    assert fleet.compute_refused_share(LIGHT_TENANTS) < fleet.compute_refused_share([HEAVY_TENANT]) / 3
    assert utilization > min_utilization


async def test_sole_tenant_gets_every_stream(tmp_path):
    assert SimulatedFleet(tmp_path, 3).run_traffic(heavy_per_s=120, light_per_s=0) > 1


async def test_reservation_ends_after_the_light_tenants_leave(tmp_path):
    fleet = SimulatedFleet(tmp_path, 3)
    fleet.run_traffic(heavy_per_s=120, light_per_s=9)
    fleet.run_traffic(heavy_per_s=120, light_per_s=0)
    assert fleet.run_traffic(heavy_per_s=120, light_per_s=0) > 1
