import asyncio
import contextlib
import gzip
import json
import socket
import ssl

import aiohttp
import openai
import pytest

from spotmesh.config.base import split_address
from spotmesh.router.telemetry.messages import ApiKeys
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
        *choices, last_choice = [choice for event in events[:-1] for choice in event.choices]
        assert "".join(choice.delta.content for choice in choices) == expected
        assert events[0].choices[0].delta.role == "assistant"
        assert ({choice.finish_reason for choice in choices}, last_choice.finish_reason) == ({None}, "length")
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
        assert set(finish_reasons) == {None}
        with pytest.raises(openai.InternalServerError, match="ledger") as refusal:
            await plane.open_stream(request_id="id-2")
        assert "retry-after" in refusal.value.response.headers
        await wait_until(lambda: plane.supervisor.report.ledger_error)
        assert b" 200 " in await plane.exchange(b"GET /readyz HTTP/1.0\r\n\r\n")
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
    (format_request({"prompt": "a"}, headers=f"Idempotency-Key: {'x' * 256}\r\n"), 400, "invalid_request_id"),
    (format_request({"prompt": "a"}, headers="Idempotency-Key: é\r\n"), 400, "invalid_request_id"),
    (format_request({"prompt": [1, "a"]}), 400, "invalid_value"),
    (
        format_request({"input": "a", "previous_response_id": "r"}, path="/v1/responses"),
        400,
        "unsupported_parameter",
    ),
    (format_request({"max_tokens": 5}, path="/v1/messages"), 400, "missing_field"),
    (
        format_request(gzip.compress(b"{}"), headers="Content-Encoding: gzip\r\n"),
        415,
        "unsupported_content_encoding",
    ),
    (b"GET /healthz HTTP/1.1\r\nContent-Length: 9\r\n\r\n", 400, "invalid_http"),
    (format_request({"prompt": "a" * 17_000_000}), 413, "body_too_large"),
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
            assert b"\r\nx-request-id: spotmesh-" in head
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


async def test_connections_without_a_key_give_way_and_the_others_are_limited(tmp_path):
    request = format_request({"prompt": "a", "max_tokens": 1}, closes=False)
    async with start_data_plane(tmp_path, limits={"max_connections_per_worker": 3}) as plane:
        await wait_until(lambda: plane.supervisor.report.connection_count == 0)
        connections = [await plane.connect() for _ in range(10)]
        for _ in range(3):
            connections.append(await plane.connect())
            reader, writer = connections[-1]
            writer.write(request)
            assert await reader.readline() == b"HTTP/1.1 200 OK\r\n"
        reply = await plane.exchange(b"")
        assert b"too_many_connections" in reply and b"Retry-After" in reply
        for _, writer in connections:
            writer.close()


async def test_removed_api_key_stops_working_and_its_open_stream_finishes(tmp_path):
    async with start_data_plane(tmp_path) as plane:
        stream = await plane.open_stream(max_tokens=50)
        plane.supervisor.send(ApiKeys(frozenset(), removed_keys=frozenset([API_KEY.encode()])))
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
    [
        ("", b"Connection: close"),
        ("Sec-Fetch-Mode: cors\r\n", b"Keep-Alive: timeout=1"),
        ("Sec-Fetch-Mode: cors\r\nSec-Fetch-Site: cross-site\r\n", b"Connection: close"),
    ],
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


@pytest.mark.parametrize(("id_headers", "second_status"), [([], b"200"), (["X-Request-Id"], b"409")])
async def test_tracing_header_is_echoed_and_is_a_request_id_only_if_configured(
    tmp_path, id_headers, second_status
):
    request = format_request({"prompt": "a", "max_tokens": 1}, headers="X-Request-Id: trace-1\r\n")
    async with start_data_plane(tmp_path, limits={"request_id_headers": id_headers}) as plane:
        replies = [await plane.exchange(request) for _ in range(2)]
    assert [reply.split()[1] for reply in replies] == [b"200", second_status]
    assert all(b"\r\nx-request-id: trace-1\r\n" in reply for reply in replies)


async def test_quoted_uuid7_is_recognized(tmp_path):
    async with start_data_plane(tmp_path) as plane:
        with pytest.raises(openai.BadRequestError, match="UUIDv7"):
            await plane.open_stream(request_id='"ffffffff-0000-7000-8000-000000000000"')


