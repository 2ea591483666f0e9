"""The tokens that a client has received, its bill and the charge of its key's limit agree."""

import asyncio
import contextlib
import copy
import fcntl
import json
import random
from types import SimpleNamespace

import httpx2
import pytest

from spotmesh.agent.http_engine.engine import HttpEngine
from spotmesh.config.engine import EngineConfig
from spotmesh.router import errors
from spotmesh.router.telemetry.usage_collector import UsageCollector
from tests.support.data_plane import wait_until
from tests.support.residency import set_key_options
from tests.support.router_pair import ManualClient, start_router_pair
from tests.support.scripted_engine import NO_STALL_OPTIONS
from tests.support.stepped_server import MARKER, TURN_TOKEN_COUNT, find_tokens, serve_stepped_model
from tests.support.usage import read_lines, read_totals

ANSWER_LENGTH, RESERVED_OUTPUT_COUNT, LIMIT = 60, 10, 1_000_000
PROMPT = f"{MARKER} a b c"
PROMPT_COUNT, ESTIMATED_PROMPT_COUNT = 4 + TURN_TOKEN_COUNT, 4
MESSAGES = {"messages": [{"role": "user", "content": PROMPT}], "max_tokens": 100}
TOOL = {"name": "f", "parameters": {}}
MOVABLE_KINDS = {
    "chat": ("chat/completions", MESSAGES),
    "completion": ("completions", {"prompt": PROMPT, "max_tokens": 100}),
    "message": ("messages", MESSAGES),
    "response": ("responses", {"input": PROMPT}),
}
KINDS = MOVABLE_KINDS | {
    "chat with a penalty": ("chat/completions", MESSAGES | {"presence_penalty": 0.1}),
    "chat without reasoning": ("chat/completions", MESSAGES | {"include_reasoning": False}),
    "chat with logprobs": ("chat/completions", MESSAGES | {"logprobs": True}),
    "chat with two choices": ("chat/completions", MESSAGES | {"n": 2}),
    "chat with a call": ("chat/completions", MESSAGES | {"tools": [{"type": "function", "function": TOOL}]}),
    "completion with a penalty": (
        "completions",
        {"prompt": PROMPT, "max_tokens": 100, "presence_penalty": 1},
    ),
    "message with a call": ("messages", MESSAGES | {"tools": [{"name": "f", "input_schema": {}}]}),
    "response with logprobs": ("responses", {"input": PROMPT, "top_logprobs": 1}),
    "response without reasoning": ("responses", {"input": PROMPT, "include_reasoning": False}),
}


class Service:
    def __init__(self, pair, server):
        self.pair, self.server, self.routers = pair, server, [pair.first, pair.second]

    def create_client(self, kind, *, is_streaming=True, **options):
        path, fields = KINDS[kind]
        return ManualClient(fields | {"stream": is_streaming}, path=f"/v1/{path}", **options)

    async def read_until(self, client, token_count):
        await self.server.release_tokens(token_count)
        choice_count = json.loads(client.body).get("n", 1)
        await wait_until(lambda: count_received_tokens(client) == token_count * choice_count)

    async def send_plain_request(self, client):
        async with (
            httpx2.AsyncClient(timeout=30) as http,
            http.stream(
                "POST", self.routers[0].url + client.path, headers=client.headers, content=client.body
            ) as reply,
        ):
            async for data in reply.aiter_raw():
                client.events += data

    async def send_cancellation(self, client, router):
        headers = client.headers | {"Spotmesh-Resume": client.response.format_cancel_header()}
        async with httpx2.AsyncClient(headers=headers) as http:
            await http.post(router.url + client.path, content=client.body)

    async def close_exchange(self, exchange):
        exchange.cancel()
        await asyncio.wait([exchange])
        await self.wait_until_idle()

    async def wait_until_idle(self):
        await wait_until(lambda: not any(router.dispatcher.streams for router in self.routers))

    def kill_busy_replica(self):
        self.pair.plane.replicas.remove(replica := self.pair.plane.get_busy_replica())
        replica.kill()

    def lose_answers(self):
        """As replicas do when a client stays away for some seconds."""
        for handle in self.pair.plane.replicas:
            answers = handle.replica.answers
            for answer in list(answers._running.values()):
                answers._stop_generation(answer)
            while answers._finished:
                answers._discard_undelivered(*answers._finished.popitem())

    def read_bill(self):
        config = self.pair.plane.config.usage_records
        UsageCollector(config, "router").collect_records()
        totals = read_totals(config).sum_groups([], 0, 1e12)[()]
        return totals["prompt_tokens"], totals["completion_tokens"]

    def count_charged_tokens(self):
        limiters = [router.dispatcher.rate_limiter for router in (self.pair.first, self.pair.second)]
        allowances = [allowance for limiter in limiters for allowance in limiter._allowances.values()]
        return sum(LIMIT - allowance.tokens.get_token_count(1000.0) for allowance in allowances)


