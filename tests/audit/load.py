"""Open-loop load from clients that retry, duplicate, converse, hang up and read slowly."""

import asyncio
import random
import time
import uuid
from typing import get_args

from tests.audit.client import send_request
from tests.audit.record import COMPLETION_KINDS, Kind, Request

MAX_RETRIES = 3
MEAN_TOKEN_COUNT = 40
PROMPT_PARTS = ("def ", "%s %b ", '"quoted" ', "\\n\n", "naïve ", "日本語 ", "🙂 ", "data: [DONE]\n\n")
REPLAY_CONCURRENCY = 20
TURN_COUNT = 4
OPENING_BYTES = 9000
FLEX_TOKEN_COUNT = 200
BURST_INTERVAL_S = 8
BURST_REQUESTS_PER_S = 50


class Load:
    def __init__(self, manifest, seed, key_name=""):
        self.attempts = []
        self._key_name = key_name
        self._manifest = manifest
        self._routers = manifest["routers"]
        self._random = random.Random(seed)

    def create_request(self, tenant=None):
        draw = self._random
        version_7_id = int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | draw.getrandbits(62)
        return Request(
            request_id=draw.choice([str(uuid.UUID(int=version_7_id)), f"id-{draw.getrandbits(64):x}"]),
            prompt="".join(draw.choices(PROMPT_PARTS, k=draw.randint(1, 60))) + str(draw.random()),
            max_tokens=draw.choice([1, *range(1, 2 * MEAN_TOKEN_COUNT, 7)]),
            tenant=tenant or f"light-{draw.randrange(50)}",
            kind=draw.choice(get_args(Kind)),
            is_streaming=draw.random() < 0.85,
            key_name=self._key_name,
        )

    async def send_attempt(self, request, router=None, **options):
        router = router or self._random.choice(self._routers)
        attempt = await send_request(self._manifest, router, request, **options)
        self.attempts.append(attempt)
        return attempt

    async def send_mixed_traffic(self, requests_per_s, end_time):
        weights = {
            self._retry_after_delay: 27,
            self._hold_conversation: 3,
            self._send_flex_request: 5,
            self._retry_blindly: 25,
            self._send_to_all_routers: 15,
            self._hang_up_and_retry: 10,
            self._send_without_id: 7,
            self._read_slowly: 3,
        }

        def start_client():
            (behavior,) = self._random.choices(list(weights), list(weights.values()))
            return behavior(self.create_request())

        await self._start_clients(start_client, requests_per_s, end_time)

    async def send_heavy_tenant_traffic(self, requests_per_s, end_time):
        await self._start_clients(
            lambda: self._retry_blindly(self.create_request("heavy")), requests_per_s, end_time
        )

    async def send_long_prompts(self, requests_per_s, max_token_count, end_time):
        def start_client():
            request = self.create_request()
            request.prompt += self._random.randbytes(self._random.randrange(2 * max_token_count)).hex()
            return self._retry_after_delay(request)

        await self._start_clients(start_client, requests_per_s, end_time)

    async def send_flex_with_bursts(self, requests_per_s, end_time):
        """Fill the fleet with long flex answers, which bursts of standard requests then evict."""

        def start_flex_client():
            request = self.create_request()
            request.max_tokens, request.is_streaming = FLEX_TOKEN_COUNT, self._random.random() < 0.5
            return self._send_flex_request(request)

        async def send_bursts():
            while time.time() + BURST_INTERVAL_S < end_time:
                await asyncio.sleep(BURST_INTERVAL_S)
                await self._start_clients(
                    lambda: self._retry_after_delay(self.create_request()),
                    BURST_REQUESTS_PER_S,
                    time.time() + 2,
                )

        await asyncio.gather(self._start_clients(start_flex_client, requests_per_s, end_time), send_bursts())

    async def replay_completed_requests(self):
        """Send every completed ID again, which exposes a commit that a fault erased."""
        requests = [each.request for each in self.attempts if each.is_marked_complete]
        requests = [
            request for request in requests if request.request_id and request.key_name == self._key_name
        ]

        async def replay_requests():
            while requests:
                request = requests.pop()
                replay = Request(request.request_id, "replay", 1, request.request_id, key_name=self._key_name)
                await self._retry_blindly(replay)

        await asyncio.gather(*(replay_requests() for _ in range(REPLAY_CONCURRENCY)))

    async def _start_clients(self, start_client, requests_per_s, end_time):
        async with asyncio.TaskGroup() as tasks:
            due_at = time.time()
            while (due_at := due_at + self._random.expovariate(requests_per_s)) < end_time:
                await asyncio.sleep(due_at - time.time())
                tasks.create_task(start_client())

    async def _retry_blindly(self, request):
        await self._retry_after_delay(request, honors_retry_after=False)

    async def _retry_after_delay(self, request, honors_retry_after=True):
        for _ in range(1 + MAX_RETRIES):
            attempt = await self.send_attempt(request)
            if attempt.is_marked_complete or attempt.error_code == "request_completed":
                return attempt
            if honors_retry_after:
                await asyncio.sleep(int(attempt.headers.get("retry-after", 1)))
        return attempt

    async def _hold_conversation(self, request):
        request.prompt += self._random.randbytes(OPENING_BYTES // 2).hex()
        tenant, history = request.tenant, []
        for _ in range(TURN_COUNT):
            request.history = history
            request.kind = "chat" if request.kind in COMPLETION_KINDS else request.kind
            attempt = await self._retry_after_delay(request)
            history = [*history, request.prompt, attempt.texts.get("content", "")]
            request = self.create_request(tenant)

    async def _send_flex_request(self, request):
        request.is_flex = True
        await self.send_attempt(request)

    async def _send_to_all_routers(self, request):
        await asyncio.gather(*(self.send_attempt(request, router) for router in self._routers))

    async def _hang_up_and_retry(self, request):
        token_count = self._random.choice([1, request.max_tokens])
        await self.send_attempt(request, hang_up_after_tokens=token_count)
        await self._retry_after_delay(request)

    async def _send_without_id(self, request):
        request.request_id = None
        await self.send_attempt(request)

    async def _read_slowly(self, request):
        await self.send_attempt(request, is_slow_reader=True)
