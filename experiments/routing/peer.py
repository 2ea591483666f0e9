"""Plays a scenario in real time through sglang-router in cache-aware mode, in one geography.

python -m experiments.routing.peer SCENARIO --python PYTHON_WITH_SGLANG_ROUTER --routers 1 [-- ROUTER OPTIONS]

The replicas are HTTP servers around the sleeping engine's queue and cache that send only the first and the
last token. They score each request themselves, so the peer is not charged for its own or the host's delays.
The peer knows no notices, so a replica is removed from it 9 s before its death, and its streams finish.
"""

import asyncio
import contextlib
import itertools
import json
import random
import subprocess
import time
from collections import Counter

import aiohttp
import msgspec
import uvloop
from aiohttp import web

from experiments.routing.simulate import create_parser, iterate_requests, list_regions, load_options
from spotmesh.sim.prefill_queue import PrefixCache
from spotmesh.sim.tokens import count_prompt_tokens
from tests.support.etcd import reserve_address

REMOVAL_MARGIN_S = 9
EVENT = b'data: {"choices":[{"index":0,"delta":{"content":"x"}}]}\n\n'


class Replica:
    def __init__(self, scenario, totals):
        self.address = reserve_address()
        self._scenario, self._totals = scenario, totals
        self._cache = PrefixCache(scenario.replica.cache_tokens)
        self._prefill_ends_at = 0.0

    async def handle_request(self, request):
        if request.method == "GET":
            return web.json_response({"model_path": "model", "served_model_name": "model"})
        body, spec, now = msgspec.json.decode(await request.read()), self._scenario.replica, time.monotonic()
        prompt = "".join(message["content"] for message in body["messages"]).encode()
        token_count, cached_count = count_prompt_tokens(len(prompt)), self._cache.add_prompt(prompt)[0]
        ends_at = max(now, self._prefill_ends_at) + (token_count - cached_count) / spec.prefill_tokens_per_s
        ttft_s = ends_at - now + spec.first_token_s
        self._prefill_ends_at = ends_at
        is_late = ttft_s > self._scenario.service.ttft_target_s
        self._totals.update(served=1, late=is_late, prompt_tokens=token_count, cached_tokens=cached_count)
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            await asyncio.sleep(ttft_s)
            await response.write(EVENT)
            await asyncio.sleep(body["max_completion_tokens"] / spec.tokens_per_s)
            await response.write_eof(b"data: [DONE]\n\n")
        return response


async def start_replica(scenario, totals):
    replica = Replica(scenario, totals)
    runner = web.ServerRunner(web.Server(replica.handle_request, access_log=None))
    await runner.setup()
    host, port = replica.address.split(":")
    await web.TCPSite(runner, host, int(port), backlog=1024).start()
    return f"http://{replica.address}"


async def start_router(stack, options, session, worker_urls):
    (host, port), (_, metrics_port) = reserve_address().split(":"), reserve_address().split(":")
    command = [options.python, "-m", "sglang_router.launch_router", "--policy", "cache_aware"]
    command += ["--host", host, "--port", port, "--prometheus-host", host, "--prometheus-port", metrics_port]
    command += ["--log-level", "error", *options.router_options, "--worker-urls", *worker_urls]
    stack.callback(stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL)).kill)
    url = f"http://{host}:{port}"
    async with asyncio.timeout(120):
        while True:
            await asyncio.sleep(1)
            with contextlib.suppress(aiohttp.ClientError):
                if len(await list_workers(session, url)) == len(worker_urls):
                    return url


async def list_workers(session, router_url):
    async with session.get(f"{router_url}/workers") as response:
        return (await response.json())["workers"]


async def play_reclaim(event, session, router_urls, worker_urls):
    await asyncio.sleep(event.at_s + event.notice_s - REMOVAL_MARGIN_S)
    targets = random.sample(worker_urls, round(event.fraction * len(worker_urls)))
    for url in router_urls:
        for worker in await list_workers(session, url):
            if worker["url"] in targets:
                (await session.delete(f"{url}/workers/{worker['id']}")).raise_for_status()


async def send_request(session, url, request, totals):
    roles = itertools.chain(["system"], itertools.cycle(["user", "assistant"]))
    messages = [{"role": next(roles), "content": segment.decode()} for segment in request.segments]
    body = {
        "model": "model",
        "messages": messages,
        "max_completion_tokens": request.max_tokens,
        "stream": True,
    }
    try:
        async with session.post(f"{url}/v1/chat/completions", json=body, raise_for_status=True) as response:
            await response.read()
    except aiohttp.ClientError:
        totals["failed"] += 1


def summarize_totals(totals):
    return {
        "requests": totals["served"],
        "bad_per_million": round(1e6 * totals["late"] / max(1, totals["served"])),
        "cached_token_share": round(totals["cached_tokens"] / max(1, totals["prompt_tokens"]), 3),
        "failed": totals["failed"],
    }


async def run_peer(scenario, options):
    random.seed(scenario.seed)
    totals, before_wave, tasks = Counter(), None, set()
    worker_urls = [await start_replica(scenario, totals) for _ in range(options.replicas)]
    connector, timeout = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout()
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
        with contextlib.ExitStack() as stack:
            urls = [await start_router(stack, options, session, worker_urls) for _ in range(options.routers)]
            (event,), started_at = scenario.events, time.monotonic()
            reclaim = asyncio.create_task(play_reclaim(event, session, urls, worker_urls))
            for arrival, request in iterate_requests(scenario, list_regions(scenario)):
                await asyncio.sleep(started_at + arrival.due_s - time.monotonic())
                task = asyncio.create_task(send_request(session, random.choice(urls), request, totals))
                tasks.add(task)
                task.add_done_callback(tasks.discard)
                if before_wave is None and arrival.due_s >= event.at_s:
                    before_wave = summarize_totals(totals)
                if totals["late"] + totals["failed"] > options.max_refusals:
                    break
            if reclaim.done():
                reclaim.result()
            lag_s = time.monotonic() - started_at - arrival.due_s
            result = {"played_s": round(arrival.due_s), "lag_s": round(lag_s, 2), "before_wave": before_wave}
            print(json.dumps(result | summarize_totals(totals)), flush=True)
            for task in (*tasks, reclaim):
                task.cancel()


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--python", required=True)
    parser.add_argument("--routers", type=int, default=1)
    parser.add_argument("router_options", nargs="*")
    parser.set_defaults(one_geography=True)
    options = parser.parse_intermixed_args()
    uvloop.run(run_peer(load_options(options), options))


if __name__ == "__main__":
    main()
