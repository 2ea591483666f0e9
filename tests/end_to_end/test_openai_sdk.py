"""The official SDK against a whole cluster whose replica processes die."""

import re
import signal
import urllib.request
from pathlib import Path

import openai
import pytest

from tests.audit.record import Request
from tests.audit.signals import send_signal
from tests.support.cluster import start_cluster

PROMPT = "Schreibe eine Größe: 日本語"
TOKEN_COUNT = 150
SCENARIO = {"replica": {"load_time_s": 600}, "service": {"min_ready_replicas": 3}}
"""No replacement becomes ready during the test."""


def stream_choices(client, model):
    messages = [{"role": "user", "content": PROMPT}]
    for chunk in client.chat.completions.create(
        model=model, messages=messages, max_tokens=TOKEN_COUNT, stream=True
    ):
        yield chunk.choices[0]


def test_answers_survive_killed_replicas_until_none_is_left(tmp_path):
    expected_text = Request(None, PROMPT, TOKEN_COUNT).compute_expected_texts()["content"]
    with start_cluster(tmp_path, SCENARIO) as cluster:
        client = openai.OpenAI(
            base_url=cluster.router_urls[0] + "/v1", api_key=cluster.api_key, max_retries=0
        )
        # A router prefers its own region, so the streams start on the replicas that are killed first.
        router_region = cluster.manifest["routers"][0]["region"]
        *targets, survivor = sorted(
            cluster.list_running_machines(), key=lambda machine: machine["region"] != router_region
        )

        streams = [stream_choices(client, cluster.model) for _ in range(4)]
        first_choices = [next(stream) for stream in streams]
        send_signal([machine["pid"] for machine in targets], signal.SIGKILL)
        for first_choice, stream in zip(first_choices, streams, strict=True):
            choices = [first_choice, *stream]
            assert "".join(choice.delta.content or "" for choice in choices) == expected_text
            assert choices[-1].finish_reason == "length"
        assert count_resumes(cluster) >= 1

        stream = stream_choices(client, cluster.model)
        choices = [next(stream)]
        send_signal([survivor["pid"]], signal.SIGKILL)
        with pytest.raises(openai.APIError) as raised:
            for choice in stream:
                choices.append(choice)
        assert raised.value.code == "replica_failed"
        assert not any(choice.finish_reason for choice in choices)
        assert expected_text.startswith("".join(choice.delta.content for choice in choices))

        with pytest.raises(openai.InternalServerError) as raised:
            next(stream_choices(client, cluster.model))
        assert raised.value.code == "no_replicas"
        assert int(raised.value.response.headers["retry-after"]) >= 1


def count_resumes(cluster):
    token = Path(cluster.manifest["admin_token_file"]).read_text().split()[-1]
    url = cluster.list_processes("router")[0]["admin_url"] + "/metrics"
    with urllib.request.urlopen(
        urllib.request.Request(url, None, {"Authorization": f"Bearer {token}"})
    ) as reply:
        metrics = reply.read().decode()
    return float(re.search(r"^spotmesh_router_resumes_total (\S+)", metrics, re.MULTILINE)[1])
