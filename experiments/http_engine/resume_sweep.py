"""Resumes a real server's greedy answers at every event boundary, and counts how many match the uncut ones.

Usage, from the repository's root: python -m experiments.http_engine.resume_sweep URL
"""

import asyncio
import logging
import sys
from collections import Counter

from spotmesh.agent.http_engine.engine import HttpEngine
from spotmesh.config.engine import EngineConfig
from spotmesh.protocol.frames import CHUNK_TERMINATOR, decode_chunks
from tests.http_engine.harness import run_generation

QUESTIONS = [
    "Write a Python class for a stack.",
    "Write a bash script that renames files.",
    "Translate into Japanese: good morning, my friend.",
]


async def sweep_boundaries(url):
    engine = HttpEngine(EngineConfig(url=url), "model", "1")
    await engine.wait_until_ready()
    print(engine._traits)
    for question in QUESTIONS:
        messages = [{"role": "user", "content": question}]
        body = {"messages": messages, "stream": True, "temperature": 0, "max_tokens": 48}
        uncut, expected_outcome = await run_generation(engine, body)
        chunks = uncut.chunks.split(CHUNK_TERMINATOR)[:-1]
        counts = Counter()
        for count, token_count in enumerate(uncut.token_totals, start=1):
            resumed, outcome = await run_generation(
                engine, body, decode_chunks(b"".join(chunks[:count])), token_count
            )
            if isinstance(outcome, str):
                counts[outcome] += 1
            elif resumed.text != uncut.text:
                counts["other text"] += 1
                print(f"  {resumed.request.prefix[-20:]!r} | {decode_chunks(resumed.chunks)[:30]!r}")
            else:
                counts["identical" if outcome == expected_outcome else "other usage"] += 1
        print(f"{question} {dict(counts)}", flush=True)
    await engine.close()


if __name__ == "__main__":
    logging.disable()
    asyncio.run(sweep_boundaries(sys.argv[1]))
