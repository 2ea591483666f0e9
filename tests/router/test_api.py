import asyncio
import json
import ssl

import aiohttp
import openai
import pytest

from spotmesh.router.messages import ApiKeys
from spotmesh.runtime.certificates import create_authority
from tests.support.data_plane import (
    API_KEY,
    MODEL,
    OTHER_API_KEY,
    format_request,
    get_expected_text,
    read_text,
    start_data_plane,
    wait_until,
)

PROMPT = 'naïve "quotes" \\ and\nnewlines 日本語'


async def test_sdk_gets_exact_answers_from_both_endpoints_streaming_or_not(tmp_path):
    expected = get_expected_text(PROMPT, 12)
    async with start_data_plane(tmp_path) as plane:
        stream = await plane.open_stream(PROMPT, 12, stream_options={"include_usage": True})
        events = [event async for event in stream]
        assert [len(event.choices) for event in events] == [1] * 13 + [0]
        assert "".join(event.choices[0].delta.content for event in events[:12]) == expected
        assert events[0].choices[0].delta.role == "assistant"
        assert [event.choices[0].finish_reason for event in events[:13]] == [None] * 12 + ["length"]
        assert events[-1].usage.completion_tokens == 12
        assert {(event.id, event.model) for event in events} == {(events[0].id, MODEL)}

        messages = [{"role": "user", "content": PROMPT}]
        chat = await plane.client.chat.completions.create(model=MODEL, messages=messages, max_tokens=12)
        assert (chat.choices[0].message.content, chat.usage.completion_tokens) == (expected, 12)

        completion = await plane.client.completions.create(model=MODEL, prompt=PROMPT, max_tokens=12)
        assert (completion.choices[0].text, completion.choices[0].finish_reason) == (expected, "length")

        stream = await plane.client.completions.create(model=MODEL, prompt=PROMPT, max_tokens=12, stream=True)
        assert "".join([event.choices[0].text async for event in stream]) == expected

        assert [model.id async for model in plane.client.models.list()] == [MODEL]
        assert (await plane.client.models.retrieve(MODEL)).id == MODEL


async def test_request_id_completes_once_per_api_key(tmp_path):
    async with start_data_plane(tmp_path) as plane:
        first = await plane.open_stream(max_tokens=150, request_id="id-1")
        assert first.response.headers["x-request-id"] == "id-1"
        with pytest.raises(openai.ConflictError) as in_progress:
            await plane.open_stream(request_id="id-1")
        assert in_progress.value.response.headers["x-should-retry"] == "true"
        assert await read_text(first) == get_expected_text("hello", 150)
        with pytest.raises(openai.ConflictError) as completed:
            await plane.open_stream(request_id="id-1")
        assert completed.value.response.headers["x-should-retry"] == "false"

        plane.client.api_key = OTHER_API_KEY
        assert await read_text(await plane.open_stream(request_id="id-1")) == get_expected_text("hello", 20)


async def test_hang_up_cancels_the_generation_and_frees_the_request_id(tmp_path):
    async with start_data_plane(tmp_path) as plane:
        stream = await plane.open_stream(max_tokens=30_000, request_id="id-1")
        await read_text(stream, 3)
        await stream.close()
        await wait_until(lambda: plane.replicas[0].replica.stream_count == 0)
        await asyncio.sleep(0.2)
        assert await read_text(await plane.open_stream(request_id="id-1")) == get_expected_text("hello", 20)


async def test_minted_id_cannot_be_sent_back(tmp_path):
    async with start_data_plane(tmp_path) as plane:
        stream = await plane.open_stream()
        await read_text(stream)
        with pytest.raises(openai.BadRequestError, match="reserved"):
            await plane.open_stream(request_id=stream.response.headers["x-request-id"])


