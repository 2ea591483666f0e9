"""The scenario's clients, with their retries, and the score of each request."""

import random
from types import SimpleNamespace

from spotmesh.protocol.load import Tenant
from spotmesh.protocol.openai import ApiError
from spotmesh.router.http.responses import RETRY_DELAY_RANGE_MS
from spotmesh.router.streams.stream import State, Stream
from spotmesh.sim.scenario.conversations import load_conversations
from spotmesh.sim.traffic.arrivals import ArrivalSchedule, GeneratorShare

BAD_CAUSES = ("refused", "failed", "late_first_token", "late_end")
END_SLACK_S = 2.0
MAX_REFUSAL_S = 0.2
CLIENT_ROUND_TRIP_S = 0.002


class _Connection:
    send = None
    unsent = b""

    def write(self, *_):
        return b""

    def __getattr__(self, _):
        return self.write


class Call:
    """One request of a client, with all its attempts."""

    __slots__ = ("arrival", "due_s", "has_result", "output_count", "retry_count", "segments", "skipped_count")

    def __init__(self, arrival, segments):
        self.arrival, self.segments, self.due_s = arrival, segments, arrival.due_s
        self.output_count = arrival.hang_up_tokens or arrival.output_tokens
        self.has_result = bool(arrival.hang_up_tokens or arrival.is_flex)
        """Also true of a request that is not scored."""
        self.retry_count = self.skipped_count = 0


class Attempt:
    __slots__ = ("call", "clients", "done_count", "engine", "origin_position", "sent_at")

    def __init__(self, clients, call):
        self.clients, self.call, self.sent_at = clients, call, clients.loop.now
        self.done_count, self.engine = call.skipped_count, None

    def count_tokens(self):
        if self.engine is None:
            return self.done_count
        return min(self.call.output_count - 1, 1 + int(self.engine.position - self.origin_position))

    def record_wait(self, now):
        self.clients.totals["overdue_waits"] += now - self.sent_at > self.clients.ttft_target_s


class ScoredStream(Stream):
    __slots__ = ("attempt",)

    @property
    def token_count(self):
        return self.attempt.count_tokens() if self.has_first_token else 0

    def detach(self):
        attempt = self.attempt
        attempt.done_count, attempt.engine = self.token_count or attempt.call.skipped_count, None
        super().detach()

    def write_output(self, *arguments):
        is_first = not self.has_first_token
        super().write_output(*arguments)
        if is_first:
            self.attempt.clients.handle_first_token(self)

    def commit(self, finish):
        self.attempt.clients.check_end(self.attempt.call, 0)
        super().commit(finish)

    def fail(self, error):
        if self.state is not State.ENDED:
            self.attempt.clients.handle_error(self.attempt, self.has_first_token)
        super().fail(error)


