"""From a worker's buffer to a bill."""

import bz2
import contextlib
import csv
import errno
import gzip
import io
import lzma
import os
import random
import shutil
import stat
import subprocess
import sys
from unittest.mock import Mock, patch

import msgspec
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from spotmesh.agent.answer.transcript import RESTART_ENTRY, SEAL_ENTRY, Entry, encode_entry
from spotmesh.agent.http_engine.responses.continuation import Entry as ResponseEntry
from spotmesh.cli.main import create_app
from spotmesh.config.base import ConfigError
from spotmesh.config.usage_records import UsageRecordsConfig
from spotmesh.protocol.usage import UsageRecord, WorkerLosses, count_transcript_usage
from spotmesh.router.streams.usage_recorder import UsageRecorder
from spotmesh.router.telemetry.request_log import format_key_id
from spotmesh.router.telemetry.usage_buffer import create_buffer, prepare_buffer_directory
from spotmesh.router.telemetry.usage_collector import UsageCollector, append_lines
from spotmesh.router.telemetry.usage_totals import UsageTotals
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


@contextlib.contextmanager
def fail_with_full_disk(function="os.fdatasync"):
    with patch(function, side_effect=OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))):
        yield


def append_records(recorder, *response_ids, **options):
    for response_id in response_ids:
        recorder._append_record(create_record(response_id), recorder._buffer.capacity, **options)


def test_dropped_records_are_billed_from_their_totals_also_after_a_kill(config):
    recorder = UsageRecorder(buffer := create_buffer(config, "r"))
    append_records(recorder, *map(str, range(400)))
    append_records(recorder, "a", "b", may_repeat=True)
    buffer.close()
    UsageCollector(config, "r").collect_records()
    result = run_usage_command(config.output_directory, "--since", "2001-09-09")
    assert result.stdout.splitlines()[1:] == ["acme,completed,400,4000,2000,0"]
    assert "omits 2 completed requests of the key key (acme), with 20 prompt tokens" in result.stderr


def test_full_table_of_totals_still_counts_the_loss(config):
    recorder = UsageRecorder(buffer := create_buffer(config, "r"))
    for index in range(400):
        recorder._append_record(replace(create_record(str(index)), key_id=str(index)), buffer.capacity)
    buffer.close()
    (collector := UsageCollector(config, "r")).collect_records()
    totals = read_totals(config)
    assert len(totals.records) + collector.lost_count == 400
    assert 0 < len(totals.losses[buffer.worker_id].dropped_totals) < collector.lost_count


@pytest.mark.parametrize("service_id", ["same", "other"])
def test_new_output_directory_gets_the_ended_buffers_of_its_own_service(config, tmp_path, service_id):
    buffers = [create_buffer(config, "r") for _ in range(2)]
    for buffer, response_id in zip(buffers, ("ended", "running"), strict=True):
        append_records(UsageRecorder(buffer), response_id)
    with fail_with_full_disk():
        UsageCollector(config, "r", "same").collect_records()
    buffers[0].close()
    new_config = replace(config, output_directory=str(tmp_path / "larger-disk"))
    UsageCollector(new_config, "r", service_id).collect_records()
    assert list(read_totals(new_config).records) == ["ended"] * (service_id == "same")
    buffers[1].close()


def test_buffer_of_the_previous_release_is_collected_or_reported(config, tmp_path, caplog):
    line, directory = encode_lines(create_record("a")), prepare_buffer_directory(config, "r")
    (old_directory := directory.with_name(directory.name.removesuffix("-2"))).mkdir()
    (old_directory / "r.1.buffer").write_bytes(len(line).to_bytes(128, sys.byteorder) + line.ljust(1 << 16))
    UsageCollector(replace(config, output_directory=str(tmp_path / "other")), "r", "id").collect_records()
    assert "r.1.buffer has usage records for another output_directory" in caplog.text
    UsageCollector(config, "r", "id").collect_records()
    assert list(read_totals(config).records) == ["a"]