async def test_without_a_ledger_no_marker_is_sent_and_requests_with_ids_are_refused(tmp_path):
    async with start_data_plane(tmp_path) as plane:
        stream = await plane.open_stream(max_tokens=100, request_id="id-1")
        plane.ledger_task.cancel()
        finish_reasons = []
        with pytest.raises(openai.APIError, match="ledger"):
            async for event in stream:
                finish_reasons.append(event.choices[0].finish_reason)
        assert finish_reasons == [None] * 100
        with pytest.raises(openai.InternalServerError, match="ledger") as refusal:
            await plane.open_stream(request_id="id-2")
        assert "retry-after" in refusal.value.response.headers
        assert b" 503 " in await plane.exchange(b"GET /readyz HTTP/1.0\r\n\r\n")
        assert await read_text(await plane.open_stream()) == get_expected_text("hello", 20)


BAD_REQUESTS = [
    (b"\x16\x03\x01 not HTTP\r\n\r\n", 400, "invalid_http"),
    (b"POST /v1/completions HTTP/1.1\r\nContent-Length: 9\r\n\r\n", 401, "invalid_api_key"),
    (format_request({"prompt": "a"}).replace(API_KEY.encode(), b"wrong"), 401, "invalid_api_key"),
    (format_request({"prompt": "a"}, path="/v1/embeddings"), 404, "unknown_path"),
    (format_request({"prompt": "a"}, path="/v1/models"), 405, "method_not_allowed"),
    (format_request({"prompt": "a", "model": "other"}), 404, "model_not_found"),
    (format_request(b"{"), 400, "invalid_body"),
    (format_request(b'{"model": "\xff"}'), 400, "invalid_body"),
    (format_request(b'{"metadata": ' + b"[" * 200_000), 400, "invalid_body"),
    (format_request({"prompt": 5}), 400, "invalid_body"),
    (format_request({}), 400, "missing_field"),
    (format_request({"messages": []}, path="/v1/chat/completions"), 400, "missing_field"),
    (format_request({"prompt": "a", "n": 17}), 400, "invalid_value"),
    (format_request({"prompt": ["a"] * 9, "best_of": 2}), 400, "invalid_value"),
    (format_request({"prompt": "a", "n_cmpl": 17}), 400, "invalid_value"),
    (format_request({"prompt": "a", "max_tokens": 0}), 400, "invalid_value"),
    (format_request({"prompt": "a", "max_tokens": 10**9}), 400, "invalid_value"),
    (format_request({"prompt": "a", "max_tokens": 1, "n_predict": 32_769}), 400, "invalid_value"),
    (format_request({"prompt": "a", "max_tokens": 1, "n_predict": -1}), 400, "invalid_value"),
    (format_request({"prompt": "a", "n_predict": 1e9}), 400, "invalid_body"),
    (format_request({"prompt": "a"}, headers=f"X-Request-Id: {'x' * 256}\r\n"), 400, "invalid_request_id"),
    (format_request({"prompt": "a"}, headers="X-Request-Id: é\r\n"), 400, "invalid_request_id"),
    (format_request({"prompt": "a" * 2_000_000}), 413, "body_too_large"),
    (format_request({"prompt": "a"}, headers=f"Cookie: {'x' * 20_000}\r\n"), 431, "headers_too_large"),
    (b"GET / HTTP/1.1\r\nCookie: " + b"x" * 1_000_000, 431, "headers_too_large"),
    (format_request({"prompt": "a"})[:-3], 408, "request_timeout"),
    (
        format_request({"prompt": "a", "stream": True}).replace(b"HTTP/1.1", b"HTTP/1.0"),
        400,
        "http_version_not_supported",
    ),
]


async def test_bad_requests_get_errors_that_name_the_cause_and_disturb_no_stream(tmp_path):
    async with start_data_plane(tmp_path, limits={"request_timeout_s": 1}) as plane:
        bystander = await plane.open_stream(max_tokens=200)
        for data, status, code in BAD_REQUESTS:
            head, _, body = (await plane.exchange(data)).partition(b"\r\n\r\n")
            assert (int(head.split()[1]), json.loads(body)["error"]["code"]) == (status, code)
        assert await read_text(bystander) == get_expected_text("hello", 200)


