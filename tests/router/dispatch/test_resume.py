import asyncio
import contextlib
import json
import time
from unittest.mock import Mock, patch

import openai
import pytest

from spotmesh.protocol.bounds import REFUSAL_DEADLINE_S
from spotmesh.protocol.frames import AgentFrame
from spotmesh.protocol.ledger import Verdict
from spotmesh.router.directory import DirectoryUpdate
from spotmesh.router.streams.failure_history import MAX_REJECTIONS
from spotmesh.router.telemetry.counters import Counters
from tests.support.data_plane import (
    MODEL,
    format_request,
    get_expected_text,
    read_text,
    start_data_plane,
    wait_until,
)
from tests.support.scripted_engine import ScriptedEngine

FAULTS = {
    "killed": lambda handle: handle.kill(),
    "silently_cut_off": lambda handle: handle.proxy.is_forwarding.clear(),
    "hung_but_healthy": lambda handle: handle.replica.engine.set_speed(0),
    "slow_but_healthy": lambda handle: handle.replica.engine.set_speed(0.2),
    "under_notice": lambda handle: handle.machine.notice.set_result(2.1),
}


@pytest.mark.parametrize("fault", FAULTS)
async def test_stream_moves_to_another_replica_unseen(tmp_path, monkeypatch, fault):
    # Each report to the supervisor would reset the totals.
    monkeypatch.setattr(Counters, "clear", lambda self: None)
    async with start_data_plane(tmp_path, 2) as plane:
        stream = await plane.open_stream(
            max_tokens=150, request_id="id", stream_options={"include_usage": True}
        )
        events = [await anext(stream) for _ in range(5)]
        target = plane.get_busy_replica()
        FAULTS[fault](target)
        events += [event async for event in stream]
        (survivor,) = [handle for handle in plane.replicas if handle is not target]
        assert survivor.replica.start_counts["resumed"] == 1
        totals = plane.worker.dispatcher.counters.totals
        assert (totals["resumes"], totals["handovers"]) == ((0, 1) if fault == "under_notice" else (1, 0))
    assert "".join(event.choices[0].delta.content for event in events[:-2]) == get_expected_text("hello", 150)
    assert events[-1].usage.completion_tokens == 150
    assert len({event.id for event in events}) == 1


async def test_stream_stays_on_a_slow_replica_if_a_new_prefill_would_take_longer(tmp_path):
    async with start_data_plane(tmp_path, 2, replica={"prefill_tokens_per_s": 1000}) as plane:
        stream = await plane.open_stream("word " * 4000, max_tokens=70)
        await anext(stream)
        plane.get_busy_replica().replica.engine.set_speed(0.3)
        await read_text(stream)
        assert not any(handle.replica.start_counts["resumed"] for handle in plane.replicas)


@pytest.mark.parametrize("is_killed", [False, True])
async def test_pinned_stream_leaves_a_lost_replica_but_not_a_slow_one(tmp_path, is_killed):
    async with start_data_plane(tmp_path, 2) as plane:
        stream = await plane.open_stream(max_tokens=70)
        busy = plane.get_busy_replica()
        for generation in busy.replica.sessions[-1].generations.values():
            generation.seal(may_resume=True)
        await wait_until(
            lambda: any(
                each.is_pinned for link in plane.worker.dispatcher.links for each in link.streams.values()
            )
        )
        busy.kill() if is_killed else busy.replica.engine.set_speed(0.3)
        assert await read_text(stream) == get_expected_text("hello", 70)
        assert sum(handle.replica.start_counts["resumed"] for handle in plane.replicas) == is_killed


async def test_non_streaming_answer_survives_a_killed_replica(tmp_path):
    async with start_data_plane(tmp_path, 2) as plane:
        call = asyncio.create_task(plane.client.completions.create(model=MODEL, prompt="p", max_tokens=100))
        await wait_until(lambda: sum(handle.replica.meter.token_count for handle in plane.replicas) > 10)
        plane.get_busy_replica().kill()
        assert (await call).choices[0].text == get_expected_text("p", 100)


async def test_hung_replica_returns_to_rotation_when_it_recovers(tmp_path):
    async with start_data_plane(tmp_path, 2) as plane:
        stream = await plane.open_stream(max_tokens=100)
        target = plane.get_busy_replica()
        target.replica.engine.set_speed(0)
        await read_text(stream)
        assert len(plane.worker.dispatcher.balancer.links) == 1
        target.replica.engine.set_speed(1)
        await wait_until(lambda: len(plane.worker.dispatcher.balancer.links) == 2)


