"""An HTTP client on raw sockets, which tells a clean end from a broken one."""

import asyncio
import json
import time
from urllib.parse import urlsplit

from tests.audit.record import COMPLETION_KINDS, TOOL_NAME, Attempt

READ_TIMEOUT_S = 10
ATTEMPT_TIMEOUT_S = 60
"""Comments reset the read timeout, so they could hide a stream that never ends."""
SLOW_READER_PAUSE_S = 5
FIELDS_BY_KIND = {
    # Tokens end in the first character of these strings, which must then be held back, but never match.
    "stop": {"stop": ["a!", "0 stop", "\n\n"]},
    "tools": {
        "tools": [{"type": "function", "function": {"name": TOOL_NAME, "parameters": {"type": "object"}}}],
        "tool_choice": "auto",
        "parallel_tool_calls": True,
    },
    "reasoning": {"reasoning_effort": "high"},
}


class HangUpError(Exception):
    pass


def format_request(request, api_key, model):
    body = {"model": model, "max_tokens": request.max_tokens, "user": request.tenant}
    body |= FIELDS_BY_KIND.get(request.kind, {})
    if is_chat := request.kind not in COMPLETION_KINDS:
        body["messages"] = [
            {"role": "assistant" if index % 2 else "user", "content": text}
            for index, text in enumerate([*request.history, request.prompt])
        ]
    else:
        body["prompt"] = request.prompt
    if request.is_flex:
        body["service_tier"] = "flex"
    if request.is_streaming:
        body |= {"stream": True, "stream_options": {"include_usage": True}}
    data = json.dumps(body).encode()
    lines = [
        f"POST /v1/{'chat/' if is_chat else ''}completions HTTP/1.1",
        "Host: audit",
        f"Authorization: Bearer {api_key}",
        "Content-Type: application/json",
        f"Content-Length: {len(data)}",
        *([f"Idempotency-Key: {request.request_id}"] if request.request_id else []),
    ]
    return "\r\n".join(lines).encode() + b"\r\n\r\n" + data


def apply_message(attempt, message):
    attempt.role += message.get("role") or ""
    pieces = [(label, message.get(label)) for label in ("reasoning_content", "content")]
    for call in message.get("tool_calls") or ():
        pieces += [("call", call["function"].get(name)) for name in ("name", "arguments")]
        if "call" not in attempt.marker_parts:
            attempt.marker_parts.append("call")
    for label, text in pieces:
        if text:
            attempt.texts[label] = attempt.texts.get(label, "") + text


def apply_payload(attempt, payload):
    """Add one event, or a whole non-streaming body, to attempt."""
    if payload == b"[DONE]":
        attempt.marker_parts.append("done")
        return
    document = json.loads(payload)
    if "error" in document:
        attempt.error_code = document["error"]["code"]
    elif document["id"] not in attempt.completion_ids:
        attempt.completion_ids.append(document["id"])
    for choice in document.get("choices", []):
        apply_message(
            attempt, choice.get("delta") or choice.get("message") or {"content": choice.get("text")}
        )
        if choice.get("finish_reason"):
            attempt.marker_parts.append("finish_reason")
            attempt.finish_reason = choice["finish_reason"]
    if usage := document.get("usage"):
        attempt.marker_parts.append("usage")
        attempt.token_counts = [usage["prompt_tokens"], usage["completion_tokens"]]
        attempt.cached_token_count = usage.get("prompt_tokens_details", {}).get("cached_tokens", 0)


async def record_arrival(attempt, previous_content_at):
    now = time.time()
    attempt.longest_gap_s = max(attempt.longest_gap_s, now - (previous_content_at or now))
    if previous_content_at is None:
        attempt.first_content_at = now
        if attempt.is_slow_reader:
            await asyncio.sleep(SLOW_READER_PAUSE_S)
    return now


async def read_events(reader, attempt, hang_up_after_tokens):
    buffer, previous_content_at = b"", None
    while True:
        async with asyncio.timeout(READ_TIMEOUT_S):
            size = int(await reader.readuntil(b"\r\n"), 16)
            buffer += (await reader.readexactly(size + 2))[:-2]
        if size == 0:
            return
        *events, buffer = buffer.split(b"\n\n")
        previous_count = attempt.token_count
        for event in events:
            if event.startswith(b":"):
                attempt.comment_count += 1
            else:
                apply_payload(attempt, event.removeprefix(b"data: "))
        # A tool call is withheld until the answer is whole, so its arrival is not timed.
        if attempt.token_count > previous_count and "call" not in attempt.texts:
            previous_content_at = await record_arrival(attempt, previous_content_at)
        if hang_up_after_tokens and attempt.token_count >= hang_up_after_tokens:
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
        async with asyncio.timeout(ATTEMPT_TIMEOUT_S):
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
