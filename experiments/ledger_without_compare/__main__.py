"""Runs two-writers.yaml and checks it. The checker is expected to report that one_completion failed.

python -m experiments.ledger_without_compare RUN_DIRECTORY [--with-compare]
"""

from pathlib import Path

from experiments.ledger_without_compare import ENTRY_POINT
from experiments.negative_control import run_negative_control

run_negative_control(
    __doc__,
    Path(__file__).with_name("two-writers.yaml"),
    role="ledger",
    entry_point=ENTRY_POINT,
    product_option="--with-compare",
)