@pytest.mark.parametrize("fault", ["killed", "hung_but_healthy"])
async def test_with_no_replica_left_the_stream_ends_with_an_error_event_and_no_last_chunk(tmp_path, fault):
    async with start_data_plane(tmp_path, limits={"stall_timeout_s": 1}) as plane:
        sdk_stream = await plane.open_stream(max_tokens=3000)
        reader, writer = await plane.connect()
        writer.write(format_request({"prompt": "p", "max_tokens": 3000, "stream": True}, closes=False))
        await reader.readuntil(b"data: ")
        FAULTS[fault](plane.replicas[0])
        with pytest.raises(openai.APIError, match="replica"):
            await read_text(sdk_stream)
        reply = await reader.read()
        writer.close()
    assert b"[DONE]" not in reply and not reply.endswith(b"0\r\n\r\n")
    assert json.loads(reply.rpartition(b"data: ")[2])["error"]["code"] == "replica_failed"


def write_live_call(generation):
    generation.add_delta(
        {"tool_calls": [{"index": 0, "id": "c", "function": {"name": "f", "arguments": "{"}}]}
    )


async def test_sealed_answer_is_never_spliced(tmp_path):
    engines = [ScriptedEngine(write_live_call, withheld=()) for _ in range(2)]
    async with start_data_plane(tmp_path, engines=engines) as plane:
        stream = await plane.open_stream(tools=[{"type": "function", "function": {"name": "f"}}])
        await anext(stream)
        plane.get_busy_replica().kill()
        with pytest.raises(openai.APIError, match="could not be resumed"):
            await read_text(stream)
    assert sum(len(engine.requests) for engine in engines) == 1


async def test_unseen_answer_starts_again_on_another_revision(tmp_path):
    async with start_data_plane(tmp_path) as plane:
        call = asyncio.create_task(plane.client.completions.create(model=MODEL, prompt="p", max_tokens=200))
        await wait_until(lambda: plane.replicas[0].replica.meter.token_count > 70)
        await plane.add_replica(revision="2")
        plane.replicas[0].kill()
        assert (await call).choices[0].text == get_expected_text("p", 200)


async def test_answer_does_not_continue_on_another_revision(tmp_path):
    async with start_data_plane(tmp_path, limits={"stall_timeout_s": 1}) as plane:
        stream = await plane.open_stream(max_tokens=3000)
        successor = await plane.add_replica(revision="2")
        plane.replicas[0].kill()
        with pytest.raises(openai.APIError, match="could not be resumed"):
            await read_text(stream)
        assert not successor.replica.start_counts


async def test_resume_carries_the_exact_text_and_token_count(tmp_path):
    def write_answer(generation):
        if generation.prefix:
            assert generation.prefix == 'def f():\n\t"é"\\'
            generation.add_text("end")
            generation.finish()
        else:
            generation.add_text('def f():\n\t"é"\\', 5)
            generation.cut("engine_failure")

    async with start_data_plane(tmp_path, engines=[ScriptedEngine(write_answer)]) as plane:
        events = [event async for event in await plane.open_stream(stream_options={"include_usage": True})]
    assert "".join(event.choices[0].delta.content or "" for event in events[:-1]) == 'def f():\n\t"é"\\end'
    assert events[-1].usage.completion_tokens == 6


async def test_rejections_do_not_use_up_resumes(tmp_path):
    causes = ["rejected"] * 3 + ["handover"] + ["rejected"] * 5 + ["engine_failure"]

    def write_answer(generation):
        if causes:
            generation.cut(causes.pop(0))
        else:
            generation.add_text("whole")
            generation.finish()

    async with start_data_plane(tmp_path, engines=[ScriptedEngine(write_answer) for _ in range(2)]) as plane:
        reply = await plane.client.chat.completions.create(
            model=MODEL, messages=[{"role": "user", "content": "p"}]
        )
    assert reply.choices[0].message.content == "whole"