@pytest.mark.parametrize("is_restored", [True, False])
@pytest.mark.parametrize("is_disk_full", [True, False])
def test_removal_of_the_buffers_loses_no_record(config, is_restored, is_disk_full):
    recorder, collector = UsageRecorder(buffer := create_buffer(config, "r")), UsageCollector(config, "r")
    with fail_with_full_disk() if is_disk_full else contextlib.nullcontext():
        collector.collect_records()
        append_records(recorder, "a")
        shutil.rmtree(buffer.path.parent)
        append_records(recorder, "b")
        if is_restored:
            recorder.restore_buffer()
        collector.collect_records()
        append_records(recorder, "c")
        recorder.count_start()
        recorder._buffer.close()
        collector.collect_records()
    UsageCollector(config, "r").collect_records()
    totals = read_totals(config)
    assert (list(totals.records), totals.losses[buffer.worker_id].interrupted_count) == (["a", "b", "c"], 1)


def test_worker_without_room_continues_the_buffer_of_one_that_has_ended(config):
    recorder, collector = UsageRecorder(buffer := create_buffer(config, "r")), UsageCollector(config, "r")
    recorder.count_start()
    append_records(recorder, "a")
    with fail_with_full_disk("os.posix_fallocate"), fail_with_full_disk():
        with pytest.raises(ConfigError, match="cannot allocate"):
            create_buffer(config, "r")
        buffer.close()
        collector.collect_records()
        append_records(UsageRecorder(buffer := create_buffer(config, "r")), "b")
    collector.collect_records()
    assert buffer.path.exists()
    buffer.close()
    collector.collect_records()
    assert (list(read_totals(config).records), collector.lost_count) == (["a", "b"], 1)


@pytest.mark.parametrize(
    ("buffer_bytes", "fits"), [(UsageRecordsConfig("").buffer_bytes, True), (16 << 20, False)]
)
def test_check_for_room_decides_whether_four_workers_fit_into_64_mib(config, buffer_bytes, fits):
    collector = UsageCollector(replace(config, buffer_bytes=buffer_bytes), "r")
    with (
        patch("shutil.disk_usage", return_value=Mock(free=64 << 20)),
        contextlib.nullcontext() if fits else pytest.raises(ConfigError, match="no room"),
        collector.run_in_thread(4),
    ):
        pass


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
            f"warning: 1 lines are damaged in {tmp_path}/2.jsonl.gz",
            "warning: worker w was killed with 3 open requests",
            "warning: worker w dropped 2 records, with 20 prompt tokens and 10 completion tokens",
        ]


@pytest.mark.parametrize(("first_prompt_count", "is_prompt_estimate"), [(30, False), (25, True), (40, True)])
def test_text_that_an_earlier_release_counts_as_prompt_is_billed_once(first_prompt_count, is_prompt_estimate):
    first = create_record("a", "cancelled", prompt_tokens=first_prompt_count, completion_tokens=100)
    first.sent_tokens, first.is_prompt_estimate = 100, is_prompt_estimate
    receipt = create_record("a", prompt_tokens=128, completion_tokens=2, is_prompt_estimate=False)
    continuation = replace(receipt, outcome="moved", continuation_id="1", sent_tokens=1)
    (totals := UsageTotals()).add_lines(encode_lines(first, continuation, receipt).splitlines())
    assert totals.get_usage(totals.records["a"]) == (max(30, first_prompt_count), 100, 0)


def test_response_across_midnight_belongs_to_one_period_and_tenants_stay_text(tmp_path):
    records = [create_record("a", "cancelled", time=86399), create_record("a", time=86401, tenant="=1,2")]
    (tmp_path / "1.jsonl").write_bytes(encode_lines(*records))
    assert run_usage_command(tmp_path, "--until", "1970-01-02").stdout.splitlines()[1:] == []
    result = run_usage_command(tmp_path, "--since", "1970-01-02", "--by", "tenant")
    assert result.stdout.splitlines()[1:] == ['"\'=1,2",1,10,5,0']
    assert "worker w has no final line" in result.stderr