def count_received_tokens(client):
    """Some events repeat the text."""
    lines = [
        line for line in client.events.decode().split("\n") if '"response.' not in line or "delta" in line
    ]
    return len(find_tokens("".join(lines)))


@pytest.fixture
def start_service(tmp_path, monkeypatch):
    monkeypatch.setattr("spotmesh.router.dispatch.key_limits.time", SimpleNamespace(monotonic=lambda: 1000.0))
    monkeypatch.setattr(
        "spotmesh.router.auth.rate_limiter._WorkerAllowance.mean_output_tokens", RESERVED_OUTPUT_COUNT
    )
    monkeypatch.setattr("spotmesh.agent.streams.retention.RECONNECT_GRACE_S", 600)

    @contextlib.asynccontextmanager
    async def start(replica_count=1):
        records = {"output_directory": str(tmp_path / "usage"), "buffer_directory": str(tmp_path)}
        options = NO_STALL_OPTIONS | {"usage_records": records | {"buffer_bytes": 1 << 16}}
        async with serve_stepped_model(ANSWER_LENGTH, "слов") as server:
            config = EngineConfig(url=server.url, withhold=())
            engines = [HttpEngine(config, "coder", "1") for _ in range(replica_count)]
            async with start_router_pair(tmp_path, engines=engines, **options) as pair:
                service = Service(pair, server)
                for router in service.routers:
                    set_key_options(router.worker, tmp_path, f"tokens_per_minute={LIMIT}")
                yield service

    return start


def check_accounts(service, kind, received_count, *, is_whole):
    """Until its end, /v1/responses has no count of the prompt. The charge may keep the estimate."""
    prompt_count, completion_count = service.read_bill()
    prompt_counts = [PROMPT_COUNT, *[ESTIMATED_PROMPT_COUNT] * kind.startswith("response")]
    assert completion_count == received_count
    assert prompt_count in ([PROMPT_COUNT] if is_whole else prompt_counts)
    assert service.count_charged_tokens() - received_count in prompt_counts


@pytest.mark.parametrize("ending", ["cancelled", "failed", "completed"])
@pytest.mark.parametrize("kind", KINDS)
async def test_plain_stream_is_billed_and_charged_what_it_received(start_service, kind, ending):
    async with start_service() as service:
        client = service.create_client(kind)
        exchange = asyncio.create_task(service.send_plain_request(client))
        await service.read_until(client, random.Random(kind).randrange(1, ANSWER_LENGTH))
        if ending == "completed":
            await service.server.release_tokens(ANSWER_LENGTH + 1)
            await exchange
        elif ending == "failed":
            next(iter(service.pair.first.dispatcher.streams)).fail(errors.REPLICA_FAILED)
            with contextlib.suppress(httpx2.TransportError):
                await exchange
        await service.close_exchange(exchange)
        check_accounts(service, kind, count_received_tokens(client), is_whole=ending == "completed")


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("kind", KINDS)
async def test_faults_change_neither_the_bill_nor_the_charge(start_service, kind, seed):
    """Odd seeds cancel the answer, and even ones read it to its end."""
    rng = random.Random(f"{kind}{seed}")
    faults = ["cut", "takeover", "absence"] + ["replica", "both", "expiry"] * (kind in MOVABLE_KINDS)
    faults = rng.choices(faults, k=3)
    counts = [rng.randrange(start, start + 5) for start in (5, 20, 35, 50)]
    async with start_service(1 + faults.count("replica") + faults.count("both")) as service:
        client, router = service.create_client(kind), service.routers[0]
        exchange = client.start_exchange(router)
        for fault, count in zip(faults, counts, strict=False):
            await service.read_until(client, count)
            if fault == "replica":
                service.kill_busy_replica()
                continue
            if fault == "takeover":
                # The router does not notice that the client has left.
                next(iter(router.dispatcher.streams))._connection.on_hang_up = None
                exchange.cancel()
                router = service.routers[router is service.routers[0]]
            else:
                await service.close_exchange(exchange)
                router = rng.choice(service.routers)
            if fault == "both":
                service.kill_busy_replica()
            elif fault == "expiry":
                service.lose_answers()
            elif fault == "absence":
                await service.server.release_tokens(count + 5)
            exchange = client.start_exchange(router)
        await service.read_until(client, counts[-1])
        if seed % 2 == 0:
            await service.server.release_tokens(ANSWER_LENGTH + 1)
            await exchange
        await service.close_exchange(exchange)
        check_accounts(service, kind, count_received_tokens(client), is_whole=seed % 2 == 0)


