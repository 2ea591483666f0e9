"""The CPU time of one real agent at rated load, whose streams come from many fake workers.

    python -m benchmarks.scale.agent_links --links 32 128 256 --compare /path/to/another/checkout

The engine is the sleeping one. The traffic is `chat`, with new prompts of 1,500 tokens, or `agents`, with
resumable turns of conversations. A silence is a gap between frames after which a worker ejects the replica.
"""

import argparse
import asyncio
import gc
import itertools
import random
import time
from collections import Counter
from pathlib import Path

import msgspec
import uvloop

from benchmarks.router.measure import REPOSITORY_ROOT
from benchmarks.scale import common
from spotmesh.protocol.frames import AgentFrame, Finish, SetFlushInterval, Start
from spotmesh.protocol.load import Workload
from spotmesh.router.replicas.health import SILENCE_TIMEOUT_S
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.link import Link, open_link

REQUESTS_PER_S = 46
TOKEN_COUNT = 234
WARM_UP_S = 9
CHAT_PROMPT_BYTES = 6000
TURN_BYTES = 400
TURN_COUNT = 12
CONVERSATION_COUNT = 40
AGENT_KINDS = [{"tools": [{"type": "function", "function": {"name": "write"}}]}, {"reasoning_effort": "low"}]

ports = itertools.count(7900)


class FakeWorker(Link):
    decoder = msgspec.msgpack.Decoder(AgentFrame)
    accepts_replicas = True

    def __init__(self, counts):
        super().__init__()
        self._counts = counts
        self._received_at = time.monotonic()

    def data_received(self, data):
        self._counts["bytes"] += len(data)
        self._counts["silences"] += time.monotonic() - self._received_at > SILENCE_TIMEOUT_S
        self._received_at = time.monotonic()
        super().data_received(data)

    def handle_message(self, frame):
        counts = self._counts
        counts["frames"] += 1
        counts["outputs"] += len(frame.outputs)
        counts["statuses"] += frame.status is not None
        counts["answers"] += sum(isinstance(message, Finish) for message in frame.messages)


def create_starts(traffic, rng):
    conversations = [(0, [])] * CONVERSATION_COUNT
    for stream_id in itertools.count(1):
        key, fields, contents = 0, {}, [rng.randbytes(CHAT_PROMPT_BYTES // 2).hex()]
        if traffic == "agents":
            key, contents = conversations[index := stream_id % CONVERSATION_COUNT]
            if not key or rng.random() < 1 / TURN_COUNT:
                key, contents = rng.getrandbits(63), []
            contents, fields = [*contents, rng.randbytes(TURN_BYTES // 2).hex()], rng.choice(AGENT_KINDS)
            conversations[index] = key, contents
        messages = [{"role": "user", "content": content} for content in contents]
        body = {"model": "bench", "stream": True, "max_tokens": TOKEN_COUNT, "messages": messages, **fields}
        workload = Workload(
            sum(map(len, contents)) // 4,
            "conversation" if key else "balanced",
            max_delay_s=1.0,
            conversation_key=key,
            is_cached=len(contents) > 1,
            api_key_id=1,
            tenant_id=int(rng.paretovariate(0.2)) % 10_000,
        )
        yield Start(
            *(stream_id, f"r{stream_id}", "chat", msgspec.json.encode(body), workload, f"c{stream_id}", 0),
            accepts_fragments=True,
            handle=rng.randbytes(16) if key else b"",
        )


async def send_requests(links, options):
    due_at, rng = time.monotonic(), random.Random(1)
    for start in create_starts(options.traffic, rng):
        due_at += rng.expovariate(REQUESTS_PER_S * options.stream_scale)
        await asyncio.sleep(due_at - time.monotonic())
        rng.choice(links).send(start)


async def measure_case(options, source_tree, link_count, credentials):
    address = f"127.0.0.1:{next(ports)}"
    agent = common.start_process(
        common.INITIAL_CPUS,
        "agent",
        "benchmarks.scale.agent",
        address,
        options.traffic,
        source_tree=source_tree,
    )
    counts, links = Counter(), []
    while len(links) < link_count:
        try:
            await open_link(address, credentials, link := FakeWorker(counts))
        except ConnectionRefusedError:
            if agent.poll() is not None:
                raise RuntimeError(Path("agent.log").read_text()) from None
            await asyncio.sleep(0.1)
        else:
            link.send(SetFlushInterval(options.flush_interval_s, options.max_playout_s))
            links.append(link)
    (idle_cores,) = await common.measure_cores([agent.pid], 2)
    requests = asyncio.create_task(send_requests(links, options))
    await asyncio.sleep(WARM_UP_S)
    counts.clear()
    (cores,) = await common.measure_cores([agent.pid], options.duration_s)
    common.print_row(
        tree=source_tree.name,
        links=sum(link.is_open for link in links),
        idle_cores=idle_cores,
        cores=cores,
        request_ms=round(1000 * cores * options.duration_s / counts["answers"], 2),
        per_s={name: round(count / options.duration_s) for name, count in counts.items()},
    )
    requests.cancel()
    for link in links:
        link.close()
    agent.kill()
    agent.wait()


async def run_benchmark(options):
    gc.disable()
    config = common.write_service_config(
        2000,
        256,
        rated_streams=round(common.RATED_STREAMS * options.stream_scale),
        prefill_tokens_per_s=160_000 * options.stream_scale,
    )
    credentials = load_credentials(config.security)
    for link_count, _ in itertools.product(options.links, range(options.runs)):
        cases = [measure_case(options, tree, link_count, credentials) for tree in options.source_trees]
        for case in [asyncio.gather(*cases)] if options.side_by_side else cases:
            await case


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--links", type=int, nargs="+", default=[32, 128, 256])
    parser.add_argument("--traffic", choices=["chat", "agents"], default="chat")
    parser.add_argument("--flush-interval-s", type=float, default=0.1)
    parser.add_argument("--max-playout-s", type=float, default=0.17)
    parser.add_argument("--stream-scale", type=float, default=1.0)
    parser.add_argument("--duration-s", type=float, default=10)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--compare", type=Path, nargs="+", default=[], help="absolute paths of checkouts")
    parser.add_argument("--side-by-side", action="store_true", help="run all checkouts at the same time")
    options = parser.parse_args()
    options.source_trees = [*options.compare, REPOSITORY_ROOT]
    common.enter_namespaces(__spec__.name)
    uvloop.run(run_benchmark(options))


if __name__ == "__main__":
    main()
