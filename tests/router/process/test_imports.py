"""A worker imports only what the request path needs."""

import subprocess
import sys


def test_worker_does_not_load_aiohttp():
    code = "import sys, spotmesh.router.process.worker; sys.exit('aiohttp' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)