@pytest.mark.parametrize("kind", MOVABLE_KINDS)
async def test_reply_that_is_fetched_again_is_billed_and_charged_once(start_service, kind):
    async with start_service() as service:
        client = service.create_client(kind, is_streaming=False, is_id_replaceable=True)
        exchange = client.start_exchange(service.routers[0])
        await wait_until(lambda: b"cursor" in client.raw_body)
        await service.close_exchange(exchange)
        await service.server.release_tokens(ANSWER_LENGTH + 1)
        copies = [copy.deepcopy(client) for _ in service.routers]
        copies[1].response.begin_exchange()
        for each, router in zip(copies, service.routers, strict=True):
            await each.run_exchange(router)
            assert each.response.reply.status == 200
        check_accounts(service, kind, ANSWER_LENGTH, is_whole=True)


@pytest.mark.parametrize("is_streaming", [True, False])
async def test_prompt_of_a_request_that_is_cancelled_before_its_output_stays_charged(
    start_service, is_streaming
):
    async with start_service() as service:
        client = service.create_client("response", is_streaming=is_streaming)
        exchange = asyncio.create_task(service.send_plain_request(client))
        (stream,) = await wait_until(lambda: service.pair.first.dispatcher.streams)
        await service.close_exchange(exchange)
        assert service.count_charged_tokens() == stream.request.prompt_token_count > 0


async def test_choices_of_a_server_without_usage_are_counted(start_service):
    async with start_service() as service:
        service.server.has_usage = False
        await service.server.release_tokens(ANSWER_LENGTH + 1)
        await service.send_plain_request(service.create_client("chat with two choices"))
        assert service.read_bill()[1] == 2 * ANSWER_LENGTH


@pytest.mark.parametrize("is_completed", [True, False])
@pytest.mark.parametrize(
    "transcript",
    [
        b'[100,"a",[],-100]' + b" " * 100,
        b'[0," t58"]',
        b'[0,"%b"]' % (b" t0" * 59),
        b'[99,"a",[],1]' + b" " * 99,
    ],
)
async def test_forged_transcript_lowers_no_count_of_the_bill(start_service, transcript, is_completed):
    async with start_service() as service:
        client = service.create_client("chat", is_id_replaceable=True)
        exchange = client.start_exchange(service.routers[0])
        await service.read_until(client, ANSWER_LENGTH - 1)
        forger = copy.deepcopy(client)
        if is_completed:
            await service.server.release_tokens(ANSWER_LENGTH + 1)
            await exchange
        await service.close_exchange(exchange)
        first_bill = service.read_bill()
        service.lose_answers()
        await service.server.release_tokens(ANSWER_LENGTH + 1)
        forger.response._transcript[:] = transcript + b"\t"
        forger.headers["Idempotency-Key"] = "another-id"
        await forger.run_exchange(service.routers[1])
        assert forger.events.endswith(b"[DONE]\n\n")
        assert all(
            count >= first_count for count, first_count in zip(service.read_bill(), first_bill, strict=True)
        )


async def test_repeated_continuations_are_billed_and_charged(start_service):
    async with start_service() as service:
        client, received_count = service.create_client("chat"), 0
        for _ in range(5):
            exchange = client.start_exchange(service.routers[0])
            await service.read_until(client, 50)
            await service.close_exchange(exchange)
            service.lose_answers()
            received_count += 49
            client.response._transcript[:], client.events = b'[1," t0"]\t', b" t0"
        assert service.read_bill()[1] == received_count - 49
        # The first continuation may use what the transcript shows to be left of the reservation.
        assert (
            0 <= PROMPT_COUNT + 1 + received_count - service.count_charged_tokens() <= RESERVED_OUTPUT_COUNT
        )