class Clients:
    def __init__(self, fleet, prompts_type):
        self.loop, self.totals = fleet.loop, fleet.totals
        self.ttft_target_s = fleet.config.ttft_target_s
        self.surge_count = 0
        """Every request is accompanied by this many of new users."""
        self._fleet, self._scenario = fleet, fleet.scenario
        traffic = fleet.scenario.traffic
        self.turns = load_conversations(traffic.conversations).turns if traffic.conversations else None
        self.prompts = prompts_type(fleet, self.turns)
        routers = [
            SimpleNamespace(region=router.region, worker_count=1, host="")
            for router in fleet.config.routers.values()
        ]
        share = GeneratorShare(fleet.scenario, SimpleNamespace(generator_hosts=[""], routers=routers), 0)
        self.arrivals = ArrivalSchedule(fleet.scenario).iterate_arrivals(share)

    def play_until(self, end_s):
        for arrival in self.arrivals:
            self.loop.run_until(arrival.due_s)
            self.totals["requests"] += not arrival.is_flex
            self.send_call(self.create_call(arrival))
            for seed in range(arrival.seed + 1, arrival.seed + 1 + self.surge_count):
                call = self.create_call(arrival._replace(user=seed, seed=seed))
                call.has_result = True
                self.send_call(call)
            if arrival.due_s >= end_s:
                return

    def create_call(self, arrival):
        segments, key, remaining_count = [], 0, arrival.prompt_tokens
        for segment in self.turns[arrival.row].segments if self.turns else ():
            key = hash((key, segment.segment_id, segment.is_shared or arrival.user))
            token_count = int(segment.token_count * self._scenario.traffic.prompt_scale)
            segments.append((key, token_count))
            key, remaining_count = key + token_count, remaining_count - token_count
        return Call(arrival, [*segments, (arrival.seed, max(0, remaining_count))])

    def send_call(self, call):
        workers = self._fleet.routers[call.arrival.router_index]
        # As behind a load balancer, a retry seldom meets the worker that refused it.
        worker = workers[(call.arrival.seed + call.retry_count) % len(workers)]
        arguments = worker, Attempt(self, call)
        if worker.read_wait_s:
            self.loop.call_later(worker.read_wait_s, worker.call, self._admit_attempt, arguments)
        else:
            worker.call(self._admit_attempt, arguments)

    def handle_first_token(self, stream):
        call = stream.attempt.call
        if call.skipped_count:
            age_s = call.skipped_count / self._scenario.replica.tokens_per_s
            stream.admitted_at -= age_s
            call.due_s = stream.admitted_at
        elif self.loop.now - call.due_s > self.ttft_target_s:
            self._record_bad_call(call, "refused" if call.retry_count else "late_first_token")

    def handle_error(self, attempt, has_begun):
        call = attempt.call
        if call.arrival.is_flex or call.skipped_count:
            return
        if has_begun:
            self.totals["cut_streams"] += 1
        else:
            self.totals["refusals"] += 1
            self.totals["late_refusals"] += self.loop.now - attempt.sent_at > MAX_REFUSAL_S
        if call.retry_count == self._scenario.traffic.max_retries:
            self._record_bad_call(call, "failed" if has_begun else "refused")
            return
        call.retry_count += 1
        delay_s = 0.0 if call.arrival.retries_blindly else random.uniform(*RETRY_DELAY_RANGE_MS) / 1000
        self.loop.call_later(delay_s + CLIENT_ROUND_TRIP_S, self.send_call, call)

    def check_end(self, call, remaining_count):
        """Count the call as bad if it would be late even with its remaining tokens at the rated speed."""
        generated_s = (call.output_count - remaining_count) / self._scenario.replica.tokens_per_s
        if self.loop.now - call.due_s > self.ttft_target_s + generated_s + END_SLACK_S:
            self._record_bad_call(call, "late_end")

    def check_open_streams(self):
        for worker in self._fleet.workers:
            for stream in worker.dispatcher.streams:
                if stream.has_first_token:
                    call = stream.attempt.call
                    self.check_end(call, call.output_count - stream.token_count)

    def _admit_attempt(self, arguments):
        worker, attempt = arguments
        dispatcher, arrival = worker.dispatcher, attempt.call.arrival
        if worker.refusal_share and random.random() < worker.refusal_share:
            self.handle_error(attempt, has_begun=False)
            return
        request = self.prompts.create_request(attempt.call)
        request.body.attempt = attempt
        # The ID is a UUIDv7.
        time_ms = 0 if attempt.call.skipped_count else int(1000 * arrival.due_s)
        tenant, key = Tenant(0, request.user), SimpleNamespace(digest=arrival.seed, time_ms=time_ms)
        link = dispatcher.admission.choose_link(request, tenant, key)
        if isinstance(link, ApiError):
            self.handle_error(attempt, has_begun=False)
        else:
            stream = ScoredStream(dispatcher, _Connection(), request, b"id", tenant, "id")
            stream.attempt = attempt
            dispatcher.add_stream(stream, link, None)

    def _record_bad_call(self, call, cause):
        if not call.has_result:
            call.has_result = True
            self.totals[cause] += 1
