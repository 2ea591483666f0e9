"""From a worker's buffer to a bill."""

import errno
import gzip
import os
import random
import stat
from unittest.mock import patch

import msgspec
import pytest
from typer.testing import CliRunner

from spotmesh.agent.answer.transcript import RESTART_ENTRY, SEAL_ENTRY, Entry, encode_entry
from spotmesh.agent.http_engine.responses.continuation import Entry as ResponseEntry
from spotmesh.cli.main import create_app
from spotmesh.config.base import ConfigError
from spotmesh.config.usage_records import UsageRecordsConfig
from spotmesh.protocol.usage import UsageRecord, WorkerLosses, count_transcript_usage
from spotmesh.router.streams.usage_recorder import UsageRecorder
from spotmesh.router.telemetry.usage_buffer import create_buffer, prepare_buffer_directory
from spotmesh.router.telemetry.usage_collector import UsageCollector, append_lines
from tests.support.usage import read_totals


@pytest.fixture
def config(tmp_path):
    return UsageRecordsConfig(str(tmp_path / "usage"), str(tmp_path), 1 << 16)


def create_record(response_id, outcome="completed", **fields):
    fields = {"prompt_tokens": 10, "completion_tokens": 5} | fields
    time = fields.pop("time", 1e9)
    return UsageRecord(response_id, time, "w", "id", "key", "acme", "chat", outcome, None, None, **fields)


def encode_lines(*items):
    return msgspec.json.Encoder().encode_lines(items)


def run_usage_command(*arguments):
    return CliRunner().invoke(create_app(), ["usage", *map(str, arguments)], catch_exceptions=False)


def test_lines_survive_many_laps_of_the_ring(config, tmp_path):
    rng, buffer, collector = random.Random(0), create_buffer(config, "r"), UsageCollector(config, "r")
    accepted_lines, refused_count = [], 0
    for index in range(600):
        line = b"%d %b\n" % (index, b"x" * rng.randrange(3000))
        if buffer.append_line(line, buffer.capacity):
            accepted_lines.append(line)
        else:
            refused_count += 1
        if rng.random() < 0.03:
            collector.collect_records()
    collector.collect_records()
    assert b"".join(path.read_bytes() for path in sorted(tmp_path.glob("usage/*"))) == b"".join(
        accepted_lines
    )
    assert 0 < refused_count < 300
    buffer.close()


def test_next_run_collects_a_killed_workers_records_and_counts_its_open_requests(config):
    buffer = create_buffer(config, "r")
    recorder = UsageRecorder(buffer)
    recorder.count_start()
    recorder.count_start()
    buffer.append_line(encode_lines(create_record("a")), buffer.capacity)
    buffer.close()
    (collector := UsageCollector(config, "r")).collect_records()
    totals = read_totals(config)
    assert list(totals.records) == ["a"]
    assert (totals.losses[buffer.worker_id].interrupted_count, collector.lost_count) == (2, 2)
    assert not buffer.path.exists()


def test_full_disk_loses_only_what_exceeds_the_buffer_and_reports_that(config):
    buffer, collector = create_buffer(config, "r"), UsageCollector(config, "r")
    recorder = UsageRecorder(buffer)
    with patch("os.fdatasync", side_effect=OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))):
        for index in range(400):
            recorder._append_record(create_record(str(index)), buffer.capacity)
            if index % 100 == 99:
                collector.collect_records()
    assert "No space left" in collector.get_error()
    assert (collector.written_count, read_totals(config).records) == (0, {})
    assert 0 < (lost_count := collector.lost_count) < 400
    collector.collect_records()
    totals = read_totals(config)
    losses = totals.losses[buffer.worker_id]
    assert (collector.get_error(), collector.written_count) == (None, 400 - lost_count)
    assert (len(totals.records), losses.dropped_count) == (400 - lost_count, lost_count)
    assert (losses.dropped_prompt_tokens, losses.dropped_completion_tokens) == (
        10 * lost_count,
        5 * lost_count,
    )
    buffer.close()


def test_cut_line_does_not_damage_the_next(tmp_path):
    (path := tmp_path / "file").write_bytes(b'{"cut')
    append_lines(path, b"{}\n")
    assert path.read_bytes() == b'{"cut\n{}\n'


