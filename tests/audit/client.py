"""An HTTP client on raw sockets, which tells a clean end from a broken one."""

import asyncio
import json
import time
from urllib.parse import urlsplit

from tests.audit.record import Attempt

READ_TIMEOUT_S = 10
SLOW_READER_PAUSE_S = 5


class HangUpError(Exception):
    pass


def format_request(request, api_key, model):
    body = {"model": model, "max_tokens": request.max_tokens, "user": request.tenant}
    if request.is_chat:
        body["messages"] = [{"role": "user", "content": request.prompt}]
    else:
        body["prompt"] = request.prompt
    if request.is_streaming:
        body |= {"stream": True, "stream_options": {"include_usage": True}}
    data = json.dumps(body).encode()
    lines = [
        f"POST /v1/{'chat/' if request.is_chat else ''}completions HTTP/1.1",
        "Host: audit",
        f"Authorization: Bearer {api_key}",
        "Content-Type: application/json",
        f"Content-Length: {len(data)}",
        *([f"Idempotency-Key: {request.request_id}"] if request.request_id else []),
    ]
    return "\r\n".join(lines).encode() + b"\r\n\r\n" + data


def apply_payload(attempt, payload):
    """Add one event, or a whole non-streaming body, to attempt."""
    if payload == b"[DONE]":
        attempt.marker_parts.append("done")
        return
    document = json.loads(payload)
    if "error" in document:
        attempt.error_code = document["error"]["code"]
    for choice in document.get("choices", []):
        message = choice.get("delta") or choice.get("message") or {}
        attempt.text += message.get("content") or choice.get("text") or ""
        if choice.get("finish_reason"):
            attempt.marker_parts.append("finish_reason")
    if document.get("usage"):
        attempt.marker_parts.append("usage")
        attempt.completion_tokens = document["usage"]["completion_tokens"]


async def read_events(reader, attempt, hang_up_after_tokens):
    buffer, previous_content_at = b"", None
    while True:
        async with asyncio.timeout(READ_TIMEOUT_S):
            size = int(await reader.readuntil(b"\r\n"), 16)
            buffer += (await reader.readexactly(size + 2))[:-2]
        if size == 0:
            return
        *events, buffer = buffer.split(b"\n\n")
        previous_length = len(attempt.text)
        for event in events:
            apply_payload(attempt, event.removeprefix(b"data: "))
        if len(attempt.text) == previous_length:
            continue
        now = time.time()
        attempt.longest_gap_s = max(attempt.longest_gap_s, now - (previous_content_at or now))
        if previous_content_at is None:
            attempt.first_content_at = now
            if attempt.is_slow_reader:
                await asyncio.sleep(SLOW_READER_PAUSE_S)
        previous_content_at = now
        if hang_up_after_tokens and attempt.text.count(" ") >= hang_up_after_tokens:
            raise HangUpError


async def read_response(reader, attempt, hang_up_after_tokens):
    # A non-streaming answer is silent during a stall, a resume and the commit, one after the other.
    async with asyncio.timeout(READ_TIMEOUT_S if attempt.request.is_streaming else 3 * READ_TIMEOUT_S):
        status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
        attempt.status = int(status_line.split()[1])
        attempt.headers = {name.lower(): value for name, value in (line.split(": ", 1) for line in lines)}
        if "content-length" in attempt.headers:
            apply_payload(attempt, await reader.readexactly(int(attempt.headers["content-length"])))
            return
    await read_events(reader, attempt, hang_up_after_tokens)


async def send_request(manifest, router, request, *, hang_up_after_tokens=0, is_slow_reader=False):
    """Return the Attempt. manifest is cluster.json, and router one of its `routers`."""
    attempt = Attempt(request, router["name"], time.time(), is_slow_reader=is_slow_reader)
    url, writer = urlsplit(router["url"]), None
    try:
        async with asyncio.timeout(READ_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(url.hostname, url.port)
        attempt.sent_at = time.time()
        writer.write(format_request(request, manifest["api_key"], manifest["model"]))
        await read_response(reader, attempt, hang_up_after_tokens)
        attempt.ending = "clean"
    except HangUpError:
        attempt.ending = "hang_up"
    except TimeoutError:
        attempt.ending = "timeout"
    except (OSError, asyncio.IncompleteReadError):
        attempt.ending = "broken" if writer else "connect_failed"
    finally:
        attempt.ended_at = time.time()
        if writer:
            writer.close()
    return attempt
