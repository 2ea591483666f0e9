import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from spotmesh.ledger.format import DIGEST_LOW, TOKEN
from spotmesh.ledger.index import Index


def generate_records(rng, count):
    return rng.integers(1, 2**64, (count, 4), np.uint64)


@settings(max_examples=150)
@given(
    seed=st.integers(0, 2**32),
    steps=st.lists(st.tuples(st.integers(0, 300), st.integers(0, 400), st.integers(0, 30)), max_size=25),
    distinct_hash_count=st.sampled_from([1, 3, 2**63]),
)
def test_index_holds_every_retained_record_and_no_other(seed, steps, distinct_hash_count):
    rng = np.random.default_rng(seed)
    index = Index(retention_ms=1000, hash_seed=int(rng.integers(2**63)) * 2, min_capacity=50)
    batches, time_ms, first_position = [], 0, 0
    for position, (record_count, elapsed_ms, retained_count) in enumerate(steps):
        records = generate_records(rng, record_count)
        records[:, DIGEST_LOW] %= np.uint64(distinct_hash_count)
        assert not index.find_tokens(records).any()
        time_ms += elapsed_ms
        index.insert(records, position, time_ms)
        batches.append(records)
        first_position = max(first_position, position - retained_count)
        index.drop_before(first_position)
        retained = np.concatenate(batches[first_position:])
        assert (index.find_tokens(retained) == retained[:, TOKEN]).all()
    index.drop_before(len(steps))
    assert len(index) == index.get_byte_count() == 0


@settings(max_examples=50)
@given(seed=st.integers(0, 2**32), distinct_hash_count=st.sampled_from([1, 3, 2**63]))
def test_index_returns_the_latest_token_of_an_id(seed, distinct_hash_count):
    """An earlier token may be revoked, and would then free a completed ID."""
    rng = np.random.default_rng(seed)
    index = Index(retention_ms=1000, hash_seed=int(rng.integers(2**63)) * 2, min_capacity=100)
    records = generate_records(rng, 20)
    records[:, DIGEST_LOW] %= np.uint64(distinct_hash_count)
    index.insert(records, 0, 0)
    for position in range(1, 30):
        rows = rng.permutation(20)[: rng.integers(20)]
        records[rows, TOKEN] = generate_records(rng, len(rows))[:, TOKEN]
        index.insert(records[rows], position, position * 10)
        assert (index.find_tokens(records) == records[:, TOKEN]).all()


def test_digest_of_zero_is_not_an_empty_slot():
    index, records = Index(1000, 1), np.array([[0, 0, 5, 0]], np.uint64)
    index.insert(np.array([[8, 0, 9, 0]], np.uint64), 1, 0)
    assert index.find_tokens(records).tolist() == [0]
    index.insert(records, 2, 0)
    assert index.find_tokens(records).tolist() == [5]


def test_memory_follows_the_load_up_and_down():
    rng, retention_s = np.random.default_rng(1), 40
    index, second = Index(retention_s * 1000, 0x9E3779B97F4A7C15, min_capacity=100), 0
    for ids_per_s in (20, 5000, 20):
        byte_counts = []
        for _ in range(4 * retention_s):
            second += 1
            index.insert(generate_records(rng, ids_per_s), second, second * 1000)
            index.drop_before(second - retention_s)
            byte_counts.append(index.get_byte_count())
        assert max(byte_counts[-retention_s:]) < 45 * ids_per_s * retention_s