def test_buffers_are_private_and_must_fit(config, tmp_path):
    directory = prepare_buffer_directory(config, "r")
    assert stat.S_IMODE(directory.stat().st_mode) == 0o700
    with pytest.raises(ConfigError, match="no room"), UsageCollector(config, "r").run_in_thread(1 << 50):
        pass
    directory.rmdir()
    directory.symlink_to(tmp_path)
    with pytest.raises(ConfigError, match="not a directory of this user"):
        prepare_buffer_directory(config, "r")


def test_transcripts_of_agents_are_counted():
    first_entry = encode_entry(Entry(3, "a", [1, 2, 3], 40, cached_tokens=32))
    transcript = first_entry + b'[2,"b"]\n' + encode_entry(Entry(-1, {})) + SEAL_ENTRY
    assert count_transcript_usage("chat", transcript)[0] == (40, 4, 32)
    assert count_transcript_usage("chat", transcript + RESTART_ENTRY + b'[2,"b"]\n')[0] == (40, 2, 32)
    transcript = encode_lines(ResponseEntry("a", 1, 0, ("text", "id"), 3), ResponseEntry("b", 2, 0), "seal")
    assert count_transcript_usage("responses", transcript)[0] == (0, 4, 0)
    assert count_transcript_usage("chat", b"[\xff")[0] == (0, 0, 0)


@pytest.mark.parametrize(
    ("client_part", "expected_count"),
    [(b'[3,"abc",[],900]\n', 3), (b'[-9,""]\n', 0), (b'[999,""]\n', 9), (b"[", 0)],
)
def test_clients_transcript_adds_only_a_plausible_completion_count(client_part, expected_count):
    counts = count_transcript_usage("chat", client_part + b'[2,"b",[],40]\n', len(client_part))
    assert counts == ((40, 2 + expected_count, 0), expected_count)


def test_bill_counts_each_response_once_in_any_order(tmp_path):
    items = [
        create_record("a", "cancelled", completion_tokens=99),
        create_record("a", reconnect_count=1, completion_tokens=7),
        create_record("a", reconnect_count=2, completion_tokens=6),
        create_record("b", "cancelled", completion_tokens=3),
        create_record("b", "failed", reconnect_count=1, prompt_tokens=0, completion_tokens=0),
        WorkerLosses(1e9, "w", False, 0, 1, 10, 5),
        WorkerLosses(1e9, "w", True, 3, 2, 20, 10),
    ]
    for seed in range(5):
        random.Random(seed).shuffle(items)
        (tmp_path / "1.jsonl").write_bytes(b"\xef\xbb\xbf" + encode_lines(*items).replace(b"\n", b"\r\n"))
        (tmp_path / "2.jsonl.gz").write_bytes(gzip.compress(encode_lines(*items[:3]) + b'{"cut'))
        result = run_usage_command(tmp_path)
        assert result.stdout.splitlines() == [
            "key_name,outcome,requests,prompt_tokens,completion_tokens,cached_tokens",
            "acme,cancelled,1,10,3,0",
            "acme,completed,1,10,6,0",
        ]
        assert result.stderr.splitlines() == [
            "warning: 1 lines are damaged",
            "warning: worker w was killed with 3 open requests",
            "warning: worker w dropped 2 records, with 20 prompt tokens and 10 completion tokens",
        ]


def test_response_across_midnight_belongs_to_one_period_and_tenants_stay_text(tmp_path):
    records = [create_record("a", "cancelled", time=86399), create_record("a", time=86401, tenant="=1,2")]
    (tmp_path / "1.jsonl").write_bytes(encode_lines(*records))
    assert run_usage_command(tmp_path, "--until", "1970-01-02").stdout.splitlines()[1:] == []
    result = run_usage_command(tmp_path, "--since", "1970-01-02", "--by", "tenant")
    assert result.stdout.splitlines()[1:] == ['"\'=1,2",1,10,5,0']
    assert "worker w has no final line" in result.stderr


@pytest.mark.parametrize(
    ("name", "options", "message"),
    [
        ("missing", [], "No such file"),
        ("text", [], "expected usage records"),
        ("", [], "has no"),
        ("text", ["--by", "prompt"], "--by takes"),
    ],
)
def test_bad_input_is_named(tmp_path, name, options, message):
    (tmp_path / "text").write_text("a\nb\n")
    with pytest.raises(ConfigError, match=message):
        run_usage_command(tmp_path / name, *options)
