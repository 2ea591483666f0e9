import asyncio
import base64
import errno
import itertools
import random
import uuid
from unittest.mock import Mock, patch

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from spotmesh.cli.keys import GEOGRAPHY_COMMENT
from spotmesh.config.base import ConfigError
from spotmesh.router.auth import api_keys
from spotmesh.router.auth import key_reloader as key_grants
from spotmesh.router.auth.api_keys import KeysFile, load_api_keys, read_keys_file
from spotmesh.router.auth.key_reloader import KeyGrants
from spotmesh.router.telemetry.messages import ApiKeys
from spotmesh.runtime.credentials import read_secrets
from tests.support.data_plane import create_config, format_request, start_data_plane, wait_until
from tests.support.residency import REGIONS

OLD, NEW = "old-api-key-for-tests", "new-api-key-for#tests"


@pytest.mark.parametrize(
    ("content", "expected_keys", "error"),
    [
        (b"", [], "no key"),
        (f"# {OLD}\n".encode(), [], "no key"),
        (f"{NEW} # rotated from {OLD}\n".encode(), [NEW], None),
        (f"\ufeff{NEW}\r\n\r\n".encode(), [NEW], None),
        (f"{OLD} revoked\n{NEW}\n".encode(), [NEW], "line 1"),
        (f"{NEW}\nshort\n".encode(), [NEW], "line 2"),
        (f"{NEW}\nGroup A\n[flex]\n".encode(), [NEW], "line 2"),
        (f"# Jos\xe9\n{NEW}\n".encode("latin-1"), [NEW], None),
        (NEW.encode("utf-16"), [], "not UTF-8"),
        (None, [], "No such file"),
    ],
)
def test_file_grants_exactly_its_valid_lines(tmp_path, content, expected_keys, error):
    path = tmp_path / "keys"
    if content is not None:
        path.write_bytes(content)
    keys_file = read_keys_file(str(path))
    assert [secret.decode() for secret in keys_file.keys] == expected_keys
    assert not any(secret in repr((keys_file, keys_file.errors)) for secret in (OLD, NEW))
    if error is None:
        assert load_api_keys(str(path)) == keys_file.keys
    else:
        with pytest.raises(ConfigError, match=error):
            load_api_keys(str(path))


def test_file_cut_at_any_byte_grants_no_limited_key_elsewhere(tmp_path):
    line, path = f"{OLD} name=acme geography=europe\n", tmp_path / "keys"
    path.write_text(line)
    running = read_keys_file(str(path))
    for size in range(len(line)):
        path.write_text(line[:size])
        running.reload()
        path.write_text(f"{GEOGRAPHY_COMMENT}\n{line[:size]}")
        keys = [*running.keys.values(), *read_keys_file(str(path)).keys.values()]
        assert all("europe".startswith(*key.geographies) for key in keys)


def test_flex_option_marks_only_its_key(tmp_path):
    (tmp_path / "keys").write_text(f"{OLD}\n{NEW} flex # batch jobs\n")
    standard, flex = load_api_keys(str(tmp_path / "keys")).values()
    assert (standard.is_flex, flex.is_flex) == (False, True)
    assert standard.id != flex.id


def test_keys_have_the_same_group_id_only_in_the_same_group(tmp_path):
    options = ["", "group=a", "flex group=a", "group=a flex # comment", "group=A"]
    (tmp_path / "keys").write_text("".join(f"{NEW}{index} {text}\n" for index, text in enumerate(options)))
    ungrouped, *members, other = load_api_keys(str(tmp_path / "keys")).values()
    assert [key.is_flex for key in members] == [False, True, True]
    assert len({key.group_id for key in members}) == 1
    assert ungrouped.group_id == 0 and other.group_id not in (0, members[0].group_id)


@pytest.mark.parametrize(
    "options", ["group=", "group", "group=a group=b", "group=a b", "flex flex", "group=é"]
)
def test_invalid_group_option_grants_no_key(tmp_path, options):
    (tmp_path / "keys").write_text(f"{OLD} {options}\n{NEW}\n")
    keys_file = read_keys_file(str(tmp_path / "keys"))
    assert list(keys_file.keys) == [NEW.encode()]
    assert "line 1" in keys_file.errors[0] and "group=NAME" in keys_file.errors[0]


