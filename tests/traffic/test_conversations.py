from collections import Counter, defaultdict
from itertools import pairwise

import pytest

from spotmesh.config.base import ConfigError
from spotmesh.sim.scenario.conversations import load_conversations
from spotmesh.sim.scenario.demand import compute_offered_load
from spotmesh.sim.traffic.prompts import PromptWriter
from tests.support.documents import load_test_scenario
from tests.support.recorded_run import create_scenario
from tests.traffic.test_arrivals import draw_arrivals

HEADER = "time_s,prompt_tokens,output_tokens,key_tokens,segments\n"
TURN_COUNT, TURN_INTERVAL_S = 10, 4


@pytest.fixture
def trace_file(tmp_path):
    """Twenty conversations of ten turns, which grow by 200 tokens and end in 40 unique ones."""
    rows = []
    for index in range(20 * TURN_COUNT):
        private_tokens = 200 * (1 + index % TURN_COUNT)
        segments = f"s1:400 p{index // TURN_COUNT}:{private_tokens}"
        rows.append(f"{index * TURN_INTERVAL_S},{440 + private_tokens},30,480,{segments}\n")
    path = tmp_path / "conversations.csv"
    path.write_text(HEADER + "".join(rows))
    return path


def create_conversations(trace_file, **fields):
    defaults = {"duration_s": 40, "requests_per_s": [[0, 100], [20, 400]], "tenant_count": 50}
    origins = {"america": 3, "europe": 1}
    return create_scenario(
        conversations=str(trace_file), prompt_scale=0.5, origins=origins, **defaults | fields
    )


def group_by_user(arrivals):
    by_user = defaultdict(list)
    for arrival in arrivals:
        by_user[arrival.user].append(arrival)
    return by_user.values()


def test_users_replay_consecutive_turns_from_one_geography_at_the_scenarios_rate(trace_file):
    scenario = create_conversations(trace_file)
    [arrivals] = draw_arrivals(scenario)
    assert arrivals == sorted(arrivals)
    assert sorted(item for share in draw_arrivals(scenario, ["a", "b", "b"]) for item in share) == arrivals
    assert Counter(item.due_s >= 20 for item in arrivals) == pytest.approx(
        {False: 5000, True: 8000}, rel=0.08
    )
    assert sum(item.geography == "europe" for item in arrivals) / len(arrivals) == pytest.approx(
        0.25, rel=0.15
    )
    for turns in group_by_user(arrivals):
        assert len({(item.geography, item.tenant) for item in turns}) == 1
        for earlier, later in pairwise(turns):
            assert later.row == earlier.row + 1
            assert later.due_s - earlier.due_s == pytest.approx(TURN_INTERVAL_S)
    assert any(len({item.router_index for item in turns}) > 1 for turns in group_by_user(arrivals))


def test_turns_repeat_their_own_opening_and_share_only_the_system_message(trace_file):
    scenario = create_conversations(trace_file, duration_s=10)
    writer, openings = PromptWriter(scenario), defaultdict(set)
    for arrival in draw_arrivals(scenario)[0]:
        prompt = writer.create_prompt(arrival)
        roles, contents = zip(*writer.split_messages(arrival, prompt), strict=True)
        assert (b"".join(contents), len(prompt)) == (prompt, 4 * arrival.prompt_tokens)
        assert roles == (b"system", b"user", *[b"assistant", b"user"] * (len(roles) // 2 - 1))
        assert [len(content) for content in contents[:2]] == [800, 160]
        openings[contents[:2]].add((arrival.user, arrival.row // TURN_COUNT))
    assert len({system for system, _ in openings}) == 1
    assert len(openings) == len(set.union(*openings.values())) == sum(map(len, openings.values()))


def test_offered_prompt_tokens_are_those_that_an_infinite_cache_misses(trace_file):
    scenario = create_conversations(trace_file)
    writer, missed_tokens = PromptWriter(scenario), Counter()
    for turns in group_by_user(draw_arrivals(scenario)[0]):
        previous_prompt = b""
        for arrival in turns:
            prompt = writer.create_prompt(arrival)
            pairs = enumerate(zip(previous_prompt, prompt, strict=False))
            cached_bytes = next((index for index, (old, new) in pairs if old != new), 800)
            missed_tokens[int(arrival.due_s // 10)] += (len(prompt) - cached_bytes) / 4
            previous_prompt = prompt
    offered_tokens = compute_offered_load(scenario).prompt_tokens_per_s.reshape(4, 10).sum(axis=1)
    assert missed_tokens == pytest.approx(dict(enumerate(offered_tokens)), rel=0.15)


def test_stream_scale_is_refused(tmp_path, trace_file):
    with pytest.raises(ConfigError, match="use --fleet-scale"):
        load_test_scenario(tmp_path, {"traffic.conversations": trace_file.name}, stream_scale=0.5)


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("0,10,1,5,s1:4\nx,10,1,5,\n", "line 3: time_s is 'x'"),
        ("0,10,1,5,q1:4\n", "line 2: a segment is 'q1:4'"),
        ("0,10,1,5,s1:8 p1:3\n", "exceeds prompt_tokens"),
        ("0,10,1,5,s1:4\n", "at least two rows"),
    ],
)
def test_bad_trace_is_refused_with_its_cause(trace_file, rows, message):
    trace_file.write_text(HEADER + rows)
    with pytest.raises(ConfigError, match=message):
        load_conversations(str(trace_file))


def test_trace_saved_by_a_spreadsheet_gives_the_same_turns(trace_file):
    expected = load_conversations(str(trace_file))
    trace_file.write_bytes(
        b"\xef\xbb\xbf" + trace_file.read_bytes().replace(b"\n", b"\r\n").replace(b",", b";")
    )
    assert load_conversations(str(trace_file)) == expected
