import sys
from functools import partial

from experiments.launch_before_record import serve_controller_without_records
from spotmesh.config.loader import load_config
from spotmesh.runtime.process import run_process

config_file, name = sys.argv[1:]
run_process(partial(serve_controller_without_records, load_config(config_file), name))