async def test_pipelined_chunked_and_upgrade_requests_are_answered_in_order(tmp_path):
    body = json.dumps({"model": MODEL, "prompt": "b", "max_tokens": 2}).encode()
    chunked = b"POST /v1/completions HTTP/1.1\r\nAuthorization: bearer %b\r\n" % API_KEY.encode()
    chunked += b"Transfer-Encoding: chunked\r\n\r\n%x\r\n%b\r\n0\r\n\r\n" % (len(body), body)
    upgrade = "Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\n"
    data = format_request({"prompt": "a", "max_tokens": 30}, headers=upgrade, closes=False) + chunked
    async with start_data_plane(tmp_path) as plane:
        reply = await plane.exchange(data + format_request({"prompt": "c", "max_tokens": 1}))
    bodies = [json.loads(part.partition(b"\r\n\r\n")[2]) for part in reply.split(b"HTTP/1.1 200 OK")[1:]]
    expected = [get_expected_text("a", 30), get_expected_text("b", 2), get_expected_text("c", 1)]
    assert [body["choices"][0]["text"] for body in bodies] == expected


async def test_connections_past_the_limit_are_refused(tmp_path):
    async with start_data_plane(tmp_path, limits={"max_connections_per_worker": 3}) as plane:
        await wait_until(lambda: plane.supervisor.report.connection_count == 0)
        connections = [await plane.connect() for _ in range(3)]
        reply = await plane.exchange(b"")
        assert b"too_many_connections" in reply and b"Retry-After" in reply
        for _, writer in connections:
            writer.close()


async def test_removed_api_key_stops_working_and_its_open_stream_finishes(tmp_path):
    async with start_data_plane(tmp_path) as plane:
        stream = await plane.open_stream(max_tokens=50)
        plane.supervisor.send(ApiKeys(frozenset([OTHER_API_KEY.encode()])))
        assert await read_text(stream) == get_expected_text("hello", 50)
        with pytest.raises(openai.AuthenticationError):
            await plane.open_stream()


async def test_client_tls_carries_large_requests_and_streams(tmp_path):
    authority = create_authority(tmp_path / "tls")
    certificate = authority.issue_server_certificate("router", ["127.0.0.1"])
    tls = {"certificate_file": certificate.certificate_file, "key_file": certificate.key_file}
    prompt = "x" * 500_000
    async with (
        start_data_plane(tmp_path, router={"tls": tls}) as plane,
        aiohttp.request(
            "POST",
            f"https://{plane.address}/v1/completions",
            json={"model": MODEL, "prompt": prompt, "max_tokens": 10, "stream": True},
            headers={"Authorization": f"Bearer {API_KEY}"},
            ssl=ssl.create_default_context(cafile=authority.ca_file),
        ) as response,
    ):
        *events, done = (await response.text()).removesuffix("\n\n").split("\n\n")
    assert done == "data: [DONE]"
    assert "".join(json.loads(event[6:])["choices"][0]["text"] for event in events) == get_expected_text(
        prompt, 10
    )


async def test_stopping_worker_finishes_its_streams_and_accepts_no_connection(tmp_path):
    async with start_data_plane(tmp_path) as plane:
        stream = await plane.open_stream(max_tokens=100, request_id="id-1")
        plane.worker_task.cancel()
        assert await read_text(stream) == get_expected_text("hello", 100)
        with pytest.raises(ConnectionRefusedError):
            await plane.connect()
        await asyncio.wait_for(plane.worker_task, 30)


@pytest.mark.parametrize(
    ("headers", "expected_header"),
    [("", b"Connection: close"), ("Sec-Fetch-Mode: cors\r\n", b"Keep-Alive: timeout=1")],
)
async def test_draining_worker_announces_a_close_in_a_way_that_hides_no_cut(
    tmp_path, headers, expected_header
):
    async with start_data_plane(tmp_path) as plane:
        reader, writer = await plane.connect()
        request = format_request(
            {"prompt": "p", "max_tokens": 50, "stream": True}, headers=headers, closes=False
        )
        writer.write(request)
        await reader.readuntil(b"data: ")
        plane.worker_task.cancel()
        await reader.readuntil(b"[DONE]\n\n\r\n0\r\n\r\n")
        writer.write(request)
        head, _, body = (await reader.read()).partition(b"\r\n\r\n")
        writer.close()
    assert [line for line in head.splitlines() if line.startswith((b"Connection", b"Keep"))] == [
        expected_header
    ]
    assert b"[DONE]" in body
