"""The API keys, clients and operator's commands of a case that runs features together."""

import asyncio
import csv
import random
import subprocess
import time

import yaml

from tests.audit.attribution import count_overflow_requests
from tests.audit.load import Load
from tests.audit.record import CommandResult
from tests.audit.transport_client import Cut, send_through_transport
from tests.support.cluster import build_command, read_json_lines

PLAIN_KEY_NAME = "plain"
LIMITS_BY_KEY_NAME = {
    PLAIN_KEY_NAME: {},
    # Only a charge for reconnects would reach this limit.
    "transports": {"requests_per_minute": 150},
    "few-requests": {"requests_per_minute": 40},
    "few-tokens": {"tokens_per_minute": 20_000},
}
TRANSPORTS_PER_S = 3
LIMITED_REQUESTS_PER_S = 2.5
LARGE_PROMPT_SHARE = 0.1
LARGE_PROMPT_BYTES = (300_000, 500_000)
STALL_SHARE = 0.5
BURST_AT_S, BURST_DURATION_S, BURST_REQUESTS_PER_S = 14, 4, 35
CANARY_AT_S, APPLY_AT_S = 3, 24
CANARY_REVISION = "canary"


def derive_api_key(key_name):
    return f"sk-audit-0123456789abcdef-{key_name}"


def prepare_features(directory):
    """Write the keys file, and return the options of `spotmesh up`."""
    directory.mkdir(parents=True, exist_ok=True)
    keys_file = directory.resolve() / "api-keys"
    keys_file.touch(0o600)
    with keys_file.open("w") as file:
        for name, limits in LIMITS_BY_KEY_NAME.items():
            options = (f"{option}={value}" for option, value in limits.items())
            print(derive_api_key(name), f"name={name}", *options, file=file)
    settings = {
        "security.api_keys_file": keys_file,
        "usage_records": f"{{output_directory: {directory.resolve() / 'run/data/usage'}}}",
        "harness.ledger_shards": 2,
    }
    return [part for key, value in settings.items() for part in ("--set", f"{key}={value}")]


class FeatureLoad(Load):
    """The clients of one API key."""

    def __init__(self, manifest, seed, key_name, attempts):
        super().__init__(manifest | {"api_key": derive_api_key(key_name)}, f"{seed}-{key_name}", key_name)
        self.attempts = attempts

    async def send_attempt(self, request, router=None, **options):
        # At this case's tokens_per_s, one token that a stop string holds back exceeds MAX_TOKEN_GAP_S.
        # Transports do stream that kind, since their tokens are not timed.
        request.is_streaming &= request.kind != "stop"
        return await super().send_attempt(request, router, **options)

    async def send_limited_traffic(self, end_time):
        def start_client():
            request = self.create_request()
            request.prompt = self._random.randbytes(self._random.randrange(200, 1500)).hex()
            return self.send_attempt(request)

        await self._start_clients(start_client, LIMITED_REQUESTS_PER_S, end_time)

    async def send_burst(self, start_time):
        """Exceed the fleet's capacity, so that requests overflow."""
        await asyncio.sleep(start_time - time.time())
        await self._start_clients(
            lambda: self.send_attempt(self.create_request()),
            BURST_REQUESTS_PER_S,
            start_time + BURST_DURATION_S,
        )

    async def send_transport_traffic(self, injector, end_time):
        async def stall_router(router, for_s):
            """Only the first router, since a stall exempts its requests from the timing checks."""
            if router is self._routers[0]:
                await injector.stall_router(0, for_s)

        async def run_client():
            draw, request = self._random, self.create_request()
            request.request_id = draw.choice([request.request_id, None])
            if draw.random() < LARGE_PROMPT_SHARE:
                request.prompt += draw.randbytes(draw.randint(*LARGE_PROMPT_BYTES) // 2).hex()
            routers = draw.sample(self._routers, draw.choice([1, len(self._routers)]))
            if len(routers) == 1:
                # A single URL stands for a load balancer, so its router must be one that no fault kills.
                routers = self._routers[:1]
            cuts = draw_cuts(draw)
            self.attempts.append(
                await send_through_transport(self._manifest, routers, request, cuts, stall_router)
            )

        await self._start_clients(run_client, TRANSPORTS_PER_S, end_time)


def draw_cuts(draw: random.Random):
    """Each cut of a reply is followed by up to two of reconnects that have not received a byte."""
    cuts = []
    for _ in range(draw.randint(1, 3)):
        cuts.append(Cut(draw.uniform(0.2, 1)))
        for index in range(draw.randint(0, 2)):
            stalls_router = index == 0 and draw.random() < STALL_SHARE
            cuts.append(Cut(draw.uniform(0, 0.06), is_before_reply=True, stalls_router=stalls_router))
    return cuts


async def run_operator_command(cluster, record, at_s, *arguments):
    await asyncio.sleep(record.start_time + at_s - time.time())
    result = await asyncio.to_thread(cluster.run_command, *arguments)
    record.commands.append(CommandResult(arguments[0], result.returncode, result.stdout + result.stderr))


async def play_features(cluster, record, injector, seed, end_time):
    record.limits_by_key_name = LIMITS_BY_KEY_NAME
    loads = {
        name: FeatureLoad(cluster.manifest, seed + 1, name, record.attempts) for name in LIMITS_BY_KEY_NAME
    }
    config = yaml.safe_load(cluster.config_file.read_text())
    changed_file = cluster.config_file.with_name("changed-service.yaml")
    changed_file.write_text(yaml.safe_dump(config | {"max_replicas": config["max_replicas"] + 2}))
    await asyncio.gather(
        loads["transports"].send_transport_traffic(injector, end_time),
        loads["few-requests"].send_limited_traffic(end_time),
        loads["few-tokens"].send_limited_traffic(end_time),
        loads[PLAIN_KEY_NAME].send_burst(record.start_time + BURST_AT_S),
        run_operator_command(
            cluster, record, CANARY_AT_S, "rollout", CANARY_REVISION, "--traffic-share", 0.3
        ),
        run_operator_command(cluster, record, APPLY_AT_S, "apply", str(changed_file)),
    )


def collect_feature_results(record, run_directory):
    """The routers must have stopped, so that every usage record is on disk."""
    usage_directory = run_directory / "data/usage"
    lines = [line for path in usage_directory.glob("*.jsonl") for line in read_json_lines(path)]
    record.usage_records = [line for line in lines if line["type"] == "request"]
    result = subprocess.run(build_command("usage", usage_directory), capture_output=True, text=True)
    record.commands.append(CommandResult("usage", result.returncode, result.stdout + result.stderr))
    record.bill_rows = list(csv.DictReader(result.stdout.splitlines()))
    transports = [each for each in record.attempts if each.has_transport and each.is_marked_complete]
    record.feature_counts = {
        "answers with several cuts": sum(len(each.cuts) > 1 for each in transports),
        "answers with a cut before a reply": sum("before_reply" in each.cuts for each in transports),
        "cut answers to large prompts": sum(
            bool(each.cuts) and len(each.request.prompt) >= LARGE_PROMPT_BYTES[0] for each in transports
        ),
        "answers of the canary": sum(
            (each["revision"], each["outcome"]) == (CANARY_REVISION, "completed")
            for each in record.usage_records
        ),
        "requests to the overflow endpoint": count_overflow_requests(run_directory),
    }
    limited_names = [each.request.key_name for each in record.attempts if each.is_rate_limited]
    for name in ("few-requests", "few-tokens"):
        record.feature_counts[f"limited requests of {name}"] = limited_names.count(name)
