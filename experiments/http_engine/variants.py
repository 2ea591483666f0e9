"""Removes one rule of the answer path at a time, and continues a real server's greedy answers after cuts.

Usage, from the repository's root: python -m experiments.http_engine.variants URL VARIANT KIND...
The kinds are those of examples/real_engine/sweep_requests.py, and the server is started as for that sweep.
"""

import asyncio
import dataclasses
import logging
import sys
from collections import Counter

from examples.real_engine.sweep_requests import REQUESTS, find_defect
from spotmesh.agent.answer import held_text
from spotmesh.config.engine import WITHHELD_OUTPUTS
from tests.agent.http_engine.harness import STREAM_FIELDS, attach_engine, run_generation

VARIANTS = ("product", "live", "whitespace-delivered", "messages-only")
MAX_CUT_COUNT = 32


async def judge_cut(engine, kind, body, uncut, output_count):
    resumed, outcome = await run_generation(engine, body, uncut, output_count)
    if outcome != "finished":
        return "error"
    if resumed.message == uncut.message:
        return "identical"
    print(f"  {resumed.message}")
    return "wrong" if find_defect(REQUESTS[kind], resumed.message, uncut.message) else "different"


async def run_variant(url, variant, *kinds):
    assert variant in VARIANTS, VARIANTS
    if variant == "whitespace-delivered":
        held_text._WHITESPACE = frozenset()
    async with attach_engine(url, () if variant == "live" else WITHHELD_OUTPUTS) as engine:
        if variant == "messages-only":
            engine.traits = dataclasses.replace(
                engine.traits, continues_token_ids=False, delays_text_for_stop=False
            )
        for kind in kinds:
            body = STREAM_FIELDS | REQUESTS[kind] | {"temperature": 0}
            uncut, _ = await run_generation(engine, body)
            silence_s = uncut.token_times[-1] - max(uncut.output_times, default=uncut.token_times[0])
            print(f"{kind}: {uncut.message}")
            print(f"  {len(uncut.token_times)} tokens, the last {silence_s:.1f} s silent")
            counts = range(1, len(uncut.outputs) + 1, 1 + len(uncut.outputs) // MAX_CUT_COUNT)
            results = await asyncio.gather(*(judge_cut(engine, kind, body, uncut, count) for count in counts))
            print(f"== {variant}, {kind}: {dict(Counter(results))}", flush=True)


if __name__ == "__main__":
    logging.disable()
    asyncio.run(run_variant(*sys.argv[1:]))
