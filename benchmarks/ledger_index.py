"""Measures the ledger's index alone, through 1.5 retention periods of simulated time.

    python -m benchmarks.ledger_index --ids-per-s 25000

Times are this thread's CPU time, page faults included.
"""

import argparse
import json
import resource
import time

import numpy as np

from spotmesh.ledger.format import TOKEN
from spotmesh.ledger.index import Index

BATCH_INTERVAL_MS = 100
LOOKUP_INTERVAL = 50
CLAIM_BATCH_SIZE = 500


def measure_index(ids_per_s, retention_s):
    rng = np.random.default_rng()
    index = Index(retention_s * 1000, int(rng.integers(2**63)))
    batch_size, retained_batch_count = (
        ids_per_s * BATCH_INTERVAL_MS // 1000,
        retention_s * 1000 // BATCH_INTERVAL_MS,
    )
    insert_times_s, lookup_times_s, peak_byte_count = [], [], 0
    for position in range(retained_batch_count * 3 // 2):
        records = rng.integers(1, 2**64, (batch_size, 4), np.uint64)
        is_sampled = position > retained_batch_count and position % LOOKUP_INTERVAL == 0
        if is_sampled:
            start_time = time.thread_time()
            tokens = index.find_tokens(records[:CLAIM_BATCH_SIZE])
            lookup_times_s.append((time.thread_time() - start_time) / len(tokens))
            assert not tokens.any()
        start_time = time.thread_time()
        index.insert(records, position, position * BATCH_INTERVAL_MS)
        index.drop_before(position - retained_batch_count)
        insert_times_s.append(time.thread_time() - start_time)
        peak_byte_count = max(peak_byte_count, index.get_byte_count())
        if is_sampled:
            assert (index.find_tokens(records) == records[:, TOKEN]).all()
    retained_id_count = ids_per_s * retention_s
    return {
        "retained_ids": retained_id_count,
        "peak_index_bytes_per_id": round(peak_byte_count / retained_id_count, 1),
        "peak_rss_mb": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10,
        "lookup_us_per_id": round(np.mean(lookup_times_s) * 1e6, 2),
        "insert_us_per_id": round(np.mean(insert_times_s) / batch_size * 1e6, 2),
        "longest_insert_ms": round(max(insert_times_s) * 1000, 1),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--ids-per-s", type=int, default=25_000)
    parser.add_argument("--retention-s", type=int, default=3600)
    options = parser.parse_args()
    print(json.dumps(measure_index(options.ids_per_s, options.retention_s)))


if __name__ == "__main__":
    main()