@pytest.mark.parametrize(
    ("text", "expected_geographies"),
    [
        ("KEY geography=uk,europe flex\r\n", ("europe", "uk")),
        ("KEY geography=europe\nKEY\n", ("europe",)),
        ("KEY geography=europe,uk\nKEY geography=uk,asia", ("uk",)),
        ("KEY geography=europe\nKEY geography=asia", ()),
    ],
)
def test_repeated_line_cannot_widen_the_geographies(tmp_path, text, expected_geographies):
    (tmp_path / "keys").write_text(text.replace("KEY", OLD))
    assert load_api_keys(str(tmp_path / "keys"))[OLD.encode()].geographies == expected_geographies


@pytest.mark.parametrize(
    "text",
    [
        *(
            f"KEY {option}"
            for option in ("geograpy=europe", "geography=", "geography europe", "geography=a, b")
        ),
        "KEY geography=a geography=b",
        *(f"KEY requests_per_minute={value}" for value in ("0", "-1", "1,000", "1e3", "\u0663", "9" * 5000)),
        "KEY\nKEY Geography=europe",
        "KEY geography:europe\nKEY",
        *(
            f"KEY name=acme\n  {line}"
            for line in (
                *("geography=europe", "flex", "flex geography=europe", "geography: europe", "geography:"),
                *("geography = europe", "Geography=europe", "--geography europe", "- geography=europe"),
                *("geograhpy=europe-west", "tokens-per-minute=1000", "Requests_Per_Minute 10", "region=eu"),
                *("tokens_per_minute:1000", "\\\n geography=europe", "# EU\n\ngeography=europe"),
            )
        ),
    ],
)
@pytest.mark.parametrize("is_last_key", [True, False])
def test_mistyped_limit_revokes_its_key(tmp_path, text, is_last_key):
    text = text.replace("KEY", OLD)
    (tmp_path / "keys").write_text(f"{NEW}\n{text}\n" if is_last_key else f"{text}\n{NEW}\n")
    keys_file = read_keys_file(str(tmp_path / "keys"))
    assert list(keys_file.keys) == [NEW.encode()] and "geography=NAME" in keys_file.errors[0]


def test_key_that_a_comma_joins_to_its_option_is_not_accepted(tmp_path):
    (tmp_path / "keys").write_text(f"{OLD},geography=europe\n{NEW}\n")
    keys_file = read_keys_file(str(tmp_path / "keys"))
    assert list(keys_file.keys) == [NEW.encode()] and "geography=NAME" in keys_file.errors[0]


def test_lines_of_one_key_combine_their_options(tmp_path):
    lines = ["name=acme group=a requests_per_minute=5 flex", "geography=us tokens_per_minute=7", ""]
    lines.append("requests_per_minute=9 tokens_per_minute=6")
    (path := tmp_path / "keys").write_text(f"{OLD} {lines[0]} geography=us tokens_per_minute=6\n")
    expected = load_api_keys(str(path))
    for order in itertools.permutations(lines):
        path.write_text("".join(f"{OLD} {line}\n" for line in order))
        assert load_api_keys(str(path)) == expected


@pytest.mark.parametrize(
    ("error_number", "expected_status"),
    [(errno.EMFILE, 200), (errno.EIO, 200), (errno.ESTALE, 200), (errno.EACCES, 503), (errno.ENOENT, 401)],
)
async def test_valid_key_gets_401_only_if_the_file_is_gone(
    tmp_path, monkeypatch, error_number, expected_status
):
    monkeypatch.setattr(key_grants, "RELOAD_INTERVAL_S", 0.01)
    async with start_data_plane(tmp_path) as plane:

        async def fetch_status():
            return int((await plane.exchange(format_request({"prompt": "a", "max_tokens": 1})))[9:12])

        grants, api = KeyGrants(str(tmp_path / "keys")), plane.worker._api
        task = asyncio.create_task(grants.follow_file(api.set_keys))
        read_bytes = Mock(side_effect=OSError(error_number, "cause"))
        with patch.object(api_keys, "Path", lambda _: Mock(read_bytes=read_bytes)):
            await wait_until(lambda: read_bytes.call_count > 3)
            assert await fetch_status() == expected_status
            assert (api.get_unready_reason() is None) == (expected_status == 200)
            assert grants.errors == [f"{tmp_path}/keys: cause"]
            assert next(grants.build_snapshot()).is_file_unreadable == (expected_status == 503)
        await wait_until(lambda: not grants.errors and not next(grants.build_snapshot()).is_file_unreadable)
        assert await fetch_status() == 200
        task.cancel()


