import contextlib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from spotmesh.config.base import ConfigError
from spotmesh.config.document import read_document
from spotmesh.config.yaml_parser import format_yaml, parse_yaml


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (b"\xef\xbb\xbfa: 1\r\nb: x\r\n", {"a": 1, "b": "x"}),
        (b"a: [no, on, 2024-01-01, 1:30, '1']", {"a": ["no", "on", "2024-01-01", "1:30", "1"]}),
        (b"a: [010, 1e3, 25_000, .5, true, ~]", {"a": [10, 1000.0, 25000, 0.5, True, None]}),
        (b"1: a\nnull: b", {"1": "a", "null": "b"}),
        (b"a: &base {x: 1, y: 2}\nb: {<<: *base, y: 3}", {"a": {"x": 1, "y": 2}, "b": {"x": 1, "y": 3}}),
    ],
)
def test_yaml_is_read_as_written(tmp_path, content, expected):
    (tmp_path / "file.yaml").write_bytes(content)
    assert read_document(tmp_path / "file.yaml") == expected


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("a.yaml", b"a: 1\nb: 2\na: 3", "line 3: duplicate key 'a'"),
        ("a.yaml", b"a: .nan", "line 1: .nan is not a finite number"),
        ("a.yaml", b"a: 1e999", "not a finite number"),
        ("a.yaml", b"a:\n\tb: 1", "line 2"),
        ("a.yaml", b"a: 1\n---\nb: 2", "single document"),
        ("a.yaml", b"a: !custom x", "tag '!custom' is not supported"),
        ("a.yaml", b"a: &a [*a]", "refers to itself"),
        ("a.yaml", b"# nothing", "expected a mapping"),
        ("a.yaml", "a: 1".encode("utf-16"), "not UTF-8"),
        ("a.yaml", "a: 1".encode("utf-16-le"), "NUL bytes"),
        ("a.json", b'{"a": 1, "a": 2}', "duplicate key 'a'"),
        ("a.json", b'{"a": NaN}', "NaN is not a finite number"),
        ("a.json", b'{"a": 1,', "line 1"),
    ],
)
def test_invalid_file_is_named_with_the_cause(tmp_path, name, content, message):
    (tmp_path / name).write_bytes(content)
    with pytest.raises(ConfigError, match=f"{name}: .*{message}"):
        read_document(tmp_path / name)


def test_alias_expansion_is_bounded(monkeypatch):
    monkeypatch.setattr("spotmesh.config.yaml_parser.MAX_NODE_COUNT", 100)
    with pytest.raises(ValueError, match="more than 100 values"):
        parse_yaml("a: &a [1, 1, 1, 1, 1]\nb: &b [*a, *a, *a, *a, *a]\nc: [*b, *b, *b, *b, *b]")


TEXTS = st.text() | st.text("0123456789e.+-_:") | st.sampled_from(["null", "True", "no", "~", ".NaN", "<<"])
VALUES = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats(allow_nan=False, allow_infinity=False) | TEXTS,
    lambda values: st.lists(values) | st.dictionaries(TEXTS, values),
    max_leaves=10,
)


@settings(max_examples=100)
@given(VALUES)
def test_formatted_yaml_reads_back_unchanged(value):
    assert parse_yaml(format_yaml({"value": value})) == {"value": value}


@settings(max_examples=300)
@given(st.text("a1 :-\n\t[]{},&*!<>|'\"\\#%?.e\x01é"))
def test_any_text_gives_a_value_that_formats_or_a_value_error(text):
    with contextlib.suppress(ValueError):
        value = parse_yaml(text)
        assert parse_yaml(format_yaml([value])) == [value]