async def test_request_that_is_too_old_to_refuse_gets_more_attempts(tmp_path):
    causes = ["rejected"] * (MAX_REJECTIONS + 2)

    def write_answer(generation):
        if causes:
            for stream in plane.worker.dispatcher.streams:
                stream.admitted_at -= REFUSAL_DEADLINE_S
            generation.cut(causes.pop())
        else:
            generation.add_text("whole")
            generation.finish()

    engines = [ScriptedEngine(write_answer) for _ in range(2)]
    async with start_data_plane(tmp_path, engines=engines, ttft_target_s=60) as plane:
        assert await read_text(await plane.open_stream()) == "whole"


async def test_replica_that_fails_instantly_gets_only_probe_traffic(tmp_path):
    broken = ScriptedEngine(lambda generation: generation.cut("engine_failure"))
    async with start_data_plane(tmp_path, engines=[broken, None]) as plane:
        bystander = await plane.open_stream(max_tokens=3000)
        for _ in range(40):
            assert await read_text(await plane.open_stream(max_tokens=2)) == get_expected_text("hello", 2)
        await bystander.close()
    assert len(broken.requests) < 15


@pytest.mark.parametrize("text", ["", "some"])
async def test_request_that_crashes_engines_reaches_only_two_and_reports_their_reason(tmp_path, text):
    def crash(generation):
        if text:
            generation.add_text(text)
        generation.cut("engine_failure", "CUDA error")

    engines = [ScriptedEngine(crash) for _ in range(6)]
    async with start_data_plane(tmp_path, engines=engines) as plane:
        plane.client.max_retries = 2
        with pytest.raises(openai.APIError, match="CUDA error"):
            await read_text(await plane.open_stream())
    assert sum(len(engine.requests) for engine in engines) == 2


async def test_all_counters_return_to_zero_after_mixed_endings(tmp_path):
    async with start_data_plane(tmp_path, 3) as plane:
        streams = await asyncio.gather(
            *(plane.open_stream(max_tokens=100, request_id=f"{i}") for i in range(24))
        )
        plane.replicas[0].kill()
        for stream in streams[:8]:
            await stream.close()
        assert set(await asyncio.gather(*map(read_text, streams[8:]))) == {get_expected_text("hello", 100)}
        dispatcher = plane.worker.dispatcher
        await wait_until(lambda: [link.load.stream_count for link in dispatcher.links] == [0, 0])
        assert not dispatcher.streams and not any(link.streams for link in dispatcher.links)
        assert [handle.replica.stream_count for handle in plane.replicas] == [0, 0, 0]


async def test_stream_resumes_outside_the_region_in_which_its_replica_died(tmp_path):
    region = {"cloud": "c", "zones": ["a"], "spot_price": 1, "on_demand_price": 3, "notice_s": 30}
    regions = {
        name: region | {"geography": geography, "provider": "market"}
        for name, geography in (("r", "g"), ("other", "far"))
    }
    settings = {"regions": regions, "round_trip_ms": {"g": {"far": 65}}, "replica": {"first_token_s": 0.2}}
    async with start_data_plane(tmp_path, 2, **settings) as plane:
        await plane.add_replica(region="other")
        stream = await plane.open_stream(max_tokens=100)
        (link,) = [link for link in plane.worker.dispatcher.links if link.streams]
        assert link.entry.region == "r"
        link.close()
        assert [link.entry.region for link in plane.worker.dispatcher.links if link.streams] == ["other"]
        assert await read_text(stream) == get_expected_text("hello", 100)


async def test_stream_survives_when_all_but_one_replica_die_together(tmp_path):
    async with start_data_plane(tmp_path, 8) as plane:
        stream = await plane.open_stream(max_tokens=100)
        busy = plane.get_busy_replica()
        survivor = next(handle for handle in plane.replicas if handle is not busy)
        links = {link.entry.slot_id: link for link in plane.worker.dispatcher.links}
        survivor_link = links.pop(survivor.machine.identity.slot_id)
        for index in range(7):
            survivor_link.is_ready = index == 6
            (link,) = [link for link in links.values() if link.streams]
            link.close()
        assert survivor_link.streams
        totals = plane.worker.dispatcher.counters.totals
        assert (totals["resumes"], totals["handovers"]) == (7, 0)
        assert await read_text(stream) == get_expected_text("hello", 100)


