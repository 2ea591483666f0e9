"""CPU time per frame on a delayed link: no emulation, the emulating loop, and a TCP proxy.

    python experiments/network_emulation_cost.py

One process holds both ends of LINK_COUNT connections and echoes a 200-byte frame on each, every 33 ms.
"""

import asyncio
import contextlib
import time

from spotmesh.sim.cluster.ports import LOOPBACK_HOST, PortReservation
from spotmesh.sim.network.loop import EmulatedLoop
from spotmesh.sim.network.proxy import serve_proxies
from spotmesh.sim.network.topology import Endpoint, Listener, Route, Topology

LINK_COUNT = 300
ROUND_COUNT = 150
FRAME = bytes(200)
CLIENT, SERVER = Endpoint("router", "client", "us"), Endpoint("ledger", "server", "eu")


class EchoProtocol(asyncio.Protocol):
    def connection_made(self, transport):
        self.data_received = transport.write


async def measure_cpu_per_frame(port, is_proxied):
    loop = asyncio.get_running_loop()
    route = Route(
        listen_address=f"{LOOPBACK_HOST}:{port + 1}",
        target_address=f"{LOOPBACK_HOST}:{port}",
        destination=SERVER,
        source=CLIENT,
    )
    proxy = asyncio.create_task(serve_proxies([route], None))
    server = await loop.create_server(EchoProtocol, LOOPBACK_HOST, port, backlog=LINK_COUNT)
    await asyncio.sleep(0.1)
    connections = await asyncio.gather(
        *(
            loop.create_connection(asyncio.Protocol, LOOPBACK_HOST, port + is_proxied)
            for _ in range(LINK_COUNT)
        )
    )
    await asyncio.sleep(1.5)
    start_cpu_s = time.process_time()
    for _ in range(ROUND_COUNT):
        for transport, _ in connections:
            transport.write(FRAME)
        await asyncio.sleep(0.033)
    await asyncio.sleep(0.2)
    cpu_s = time.process_time() - start_cpu_s
    for transport, _ in connections:
        transport.close()
    await asyncio.sleep(0.2)
    server.close()
    proxy.cancel()
    return cpu_s / (2 * LINK_COUNT * ROUND_COUNT)


def run_case(port, has_delay, is_proxied):
    topology = Topology(
        listeners=[Listener(SERVER, LOOPBACK_HOST, port, 1)],
        geographies={"us": "america", "eu": "europe"},
        round_trips_s={"america": {"europe": 0.08}} if has_delay else {},
        has_partitions=False,
    )
    with asyncio.Runner(loop_factory=lambda: EmulatedLoop(topology, CLIENT)) as runner:
        return runner.run(measure_cpu_per_frame(port, is_proxied))


if __name__ == "__main__":
    with contextlib.closing(PortReservation()) as reservation:
        for _ in range(3):
            for name, *case in (("plain", False, False), ("loop", True, False), ("proxy", True, True)):
                print(f"{name:6} {run_case(reservation.allocate_ports(2), *case) * 1e6:.1f} us per frame")
