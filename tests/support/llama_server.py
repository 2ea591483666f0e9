"""Stands in for the `llama-server` program in the tutorial's test. It ignores every option but --port."""

import asyncio
import sys

from tests.support.model_server import ANSWER, ModelServer

# It fits into the token limit of ask.py, and is still being generated when the tutorial kills a process.
LONG_ANSWER = ANSWER * 6
TOKEN_INTERVAL_S = 0.03


async def serve_model(port):
    server = ModelServer(answer=LONG_ANSWER, token_interval_s=TOKEN_INTERVAL_S)
    await server.start(port)
    await server.server.serve_forever()


if __name__ == "__main__":
    asyncio.run(serve_model(int(sys.argv[sys.argv.index("--port") + 1])))
