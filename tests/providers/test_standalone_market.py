import asyncio
import sys

import psutil

from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering
from spotmesh.sim.cluster.processes import ProcessTable
from spotmesh.sim.market.standalone import MachineProcesses
from tests.support.documents import load_test_config
from tests.support.market import wait_until

AGENT_SOURCE = """
import asyncio, sys
from spotmesh.agent.http_engine.server_process import ServerProcess

async def main():
    await ServerProcess(["sh", "-c", f"sleep 60 & echo $! > {sys.argv[1]}; wait"]).restart()
    await asyncio.sleep(60)

asyncio.run(main())
"""


def is_running(pid):
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


async def test_terminated_machine_takes_the_children_of_its_model_server_with_it(tmp_path, monkeypatch):
    pid_file, start_process = tmp_path / "pid", ProcessTable.start_process
    command = [sys.executable, "-c", AGENT_SOURCE, str(pid_file)]
    monkeypatch.setattr(
        ProcessTable, "start_process", lambda table, name, _: start_process(table, name, command)
    )
    processes = MachineProcesses(load_test_config(tmp_path), tmp_path, is_sleeping=False)
    try:
        processes.start_machine(MachineIdentity("slot", "machine", Offering("east", "a", "spot"), "1"), 0)
        await wait_until(lambda: pid_file.exists() and pid_file.read_text())
        pid = int(pid_file.read_text())
        assert is_running(pid)
        processes.stop_machine("machine")
        await wait_until(lambda: not is_running(pid))
    finally:
        await asyncio.to_thread(processes.close)
