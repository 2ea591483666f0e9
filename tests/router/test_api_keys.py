import pytest

from spotmesh.config.base import ConfigError
from spotmesh.router.api_keys import load_api_keys, read_keys_file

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