def test_every_file_counts_whatever_its_name_or_compression(tmp_path):
    records, mounted = tmp_path / "records", tmp_path / "mounted"
    encoders = {"a.xz": lzma.compress, "a.bz2": bz2.compress, "a-20270301.gz": gzip.compress, "a.1": bytes}
    encoders |= {"plain.gz": bytes, "compressed.jsonl": gzip.compress}
    for directory in (records, mounted):
        directory.mkdir()
        for name, encode in encoders.items():
            (directory / name).write_bytes(encode(encode_lines(create_record(f"{directory.name}{name}"))))
    (records / "link").symlink_to(mounted)
    (mounted / "cycle").symlink_to(records)
    assert run_usage_command(records).stdout.splitlines()[1:] == ["acme,completed,12,120,60,0"]


@pytest.mark.parametrize(
    "content",
    [
        b"\x28\xb5\x2f\xfd zstd",
        encode_lines(create_record("b"), create_record("c")).replace(b"\n", b"\r"),
        encode_lines(create_record("b")).decode().encode("utf-16"),
        *(compress(b"\n" * 99)[:-9] for compress in (gzip.compress, bz2.compress, lzma.compress)),
        None,
    ],
    ids=["zstd", "carriage returns", "UTF-16", "cut gzip", "cut bzip2", "cut xz", "broken link"],
)
def test_file_that_is_not_read_is_named(tmp_path, content):
    (tmp_path / "a.jsonl").write_bytes(encode_lines(create_record("a")))
    path = tmp_path / "b.jsonl.1"
    path.write_bytes(content) if content else path.symlink_to("missing")
    with pytest.raises(ConfigError, match=f"{path}: "):
        run_usage_command(tmp_path)


def test_unrelated_file_is_skipped_with_a_warning(tmp_path):
    (tmp_path / "a.jsonl").write_bytes(encode_lines(create_record("a")))
    (tmp_path / "README").write_text("The records of March")
    result = run_usage_command(tmp_path)
    assert "acme" in result.stdout and f"warning: skipped {tmp_path}/README" in result.stderr


def test_tenant_stays_in_its_cell_in_any_locale(tmp_path):
    tenants = ["x\racme", "x\n=1", "\x1b[2J", " =1", "a\u2028b\x85", "\0", '名前,"']
    (tmp_path / "a").write_bytes(encode_lines(*(create_record(each, tenant=each) for each in tenants)))
    command = [sys.executable, "-m", "spotmesh", "usage", tmp_path, "--by", "key_name,tenant"]
    output = subprocess.check_output(command, env=os.environ | {"PYTHONIOENCODING": "ascii"}).decode()
    rows = list(csv.DictReader(io.StringIO(output, newline="")))
    assert (
        [row["key_name"] for row in rows]
        == ["acme"] * len(tenants)
        == ["acme"] * len(output.splitlines()[1:])
    )
    assert {"' =1", "x\\x0dacme", '名前,"'} <= {row["tenant"] for row in rows}


def test_key_id_has_all_bits_of_the_id():
    assert len({format_key_id(1 << bit) for bit in range(63)}) == 63


@pytest.mark.parametrize(
    ("name", "options", "message"),
    [
        ("missing", [], "No such file"),
        ("text", [], "expected usage records"),
        ("empty", [], "has no"),
        ("", [], "has no usage file"),
        ("text", ["--by", "prompt"], "--by takes"),
    ],
)
def test_bad_input_is_named(tmp_path, name, options, message):
    (tmp_path / "text").write_text("a\nb\n")
    (tmp_path / "empty").mkdir()
    with pytest.raises(ConfigError, match=message):
        run_usage_command(tmp_path / name, *options)
