"""Configures two llama.cpp replicas from `spotmesh profile`, and has aiperf send them their rated load.

Usage: python check_profile.py CACHE_DIRECTORY AIPERF (run.sh fills that directory). It needs six idle cores.
"""

import contextlib
import json
import subprocess
import sys
import tempfile
from pathlib import Path

import yaml
from service import MODEL, PORT, SPOTMESH, Service

PROMPT_TOKENS, OUTPUT_TOKENS = 100, 32
TTFT_TARGET_S = 1.5
REPLICA_COUNT = 2
DURATION_S = 25


def profile_engine(directory, engine):
    subprocess.check_output([*SPOTMESH, "init", directory, "--model", MODEL])
    config_file = directory / "spotmesh.yaml"
    config_file.write_text(yaml.safe_dump(yaml.safe_load(config_file.read_text()) | {"engine": engine}))
    options = f"--prompt-tokens {PROMPT_TOKENS} --output-tokens {OUTPUT_TOKENS} --min-tokens-per-s 8"
    output = subprocess.check_output(
        [*SPOTMESH, "profile", "--config", config_file, *options.split()], text=True
    )
    print(output, flush=True)
    return yaml.safe_load(output)["replica"]


def main(cache_directory, aiperf):
    directory = Path(tempfile.mkdtemp(prefix="spotmesh-profile-"))
    command = [f"{cache_directory}/llama/bin/llama-server", "--model", f"{cache_directory}/model.gguf"]
    command += [
        "--port",
        "{port}",
        "--threads",
        "2",
        "--parallel",
        "12",
        "--ctx-size",
        "6144",
        "--log-disable",
    ]
    engine = {"url": "http://127.0.0.1:{port}", "command": command}
    replica = profile_engine(directory / "profile", engine)
    with contextlib.ExitStack() as stack:
        service = Service(
            directory / "service", stack, engine=engine, replica=replica, max_replicas=REPLICA_COUNT
        )
        service.wait_until_healthy()
        options = (
            f"profile --model {MODEL} --url 127.0.0.1:{PORT} --endpoint-type chat --streaming --ui-type none "
            f"--tokenizer HuggingFaceTB/SmolLM2-135M-Instruct --isl {PROMPT_TOKENS} --osl {OUTPUT_TOKENS} "
            f"--extra-inputs ignore_eos:true --concurrency {REPLICA_COUNT * replica['rated_streams']} "
            f"--concurrency-ramp-duration 5 --num-dataset-entries 500 --benchmark-duration {DURATION_S} "
            f"--api-key {service.api_key} --artifact-dir {directory}/aiperf"
        )
        subprocess.run([aiperf, *options.split()], cwd=directory, check=True, stdout=subprocess.DEVNULL)
    results = json.loads((directory / "aiperf/profile_export_aiperf.json").read_text())
    ttft_ms, error_count = (
        results["time_to_first_token"],
        (results.get("error_request_count") or {}).get("avg", 0),
    )
    print(f"{results['request_count']['avg']:.0f} answers, {error_count:.0f} errors; logs are in {directory}")
    print(f"TTFT p50 {ttft_ms['p50']:.0f} ms, p99 {ttft_ms['p99']:.0f} ms")
    print(f"tokens/s per stream, p50: {results['output_token_throughput_per_user']['p50']:.1f}")
    sys.exit(0 if ttft_ms["p99"] <= 1000 * TTFT_TARGET_S and not error_count else "FAIL")


if __name__ == "__main__":
    main(*sys.argv[1:])
