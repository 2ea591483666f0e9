import asyncio
import contextlib
import os
import socket
import time
from functools import partial

from spotmesh.router.scheduling.client_poller import ClientPoller
from tests.support.data_plane import wait_until


async def test_links_are_read_before_the_requests_that_arrived_in_the_same_stall():
    poller, loop, log = ClientPoller(), asyncio.get_running_loop(), []
    with contextlib.ExitStack() as stack:
        for name, source in ("request", poller), ("request", poller), ("link", loop):
            reader, writer = map(stack.enter_context, socket.socketpair())
            source.add_reader(reader.fileno(), partial(lambda each: log.append(each.recv(16)), reader))
            stack.callback(source.remove_reader, reader.fileno())
            writer.send(name.encode())
        await wait_until(lambda: len(log) == 3)
    assert log == [b"link", b"request", b"request"]


async def test_new_request_does_not_wait_for_the_handling_of_earlier_reconnects(monkeypatch):
    def spend_cpu(name, cpu_s):
        cpu_times_s.append(cpu_times_s[-1] + cpu_s)
        ended_at[name] = cpu_times_s[-1]

    def read_socket(descriptor, name):
        poller.remove_reader(descriptor)
        os.close(descriptor)
        spend_cpu("read", 100e-6)
        if name == "request":
            spend_cpu(name, 0.0)
        else:
            poller.call_after_backlog(partial(spend_cpu, name, 300e-6))

    poller, cpu_times_s, ended_at = ClientPoller(), [0.0], {}
    monkeypatch.setattr(time, "thread_time", lambda: cpu_times_s[-1])
    for name in [*range(300), "request"]:
        poller.add_reader(descriptor := os.eventfd(1), partial(read_socket, descriptor, name))
    await wait_until(lambda: 299 in ended_at)
    assert sorted(range(300), key=ended_at.get) == list(range(300))
    assert ended_at["request"] < 0.5 * ended_at[299]


async def test_expedited_socket_skips_the_backlog_once(monkeypatch):
    monkeypatch.setattr("spotmesh.router.scheduling.client_poller.TIME_SLICE_S", -1.0)
    poller, log, descriptors = ClientPoller(), [], [os.eventfd(1) for _ in range(20)]

    def read_socket(index):
        os.eventfd_read(descriptors[index])
        if index not in log and index == 19:
            os.eventfd_write(descriptors[index], 1)
        log.append(index)

    for index, descriptor in enumerate(descriptors):
        poller.add_reader(descriptor, partial(read_socket, index))
    poller.expedite_next_read(descriptors[19])
    await wait_until(lambda: len(log) == 21)
    for descriptor in descriptors:
        poller.remove_reader(descriptor)
        os.close(descriptor)
    assert log == [0, 19, *range(1, 20)]