@pytest.mark.parametrize(
    ("names", "is_valid"), [("europe,america", True), ("europe,eruope", False), ("america", False)]
)
def test_geography_without_a_region_or_a_router_is_reported(tmp_path, names, is_valid):
    config = create_config(tmp_path, regions=REGIONS)
    (tmp_path / "keys").write_text(f"{NEW} geography={names}")
    assert (KeyGrants(str(tmp_path / "keys")).find_geography_error(config) is None) == is_valid


@pytest.mark.parametrize(
    "heading",
    [
        "-" * 20,
        "=-" * 10,
        "[production-clients]",
        "===team-1-clients===",
        "production_clients:",
        "//production-clients",
    ],
)
def test_separator_or_heading_is_not_a_secret(tmp_path, heading):
    path = tmp_path / "keys"
    path.write_text(f"{heading}\n{NEW}\n")
    assert list(load_api_keys(str(path))) == [NEW.encode()]
    with pytest.raises(ConfigError, match="line 1: a separator or heading"):
        read_secrets(str(path))


def test_random_keys_are_not_headings(tmp_path):
    rng = random.Random(1)
    encoders = (base64.b64encode, base64.urlsafe_b64encode, base64.b85encode)
    keys = [encode(rng.randbytes(25)) for encode in encoders for _ in range(10_000)]
    keys += [b"{%b}" % str(uuid.UUID(bytes=rng.randbytes(16))).encode(), b"--kQzWbxRtLmNpVfGhJdYA"]
    keys.append(b"sk_%x:" % rng.getrandbits(128))
    (tmp_path / "keys").write_bytes(b"\n".join(keys))
    assert list(load_api_keys(str(tmp_path / "keys"))) == [key for key in keys if not key.startswith(b"#")]


@pytest.mark.parametrize(
    ("reads", "expected_keys"),
    [
        pytest.param(["b c", "b c d"], "b c", id="removal beside appends"),
        pytest.param(["", "a b", "a truncated", "a b c", "a b c"], "a b c", id="rewrites in place"),
    ],
)
async def test_key_changes_once_two_reads_agree_about_it(monkeypatch, reads, expected_keys):
    def format_file(text):
        return b"\n".join(name.encode() * 20 for name in text.split())

    contents = map(format_file, itertools.chain(["a b"], reads, itertools.repeat(reads[-1])))
    monkeypatch.setattr(key_grants, "RELOAD_INTERVAL_S", 0)
    monkeypatch.setattr(api_keys, "Path", lambda _: Mock(read_bytes=lambda: next(contents)))
    grants, snapshots = KeyGrants("keys"), []
    task = asyncio.create_task(grants.follow_file(lambda _: snapshots.extend(grants.build_snapshot())))
    await wait_until(lambda: snapshots)
    task.cancel()
    assert snapshots[0].keys == set(format_file(expected_keys).split())


LINES = [
    *(name * 16 + option for name in (b"a", b"b", b"c", b"d", b"e") for option in (b"", b" flex")),
    *(b"a" * 16 + b" geography=x,y", b"a" * 16 + b" geography=y", b"b" * 16 + b" typo", b"geography=x"),
    *(b"flex", b"a" * 16 + b" name=n tokens_per_minute=5", b"[heading]"),
    *(b"", b"# \xc3\xa9", b"invalid line", b"a" * 17, b"b" * 16 + b"\r", b"x\ry\x0c\xe2"),
]