@pytest.mark.parametrize("first_event", ["tick", "frame"])
async def test_worker_that_wakes_from_a_long_pause_resumes_only_on_new_links(tmp_path, first_event):
    async with start_data_plane(tmp_path, 3) as plane:
        stream = await plane.open_stream(max_tokens=100)
        dispatcher = plane.worker.dispatcher
        dispatcher.on_pause = Mock(wraps=dispatcher.on_pause)
        with patch("time.monotonic", return_value=time.monotonic() + 20):
            if first_event == "tick":
                dispatcher.run_tick(0.1, loop_lag_s=20)
            else:
                next(iter(dispatcher.links)).handle_message(AgentFrame([], [], b"", [], None))
        dispatcher.on_pause.assert_called_once()
        assert not dispatcher.links
        assert await read_text(stream) == get_expected_text("hello", 100)
        assert sum(handle.replica.start_counts["resumed"] for handle in plane.replicas) == 1


@pytest.mark.parametrize("fault", ["kills_machine", "hangs_engine"])
async def test_request_that_takes_replicas_down_reaches_only_three(tmp_path, fault):
    def take_down(generation):
        (handle,) = [each for each in plane.replicas if generation in each.replica.engine.generations]
        if fault == "kills_machine":
            asyncio.get_running_loop().call_later(0.3, handle.kill)
        else:
            handle.replica.engine.start = lambda generation: None

    engines = [ScriptedEngine(take_down) for _ in range(6)]
    async with start_data_plane(tmp_path, engines=engines, limits={"stall_timeout_s": 4}) as plane:
        plane.client.max_retries = 2
        with pytest.raises(openai.APIError):
            await read_text(await plane.open_stream())
    assert sum(len(engine.requests) for engine in engines) == 3


async def test_bystander_that_follows_a_crashing_request_is_not_blamed(tmp_path):
    def write_answer(generation):
        attempt_count = sum(len(engine.requests) for engine in engines)
        if attempt_count != 2:
            generation.add_text("a")
        if attempt_count < 3:
            generation.cut("engine_failure")
        else:
            generation.finish()

    engines = [ScriptedEngine(write_answer) for _ in range(3)]
    async with start_data_plane(tmp_path, engines=engines) as plane:
        assert await read_text(await plane.open_stream()) == "aa"


async def test_request_that_engines_refuse_gets_few_attempts_and_their_reason(tmp_path):
    engines = [
        ScriptedEngine(lambda generation: generation.cut("unavailable", "queue full")) for _ in range(6)
    ]
    async with start_data_plane(tmp_path, engines=engines) as plane:
        with pytest.raises(openai.InternalServerError, match="queue full"):
            await plane.open_stream()
    assert sum(len(engine.requests) for engine in engines) == 4


async def test_new_request_without_resume_budget_gets_a_status_at_its_ttft_target(tmp_path, monkeypatch):
    """SDKs retry a status, but not the error event that would follow the head."""
    monkeypatch.setattr("spotmesh.router.dispatch.resumption.MIN_RESUME_BUDGET_LIMIT", -1)
    engines = [ScriptedEngine(lambda generation: generation.cut("unavailable"))]
    async with start_data_plane(tmp_path, engines=engines, ttft_target_s=0.3) as plane:
        reply = await plane.exchange(format_request({"prompt": "a", "stream": True}))
    assert reply.startswith(b"HTTP/1.1 503")


async def test_stream_does_not_return_to_a_replica_that_it_has_left(tmp_path):
    engines = [ScriptedEngine(lambda generation: generation.cut("unavailable")) for _ in range(3)]
    async with start_data_plane(tmp_path, engines=[*engines, None]) as plane:
        for index in range(5):
            assert await read_text(await plane.open_stream(f"{index}")) == get_expected_text(f"{index}", 20)


async def test_eviction_after_the_first_token_is_an_event_even_while_the_claim_is_pending(
    tmp_path, monkeypatch
):
    def write_answer(generation):
        generation.add_text("some")
        generation.cut("evicted")

    monkeypatch.setattr("spotmesh.router.streams.stream.CLAIM_TIMEOUT_S", 30)
    async with start_data_plane(tmp_path, engines=[ScriptedEngine(write_answer)]) as plane:
        plane.worker.dispatcher.ledger.claim = lambda key, handle_verdict: 0
        stream = await plane.open_stream(request_id="id", service_tier="flex")
        assert await read_text(stream, event_limit=1) == "some"
        with pytest.raises(openai.APIError, match="flex"):
            await read_text(stream)


