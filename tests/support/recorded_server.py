"""Records a real model server's replies, and replays them for the same requests."""

import contextlib
import json
import lzma
import re

import aiohttp
from aiohttp import web


@contextlib.asynccontextmanager
async def serve_recording(recording_file, upstream_url=None):
    """Yield a URL. With upstream_url, forward each new request, and keep only the replies that were used."""
    is_new = upstream_url and not recording_file.exists()
    replies, used_replies = {} if is_new else json.loads(lzma.decompress(recording_file.read_bytes())), {}

    async def handle_request(request):
        body = await request.read()
        if fields := json.loads(body or "null"):
            # These depend on the API key, and change no answer.
            fields = {
                name: value for name, value in fields.items() if name not in ("cache_salt", "cache_prompt")
            }
        key = f"{request.method} {request.path} {json.dumps(fields, sort_keys=True)}"
        if upstream_url and key not in replies:
            url, headers = upstream_url + request.path, {"Content-Type": "application/json"}
            async with aiohttp.request(request.method, url, data=body, headers=headers) as reply:
                replies[key] = reply.status, await reply.text()
        if key not in replies and fields and fields.get("max_output_tokens") == 1:
            # Such a request only counts its prompt, as does the reply to the same one with another limit.
            pattern = re.escape(key).replace(re.escape('"max_output_tokens": 1'), r'"max_output_tokens": \d+')
            key = next(filter(re.compile(pattern).fullmatch, replies), key)
        status, text = used_replies[key] = replies.get(key, (500, f"no recorded reply to {key}"))
        return web.Response(status=status, text=text)

    runner = web.ServerRunner(web.Server(handle_request, access_log=None))
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    try:
        yield f"http://127.0.0.1:{runner.addresses[0][1]}"
    finally:
        await runner.cleanup()
    if upstream_url:
        recording_file.write_bytes(lzma.compress(json.dumps(used_replies, indent=0).encode()))
