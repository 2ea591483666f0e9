"""Runs crash-after-launch.yaml and checks it. The checker is expected to report that no_untracked failed.

python -m experiments.launch_before_record RUN_DIRECTORY [--with-records]
"""

from pathlib import Path

from experiments.launch_before_record import ENTRY_POINT
from experiments.negative_control import run_negative_control

run_negative_control(
    __doc__,
    Path(__file__).with_name("crash-after-launch.yaml"),
    role="controller",
    entry_point=ENTRY_POINT,
    product_option="--with-records",
)
