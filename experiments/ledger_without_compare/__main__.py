import sys
from functools import partial

from experiments.ledger_without_compare import serve_ledger_without_compare
from spotmesh.config.loader import load_config
from spotmesh.runtime.process import run_process

config_file, name = sys.argv[1:]
run_process(partial(serve_ledger_without_compare, load_config(config_file), name))