@pytest.mark.parametrize("ending", ["completed", "cancelled", "cancelled before any output"])
async def test_text_that_a_transcript_does_not_count_is_charged(start_service, ending):
    async with start_service() as service:
        client, router = service.create_client("response"), service.routers[0]
        exchange = client.start_exchange(router)
        await service.read_until(client, 1)
        await service.close_exchange(exchange)
        service.lose_answers()
        client.response._transcript[:] = b'["%b t0",5,0,["text","msg_1"]]\t' % (b" abc" * 5000)
        exchange = client.start_exchange(router)
        await wait_until(lambda: router.dispatcher.counters.totals["resumes"])
        if ending == "completed":
            await service.server.release_tokens(ANSWER_LENGTH + 1)
            await exchange
        elif ending == "cancelled":
            await service.read_until(client, 5)
        await service.close_exchange(exchange)
        assert 4900 < service.count_charged_tokens() < 5200


async def test_exchange_that_its_client_supersedes_is_recorded_as_cancelled(start_service):
    async with start_service() as service:
        client = service.create_client("chat")
        exchange = client.start_exchange(service.routers[0])
        await service.read_until(client, 5)
        await service.send_cancellation(client, service.routers[1])
        await exchange
        service.read_bill()
        lines = read_lines(service.pair.plane.config.usage_records)
    assert {json.loads(line)["outcome"] for line in lines} == {"cancelled"}


async def test_chain_of_continuations_ends_at_the_keys_limit(start_service, tmp_path):
    async with start_service() as service:
        client, router = service.create_client("chat"), service.routers[0]
        set_key_options(router.worker, tmp_path, "tokens_per_minute=20")
        for _ in range(2):
            exchange = client.start_exchange(router)
            await service.read_until(client, 50)
            await service.close_exchange(exchange)
            service.lose_answers()
            client.response._transcript[:], client.events = b'[1," t0"]\t', b" t0"
        await service.server.release_tokens(ANSWER_LENGTH + 1)
        await client.run_exchange(router)
        assert client.get_error() == (429, "rate_limit_exceeded")
        service.read_bill()
        assert b'"limited"' in read_lines(service.pair.plane.config.usage_records)[-1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="carried-4: only their number is kept")
async def test_plain_stream_of_a_killed_router_is_billed(start_service):
    async with start_service() as service:
        client = service.create_client("chat")
        exchange = asyncio.create_task(service.send_plain_request(client))
        await service.read_until(client, 30)
        dispatcher = service.pair.first.dispatcher
        next(iter(dispatcher.streams))._usage_recorder = None
        dispatcher.usage_recorder._buffer.try_lock(fcntl.LOCK_UN)
        await service.close_exchange(exchange)
        bill = service.read_bill()
    assert bill == (PROMPT_COUNT, 30)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="carried-3: the record precedes the marker")
async def test_answer_whose_end_is_lost_is_not_billed_as_completed(start_service):
    async with start_service() as service:
        client = service.create_client("chat")
        exchange = asyncio.create_task(service.send_plain_request(client))
        await service.read_until(client, ANSWER_LENGTH)
        service.pair.first.proxy.is_forwarding.clear()
        await service.server.release_tokens(ANSWER_LENGTH + 1)
        await service.wait_until_idle()
        await service.close_exchange(exchange)
        service.read_bill()
    (record,) = read_totals(service.pair.plane.config.usage_records).records.values()
    assert record.outcome != "completed"


@pytest.mark.parametrize("user", ["ada", "a" * 300], ids=len)
async def test_cancellation_records_the_output_that_a_killed_router_had_sent(start_service, user):
    async with start_service() as service:
        client = ManualClient(MESSAGES | {"stream": True, "user": user}, path="/v1/chat/completions")
        exchange = client.start_exchange(service.routers[0])
        await service.read_until(client, 30)
        next(iter(service.pair.first.dispatcher.streams))._usage_recorder = None
        service.routers.pop(0).kill()
        await exchange
        await service.send_cancellation(client, service.routers[0])
        assert await wait_until(lambda: any(bill := service.read_bill()) and bill) == (PROMPT_COUNT, 30)
    (record,) = read_totals(service.pair.plane.config.usage_records).records.values()
    assert record.tenant == user[:256]
