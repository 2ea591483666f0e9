"""The limits that bound the work of decoding a body."""

import json
import time

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from spotmesh.protocol.json_scanner import MAX_CONTAINERS, MAX_DEPTH, MAX_DIGITS, JsonLimitError, JsonScanner
from spotmesh.protocol.openai import ApiError, parse_request
from spotmesh.protocol.request_bodies import MAX_ITEMS, MAX_MEDIA_PARTS

texts = st.text(alphabet='\\"[]{},ud8c0\ud83d\ude00')


def scan_in_parts(body, part_size):
    scanner = JsonScanner()
    for offset in range(0, len(body) - part_size, part_size):
        scanner.scan_part(body[offset : offset + part_size])
    return scanner


@pytest.mark.parametrize(
    ("format_value", "limit", "status"),
    [
        (lambda depth: b"[" * (depth - 1) + b"]" * (depth - 1), MAX_DEPTH, 400),
        (lambda depth: b'{"a":' * (depth - 1) + b"1" + b"}" * (depth - 1), MAX_DEPTH, 400),
        (lambda count: b"[%b]" % b",".join([b"[]"] * (count - 2)), MAX_CONTAINERS, 413),
        (lambda count: b"9" * count, MAX_DIGITS, 400),
    ],
)
def test_limits_are_exact_and_cover_unknown_fields(format_value, limit, status):
    template = b'{"model":"m","prompt":"a","extra":%b}'
    parse_request("completions", template % format_value(limit), "m", 100)
    with pytest.raises(ApiError, match=str(limit)) as raised:
        parse_request("completions", template % format_value(limit + 1), "m", 100)
    assert raised.value.status == status


@pytest.mark.parametrize(("part", "limit"), [({"text": "a"}, MAX_ITEMS), ({}, MAX_MEDIA_PARTS)])
def test_limits_on_content_parts_are_exact(part, limit):
    def parse_parts(count):
        body = {"model": "m", "messages": [{"role": "user", "content": [part] * count}]}
        return parse_request("chat", json.dumps(body).encode(), "m", 100)

    parse_parts(limit)
    with pytest.raises(ApiError, match=str(limit)):
        parse_parts(limit + 1)


@pytest.mark.parametrize("digit_count", [MAX_DIGITS, 4300])
def test_huge_choice_count_is_a_client_error(digit_count):
    with pytest.raises(ApiError) as raised:
        parse_request(
            "completions", b'{"model":"m","prompt":["a","b"],"n":%b}' % (b"9" * digit_count), "m", 1
        )
    assert raised.value.status == 400


def test_text_in_strings_counts_toward_no_limit():
    prompt = '[{,"' * 600_000 + "9" * 5000
    request = parse_request("completions", json.dumps({"model": "m", "prompt": prompt}).encode(), "m", 100)
    assert request.segments == [prompt.encode()]


@settings(max_examples=300)
@given(texts, texts, st.integers(0, 1), st.integers(0, 1), st.integers(1, 40))
def test_result_does_not_depend_on_the_split_into_parts(first, last, extra_depth, extra_digits, part_size):
    depth, digits = MAX_DEPTH - 1 + extra_depth, "7" * (MAX_DIGITS + extra_digits)
    body = f"[{json.dumps(first)},{'[' * depth}{digits}{']' * depth},{json.dumps(last)}]".encode()
    scanner = scan_in_parts(body, part_size)
    if extra_depth or extra_digits:
        with pytest.raises(JsonLimitError):
            scanner.finish_body(body)
    else:
        expected = [
            each.encode("utf-16", "surrogatepass").decode("utf-16", "replace") for each in (first, last)
        ]
        assert json.loads(scanner.finish_body(body))[::2] == expected


@pytest.mark.parametrize(
    ("unit", "count", "suffix", "depth"),
    [(rb"\ud83d\ude00", 1_300_000, rb"\ud83d", 1), (b"a", 16_000_000, b"", 60)],
    ids=["surrogates", "nested"],
)
def test_work_after_the_last_read_is_a_few_times_that_of_a_plain_decode(unit, count, suffix, depth):
    content = b'[{"text":"a"},{"input":"call","content":' * depth + b'"%b"' % (unit * count + suffix)
    body = b'{"model":"m","messages":%b}' % (content + b"}]" * depth)

    def measure_cpu_s(function, *arguments, **options):
        started_at = time.thread_time()
        function(*arguments, **options)
        return time.thread_time() - started_at

    scanners = [scan_in_parts(body, 1 << 16) for _ in range(3)]
    parse_s = min(measure_cpu_s(parse_request, "chat", body, "m", 100, scanner=each) for each in scanners)
    assert parse_s < max(0.1, 4 * measure_cpu_s(json.loads, body))
