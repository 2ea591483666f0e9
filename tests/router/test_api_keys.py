import asyncio
import base64
import random
import uuid

import pytest

from spotmesh.config.base import ConfigError
from spotmesh.router import api_keys
from spotmesh.router.api_keys import KeysFile, describe_key, load_api_keys, read_keys_file
from spotmesh.runtime.credentials import read_secrets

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
    assert OLD not in repr(keys_file) and NEW not in repr(keys_file)
    if error is None:
        assert load_api_keys(str(path)) == keys_file.keys
    else:
        with pytest.raises(ConfigError, match=error):
            load_api_keys(str(path))


def test_flex_option_marks_only_its_key(tmp_path):
    (tmp_path / "keys").write_text(f"{OLD}\n{NEW} flex # batch jobs\n")
    standard, flex = load_api_keys(str(tmp_path / "keys")).values()
    assert (standard.is_flex, flex.is_flex) == (False, True)
    assert standard.id != flex.id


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
    def create_file(text):
        return KeysFile({secret: describe_key(secret) for secret in text.encode().split()})

    files = map(create_file, reads)
    monkeypatch.setattr(api_keys, "RELOAD_INTERVAL_S", 0)
    monkeypatch.setattr(api_keys, "read_keys_file", lambda _: next(files))
    changes = api_keys.watch_keys_file("keys", create_file("a b"))
    assert await asyncio.wait_for(anext(changes), 30) == create_file(expected_keys)