@settings(max_examples=500)
@given(
    st.lists(st.tuples(st.integers(0, 8), st.integers(0, 2), st.lists(st.sampled_from(LINES), max_size=4))),
    st.integers(1, 40),
)
def test_reload_after_any_edits_equals_a_first_read(edits, block_size):
    lines, keys_file = [], KeysFile("keys")
    with (
        patch.object(api_keys, "_COMPARED_BLOCK_BYTES", block_size),
        patch.object(api_keys, "Path", lambda _: Mock(read_bytes=lambda: b"\n".join(lines))),
    ):
        for index, removed_count, added_lines in edits:
            lines[index : index + removed_count] = added_lines
            earlier_keys = dict(keys_file.keys)
            if (changed_secrets := keys_file.reload()) is None:
                changed_secrets = keys_file.reload()
            expected = KeysFile("keys")
            expected._has_named_geography = keys_file._has_named_geography
            expected.reload()
            assert (keys_file.keys, keys_file.errors) == (expected.keys, expected.errors)
            assert changed_secrets == {secret for secret, _ in earlier_keys.items() ^ expected.keys.items()}


@pytest.mark.parametrize(
    ("partial_sizes", "heading"),
    [
        pytest.param([], b"", id="renamed"),
        pytest.param([0, 300_000, 700_000], b"", id="copied in place"),
        pytest.param([], b"Team Alpha\n", id="invalid line"),
    ],
)
async def test_edit_of_a_large_file_parses_and_sends_little(tmp_path, monkeypatch, partial_sizes, heading):
    path, secrets = tmp_path / "keys", [b"sk-%048d" % index for index in range(20_000)]
    path.write_bytes(heading + b"\n".join(secrets))
    grants, messages = KeyGrants(str(path)), []
    snapshot = [message.keys for message in grants.build_snapshot()]
    assert set().union(*snapshot) == set(secrets) and max(map(len, snapshot)) <= 2000
    removed_secret = secrets.pop(10_000)
    content = heading + b"\n".join(secrets)
    reads = itertools.chain((content[:size] for size in partial_sizes), itertools.repeat(content))
    monkeypatch.setattr(api_keys, "Path", lambda _: Mock(read_bytes=lambda: next(reads)))
    monkeypatch.setattr(key_grants, "RELOAD_INTERVAL_S", 0)
    monkeypatch.setattr(api_keys, "split_line", split_line := Mock(wraps=api_keys.split_line))
    task = asyncio.create_task(grants.follow_file(messages.append))
    await wait_until(lambda: messages)
    task.cancel()
    assert messages == [ApiKeys(frozenset(), removed_keys=frozenset([removed_secret]))]
    assert split_line.call_count < 2000


@pytest.mark.xfail(reason="operators-1: all lines between are parsed", raises=AssertionError, strict=True)
def test_edit_of_two_distant_lines_parses_little(tmp_path, monkeypatch):
    path, secrets = tmp_path / "keys", [b"sk-%048d" % index for index in range(20_000)]
    path.write_bytes(b"\n".join(secrets))
    keys_file = read_keys_file(str(path))
    path.write_bytes(b"\n".join(secrets[1:-1]))
    monkeypatch.setattr(api_keys, "split_line", split_line := Mock(wraps=api_keys.split_line))
    assert keys_file.reload() == {secrets[0], secrets[-1]} and split_line.call_count < 2000


@pytest.mark.parametrize(
    ("options", "expected_name"),
    [("name=acme", "acme"), ("group=g name=a.1 flex", "a.1"), ("name=", None), ("name=a name=b", None)],
)
def test_key_name_reaches_the_workers(tmp_path, options, expected_name):
    (path := tmp_path / "keys").write_text(f"{OLD}\n{NEW} {options}\n")
    (message,) = KeyGrants(str(path)).build_snapshot()
    names = {secret.decode(): key.name for secret, key in message.keys_with_options.items()}
    assert names == ({NEW: expected_name} if expected_name else {})
    assert (NEW.encode() in message.keys) == bool(expected_name)
