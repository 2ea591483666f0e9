"""Cuts a real model's answers at many events, through spotmesh, and checks what the OpenAI SDK assembles.

Usage: python sweep_cuts.py SERVER_URL [--cuts N] [--concurrency N] [--temperature T]

The server must serve, as `coder`, a model that reasons and calls tools (docs/how-to/model-servers.md).
Two replicas reach it through a proxy. For each cut, the proxy replays the start of the uncut answer and
resets the connection. The router then resumes on the other replica, and the server generates the rest.
"""

import argparse
import asyncio
import contextlib
import json
import sys
import tempfile
import warnings
from collections import Counter
from pathlib import Path

import aiohttp
import openai
from aiohttp import web
from service import MODEL, PORT, Service
from sweep_requests import REQUESTS, find_corrupted_word, find_defect

END_OF_TURN = "<|im_end|>"
MIN_CONTINUED_SHARE = 0.98
NO_TIMEOUT = aiohttp.ClientTimeout()
SLOW_REPLICA = {
    "load_time_s": 600,
    "rated_streams": 32,
    "tokens_per_s": 0.01,
    "first_token_s": 60,
    "prefill_tokens_per_s": 200,
}
LONG_TIMEOUTS = {"stall_timeout_s": 600, "opaque_timeout_s": 1800}
"""With both, the router never moves a stream of a 3B model on a few busy cores by itself."""


class CuttingProxy:
    """Reads the request's `user`, which is KIND/uncut or KIND/EVENT_COUNT."""

    def __init__(self, server_url):
        self.events_by_kind = {}
        self.last_exchanges = {}
        """The fields of the last request of each `user`, and the server's events."""
        self._server_url = server_url
        self._seen_users = set()

    async def handle_request(self, request):
        body = await request.read()
        fields = json.loads(body or "{}")
        user = fields.get("user", "")
        kind, _, cut = user.partition("/")
        is_first_attempt = user not in self._seen_users
        self._seen_users.add(user)
        if cut == "uncut" and not is_first_attempt:
            sys.exit(f"error: the uncut answer of {kind!r} was interrupted")
        response = web.StreamResponse()
        if cut.isdecimal() and is_first_attempt:
            await response.prepare(request)
            await response.write(b"".join(self.events_by_kind[kind][: int(cut)]))
            await asyncio.sleep(0.1)
            request.transport.abort()
            return response
        url, headers, reply_body = self._server_url + request.path, {"Content-Type": "application/json"}, b""
        async with aiohttp.request(
            request.method, url, data=body, headers=headers, timeout=NO_TIMEOUT
        ) as reply:
            response.set_status(reply.status)
            await response.prepare(request)
            async for data in reply.content.iter_any():
                reply_body += data
                events = [event + b"\n\n" for event in reply_body.split(b"\n\n")[:-1]]
                self.last_exchanges[user] = fields, events
                if cut == "uncut":
                    self.events_by_kind[kind] = events
                await response.write(data)
        return response


def add_delta(message, delta):
    for call in delta.get("tool_calls") or ():
        calls = message.setdefault("tool_calls", [])
        if call["index"] == len(calls):
            calls.append({"name": "", "arguments": ""})
        for name in ("name", "arguments"):
            calls[call["index"]][name] += call["function"].get(name) or ""
    for name, text in delta.items():
        if text and isinstance(text, str):
            message[name] = message.get(name, "") + text


def parse_choices(events):
    replies = [json.loads(event[6:]) for event in events if event.startswith(b"data: {")]
    return [choice for reply in replies for choice in reply["choices"]]


def build_prefix_message(proxy, kind, cut):
    """Return the part of the answer that the server was given."""
    request, (fields, _) = REQUESTS[kind], proxy.last_exchanges[f"{kind}/{cut}"]
    message = {}
    if token_ids := fields.get("kv_transfer_params", {}).get("prompt_token_ids"):
        uncut_events = proxy.events_by_kind[kind]
        given_ids = json.loads(uncut_events[0][6:])["prompt_token_ids"]
        for choice in parse_choices(uncut_events):
            if given_ids != token_ids:
                given_ids += choice.get("token_ids") or []
                add_delta(message, choice["delta"])
    elif "prompt" in fields:
        add_delta(message, {"content": fields["prompt"].removeprefix(request["prompt"])})
    elif (last := fields["messages"][-1])["role"] == "assistant":
        prefill = request["messages"][-1]["content"] if request.get("continue_final_message") else ""
        add_delta(message, last | {"content": last["content"].removeprefix(prefill)})
        if message.get("content") and "reasoning_content" in message:
            message["reasoning_content"] += "\n"
    return message


def build_expected_message(proxy, kind, cut):
    """Return the prefix that the server was given, followed by what it then generated."""
    message, (fields, events) = build_prefix_message(proxy, kind, cut), proxy.last_exchanges[f"{kind}/{cut}"]
    choices = parse_choices(events)
    for choice in choices:
        add_delta(message, choice.get("delta", {"content": choice.get("text")}))
    if fields.get("include_stop_str_in_output") and "content" in message:
        message["content"] = message["content"].removesuffix(choices[-1].get("stop_reason") or END_OF_TURN)
    return message | ({"role": "assistant"} if "messages" in fields else {})