async def test_text_held_for_a_stop_string_does_not_wait_for_the_grant(tmp_path):
    def write_answer(generation):
        generation.add_text("some")
        generation.add_text("EN")
        generation.finish()

    async with start_data_plane(tmp_path, engines=[ScriptedEngine(write_answer)]) as plane:
        handlers = []
        plane.worker.dispatcher.ledger.commit = lambda key, token, handle: handlers.append(handle)
        stream, choices = await plane.open_stream(request_id="id", stop="END"), []
        await wait_until(lambda: handlers)
        handlers[0](Verdict.UNAVAILABLE)
        with pytest.raises(openai.APIError, match="ledger"):
            async for event in stream:
                choices += event.choices
    assert "".join(choice.delta.content for choice in choices) == "someEN"
    assert not any(choice.finish_reason for choice in choices)


@pytest.mark.parametrize(("failure_count", "is_complete"), [(3, True), (6, False)])
async def test_answer_that_advances_survives_three_engine_failures(tmp_path, failure_count, is_complete):
    def end_attempt(generation):
        generation.add_text("b")
        if sum(len(engine.requests) for engine in engines) <= failure_count:
            generation.cut("engine_failure")
        else:
            generation.finish()

    engines = [ScriptedEngine(lambda generation: generation.add_text("a")) for _ in range(6)]
    async with start_data_plane(tmp_path, engines=engines) as plane:
        text = ""
        with contextlib.nullcontext() if is_complete else pytest.raises(openai.APIError) as failure:
            async for event in await plane.open_stream():
                text += (content := event.choices[0].delta.content or "")
                if content == "a":
                    end_attempt(plane.get_busy_replica().replica.engine.generations[-1])
    assert text == "ab" * 4
    assert is_complete or failure.value.code == "engine_failed"


@pytest.mark.parametrize(("replica_count", "ttft_target_s", "expected_count"), [(3, 60, 2), (1, 0.4, 3)])
async def test_new_requests_beside_one_that_crashes_engines_complete(
    tmp_path, replica_count, ttft_target_s, expected_count
):
    """With time to spare they go to other replicas. Without it, a third attempt shows the cause."""
    crashes = []

    def run_engines():
        for engine in engines:
            batch, engine.generations[:] = list(engine.generations), []
            has_crashed = any(b"crash" in generation.request.body for generation in batch)
            crashes.extend([engine] * has_crashed)
            for generation in batch:
                if has_crashed and (len(crashes) < 3 or b"crash" in generation.request.body):
                    generation.cut("engine_failure")
                else:
                    generation.finish()

    engines = [ScriptedEngine() for _ in range(replica_count)]
    async with start_data_plane(tmp_path, engines=engines, ttft_target_s=ttft_target_s) as plane:
        calls = []
        for prompt in ["crash", *"abcdefgh"]:
            calls.append(asyncio.create_task(plane.exchange(format_request({"prompt": prompt}))))
        await wait_until(lambda: sum(len(engine.requests) for engine in engines) == len(calls))
        await asyncio.sleep(0.2)
        dispatcher = plane.worker.dispatcher
        while dispatcher.streams:
            started_count = sum(len(engine.generations) for engine in engines)
            if started_count + dispatcher.resumer.queued_count == len(dispatcher.streams):
                run_engines()
            await asyncio.sleep(0.01)
        assert [reply.split()[1] for reply in await asyncio.gather(*calls)] == [b"502"] + [b"200"] * 8
    assert len(crashes) == expected_count


async def test_resume_that_is_always_rejected_ends_after_the_stall_timeout(tmp_path):
    def write_answer(generation):
        if generation.prefix:
            generation.cut("rejected")
        else:
            generation.add_text("some")
            generation.cut("handover")

    engines = [ScriptedEngine(write_answer)]
    async with start_data_plane(tmp_path, engines=engines, limits={"stall_timeout_s": 1}) as plane:
        with pytest.raises(openai.APIError, match="could not be resumed"):
            await asyncio.wait_for(read_text(await plane.open_stream()), 15)


async def test_new_request_leaves_idle_engines_that_have_hung_for_one_that_works(tmp_path):
    def hang(generation):
        next(each for each in engines if generation in each.generations).start = lambda _: None

    engines = [ScriptedEngine(hang) for _ in range(3)]
    async with start_data_plane(tmp_path, limits={"stall_timeout_s": 2}) as plane:
        busy_streams = [await plane.open_stream(f"{index}", max_tokens=30_000) for index in range(8)]
        for engine in engines:
            await plane.add_replica(engine)
        assert await read_text(await plane.open_stream()) == get_expected_text("hello", 20)
        for stream in busy_streams:
            await stream.close()