async def test_unusual_but_valid_requests_are_served(tmp_path):
    fields = {"prompt": "a", "max_tokens": 2}
    request, body = format_request(fields), json.dumps({"model": MODEL, **fields}).encode()
    length = b"Content-Length: %d" % len(body)
    variants = [
        *(
            format_request(fields, path=path)
            for path in ("/v1//completions", "/v1/completions/?api-version=1")
        ),
        format_request(fields, path="http://router/v1/completions"),
        *(request.replace(b"Authorization: Bearer", name) for name in (b"x-api-key:", b"Api-Key:")),
        request.replace(b"Authorization:", b"Authorization: Bearer other\r\nx-api-key:").replace(
            b": Bearer f", b": f"
        ),
        format_request(b"\xef\xbb\xbf" + body),
        format_request(fields | {"padding": "x" * 3_000_000}),
    ]
    async with start_data_plane(tmp_path) as plane:
        replies = [await plane.exchange(variant) for variant in variants]
        for padded in (length + b" " * 30, length.replace(b" ", b" " + b"0" * 5000)):
            reader, writer = await plane.connect()
            writer.write(request.replace(length, padded)[:-1])
            await asyncio.sleep(0.05)
            writer.write(request[-1:])
            writer.write_eof()
            replies.append(await reader.read())
            writer.close()
        for reply in replies:
            assert reply.startswith(b"HTTP/1.1 200 OK")
            assert json.loads(reply.partition(b"\r\n\r\n")[2])["choices"][0]["text"] == get_expected_text(
                "a", 2
            )

        reply = await plane.exchange(format_request({"prompt": "cut \ud83d", "max_tokens": 2}))
        assert get_expected_text("cut \ufffd", 2).encode() in reply
        reply = await plane.exchange(b"HEAD /healthz HTTP/1.0\r\n\r\n")
        assert reply.startswith(b"HTTP/1.1 200") and reply.endswith(b"\r\n\r\n")
        reply = await plane.exchange(b"OPTIONS /v1/messages HTTP/1.0\r\nOrigin: https://example.com\r\n\r\n")
        assert reply.startswith(b"HTTP/1.1 200") and b"Access-Control-Allow-Origin: *" in reply


@pytest.mark.parametrize("closes", [False, True])
async def test_half_closed_client_that_reads_late_gets_its_whole_stream(tmp_path, closes):
    limits = {"max_unread_bytes": 1000}
    async with start_data_plane(tmp_path, replica={"tokens_per_s": 5000}, limits=limits) as plane:
        reader, writer = await plane.connect()
        writer.write(format_request({"prompt": "a", "max_tokens": 5000, "stream": True}, closes=closes))
        writer.write_eof()
        await asyncio.sleep(1.5)
        reply = await reader.read()
        writer.close()
    events = [json.loads(line[6:]) for line in reply.splitlines() if line.startswith(b"data: {")]
    assert reply.startswith(b"HTTP/1.1 200 OK") and reply.endswith(b"[DONE]\n\n\r\n0\r\n\r\n")
    assert "".join(event["choices"][0]["text"] for event in events) == get_expected_text("a", 5000)


async def test_models_list_has_the_smallest_context_length(tmp_path):
    async with start_data_plane(tmp_path, replica_count=2) as plane:
        for handle, length in zip(plane.replicas, (8192, 4096), strict=True):
            handle.replica.engine.max_model_len = length
        await wait_until(lambda: all(link.max_model_len for link in plane.worker.dispatcher.links))
        assert (await plane.client.models.retrieve(MODEL)).max_model_len == 4096


@pytest.mark.parametrize("has_tls", [False, True])
async def test_hang_up_before_any_response_cancels_the_generation(tmp_path, has_tls):
    authority = create_authority(tmp_path / "tls")
    certificate = authority.issue_server_certificate("router", ["127.0.0.1"])
    tls = {"certificate_file": certificate.certificate_file, "key_file": certificate.key_file}
    context = ssl.create_default_context(cafile=authority.ca_file) if has_tls else None
    async with start_data_plane(tmp_path, router={"tls": tls if has_tls else None}) as plane:
        for close in (lambda writer: writer.close(), lambda writer: writer.transport.abort()):
            _, writer = await asyncio.open_connection(*split_address(plane.address), ssl=context)
            writer.write(format_request({"prompt": "a", "max_tokens": 30_000}))
            await wait_until(lambda: plane.worker.dispatcher.streams)
            close(writer)
            await wait_until(lambda: not plane.worker.dispatcher.streams)


@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize(
    "signal",
    [
        "fin",
        pytest.param(
            "close_notify", marks=pytest.mark.xfail(reason="known-35", raises=AssertionError, strict=True)
        ),
    ],
)
async def test_half_closed_tls_client_gets_its_answer(tmp_path, is_streaming, signal):
    def exchange():
        context = ssl.create_default_context(cafile=authority.ca_file)
        # At the end of the connection, OpenSSL 3 would otherwise write an alert to the half-closed socket.
        context.options |= ssl.OP_IGNORE_UNEXPECTED_EOF
        plain = socket.create_connection(split_address(plane.address), timeout=30)
        with context.wrap_socket(plain, server_hostname="127.0.0.1") as client:
            client.sendall(format_request({"prompt": "a", "max_tokens": 30, "stream": is_streaming}))
            if signal == "fin":
                socket.socket.shutdown(client, socket.SHUT_WR)
            else:
                client.setblocking(False)
                with contextlib.suppress(ssl.SSLWantReadError):
                    client.unwrap()
                client.settimeout(30)
            return b"".join(iter(client.recv, b""))

    authority = create_authority(tmp_path / "tls")
    certificate = authority.issue_server_certificate("router", ["127.0.0.1"])
    tls = {"certificate_file": certificate.certificate_file, "key_file": certificate.key_file}
    async with start_data_plane(tmp_path, router={"tls": tls}) as plane:
        reply = await asyncio.to_thread(exchange)
    assert reply.startswith(b"HTTP/1.1 200") and b'"finish_reason":"length"' in reply