async def fetch_answer(client, kind, cut, temperature):
    """Return the assembled message, the finish reason and the usage."""
    fields = REQUESTS[kind] | {"temperature": temperature, "user": f"{kind}/{cut}"}
    options = {
        "model": MODEL,
        "stream": True,
        "stream_options": {"include_usage": True},
        "extra_body": fields,
    }
    if "messages" in fields:
        stream = await client.chat.completions.create(messages=fields["messages"], **options)
    else:
        stream = await client.completions.create(prompt=fields["prompt"], **options)
    message, finish_reason, usage = {}, None, None
    async for event in stream:
        usage = event.usage or usage
        for choice in event.choices:
            finish_reason = choice.finish_reason or finish_reason
            add_delta(message, choice.delta.to_dict() if "messages" in fields else {"content": choice.text})
    return message, finish_reason, (usage.prompt_tokens, usage.completion_tokens)


async def judge_cut(client, proxy, kind, cut, temperature, uncut):
    try:
        answer = await fetch_answer(client, kind, cut, temperature)
    except openai.APIError as error:
        print(f"{kind}/{cut}: error: {error.message}", flush=True)
        return "error"
    if answer == uncut:
        return "identical"
    (message, _, usage), (uncut_message, _, uncut_usage) = answer, uncut
    defect = find_defect(REQUESTS[kind], message, uncut_message)
    if not temperature:
        defect = defect or find_corrupted_word(build_prefix_message(proxy, kind, cut), message, uncut_message)
    if message != build_expected_message(proxy, kind, cut):
        defect = "not the prefix that the server continued, plus its continuation"
    if usage[0] != uncut_usage[0] or usage[1] > REQUESTS[kind]["max_tokens"]:
        defect = "wrong usage"
    text, uncut_text = (json.dumps(item, ensure_ascii=False) for item in (answer, uncut))
    is_equal = [first == second for first, second in zip(text, uncut_text, strict=False)]
    offset = max(0, [*is_equal, False].index(False) - 30)
    print(f"{kind}/{cut}: {defect or 'different'}\n  uncut {uncut_text[offset:][:100]}", flush=True)
    print(f"  cut   {text[offset:][: 1000 if defect else 100]}", flush=True)
    return "wrong" if defect else "different"


async def sweep_cuts(client, proxy, cut_count, temperature, concurrency):
    semaphore = asyncio.Semaphore(concurrency)

    async def run_limited(coroutine):
        async with semaphore:
            return await coroutine

    async def sweep_kind(kind):
        uncut = await run_limited(fetch_answer(client, kind, "uncut", temperature))
        print(f"{kind}: {uncut}", flush=True)
        cuts = range(1, len(proxy.events_by_kind[kind]))
        count = min(len(cuts), -(-cut_count // len(REQUESTS)))
        cuts = [cuts[position * len(cuts) // count] for position in range(count)]
        counts = Counter(
            await asyncio.gather(
                *(run_limited(judge_cut(client, proxy, kind, cut, temperature, uncut)) for cut in cuts)
            )
        )
        print(f"== {kind}: {dict(counts)}", flush=True)
        return counts

    return sum(await asyncio.gather(*map(sweep_kind, REQUESTS)), Counter())


async def run_sweep(options):
    proxy = CuttingProxy(options.server_url.rstrip("/"))
    runner = web.ServerRunner(web.Server(proxy.handle_request, handler_cancellation=True))
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    directory = Path(tempfile.mkdtemp(prefix="spotmesh-sweep-"))
    print(f"logs are in {directory}", flush=True)
    with contextlib.ExitStack() as stack:
        engine = {"url": f"http://127.0.0.1:{runner.addresses[0][1]}"}
        service = Service(
            directory,
            stack,
            engine=engine,
            replica=SLOW_REPLICA,
            limits=LONG_TIMEOUTS,
            ttft_target_s=600,
            max_replicas=2,
        )
        await asyncio.to_thread(service.wait_until_healthy)
        base_url = f"http://127.0.0.1:{PORT}/v1"
        async with openai.AsyncOpenAI(base_url=base_url, api_key=service.api_key, max_retries=8) as client:
            totals = await sweep_cuts(client, proxy, options.cuts, options.temperature, options.concurrency)
        resume_count = service.count_resumes()
    await runner.cleanup()
    print(f"== {totals.total()} cuts, {resume_count:.0f} resumes: {dict(totals)}")
    return not totals["wrong"] and 1 - totals["error"] / totals.total() >= MIN_CONTINUED_SHARE


if __name__ == "__main__":
    warnings.simplefilter("ignore", DeprecationWarning)
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("server_url")
    parser.add_argument("--cuts", type=int, default=240)
    parser.add_argument("--concurrency", type=int, default=4)
    parser.add_argument("--temperature", type=float, default=0.0)
    sys.exit(0 if asyncio.run(run_sweep(parser.parse_args())) else 1)