@pytest.mark.xfail(
    reason="known-3: it cannot be told from a request that hangs engines",
    raises=openai.InternalServerError,
    strict=True,
)
async def test_new_request_survives_three_engines_that_had_already_hung(tmp_path):
    def hang_or_answer(generation):
        if sum(len(engine.requests) for engine in engines) > 3:
            generation.add_text("whole")
            generation.finish()
        else:
            next(each for each in engines if generation in each.generations).start = lambda _: None

    engines = [ScriptedEngine(hang_or_answer) for _ in range(6)]
    async with start_data_plane(tmp_path, engines=engines, limits={"stall_timeout_s": 2}) as plane:
        assert await read_text(await plane.open_stream()) == "whole"


@pytest.mark.parametrize(("token_counts", "expected_count"), [([50] * 4, 2), ([20, 30, 40], 4)])
async def test_withheld_output_is_blamed_only_for_failures_at_the_same_token(
    tmp_path, token_counts, expected_count
):
    def write_call(generation):
        index = sum(len(engine.requests) for engine in engines) - 1
        if index == len(token_counts):
            generation.finish()
        else:
            if not index:
                generation.add_text("a")
                asyncio.get_running_loop().call_later(0.1, generation.add_text, "b")
            asyncio.get_running_loop().call_later(0.2, generation.record_tokens, token_counts[index], None)
            asyncio.get_running_loop().call_later(0.6, generation.cut, "engine_failure")

    engines = [ScriptedEngine(write_call) for _ in range(4)]
    async with start_data_plane(tmp_path, engines=engines, replica={"tokens_per_s": 1}) as plane:
        reply = await plane.exchange(format_request({"prompt": "a", "max_tokens": 100, "stream": True}))
    assert (b"engine_failed" if expected_count == 2 else b"[DONE]") in reply
    assert sum(len(engine.requests) for engine in engines) == expected_count


async def test_suspect_does_not_wait_for_another_until_its_stall_timeout(tmp_path):
    engine = ScriptedEngine(lambda generation: generation.expect_silence())
    options = {"ttft_target_s": 600, "limits": {"stall_timeout_s": 2}, "replica": {"first_token_s": 60}}
    async with start_data_plane(tmp_path, engines=[engine], **options) as plane:
        calls = asyncio.gather(*(plane.exchange(format_request({"prompt": prompt})) for prompt in "ab"))
        for end_attempt in (lambda each: each.cut("engine_failure"), lambda each: each.finish()):
            await wait_until(lambda: len(engine.generations) == 2, 10)
            while engine.generations:
                end_attempt(engine.generations.pop())
        assert [reply.split()[1] for reply in await calls] == [b"200"] * 2


async def test_stream_that_a_replica_keeps_handing_over_waits_between_attempts(tmp_path):
    def hand_over(generation):
        if not generation.prefix:
            generation.add_text("some")
        generation.cut("handover")

    engine = ScriptedEngine(hand_over)
    async with start_data_plane(tmp_path, engines=[engine], limits={"stall_timeout_s": 1}) as plane:
        with pytest.raises(openai.APIError, match="could not be resumed"):
            await asyncio.wait_for(read_text(await plane.open_stream()), 15)
    assert len(engine.requests) < 20


@pytest.mark.parametrize("fault", ["kill", "reset", "partition"])
async def test_answer_continues_on_a_draining_replica_of_its_revision(tmp_path, fault):
    async with start_data_plane(tmp_path, 2, limits={"stall_timeout_s": 3}) as plane:
        stream, links = await plane.open_stream(max_tokens=300), list(plane.worker.dispatcher.links)
        for handle in plane.replicas:
            handle.replica.is_draining = True
        await wait_until(lambda: not any(link.is_ready for link in links))
        plane.worker._subset.apply_update(DirectoryUpdate([], [link.slot_id for link in links]))
        for link in [link for link in links if link.streams or fault != "kill"]:
            link.close()
        if fault == "partition":
            for handle in plane.replicas:
                handle.proxy.is_forwarding.clear()
            await asyncio.sleep(1)
            for handle in plane.replicas:
                # The controller terminates a draining machine that reports no stream.
                has_streams = handle.agent._build_report().stream_count
                (handle.proxy.is_forwarding.set if has_streams else handle.kill)()
        assert await read_text(stream) == get_expected_text("hello", 300)
