"""The operator's steps and the faults of a simulated service, and a client that replays every ID after each.

A step is a string, such as "erase 1 host_failure": a method of Operator and its arguments.
"""

import collections
import contextlib
import dataclasses
import itertools
import re

from spotmesh.cli.ledger import recover_shard
from spotmesh.cli.reshard import add_shards
from spotmesh.ledger.format import HEAD_KEY
from spotmesh.ledger.layout import read_head
from spotmesh.ledger.witness import INTERVAL_S as WITNESS_INTERVAL_S
from spotmesh.protocol.ledger import MAX_ID_LEAD_MS, RECOVERY_COMMAND, Verdict
from tests.ledger.simulated_service import MAX_SHARD_COUNT, simulate_service
from tests.support.ledger_model import format_uuid7, make_key, run_now

ID_LEAD_S = MAX_ID_LEAD_MS / 1000 - 0.05
"""Such a UUIDv7 passes a fence at once, and is the first that a misdated fence lets complete again."""
SETTLE_TIMEOUT_S = 9.0
LATE_AGENT_DELAY_S = 11.0
VERDICT_TIMEOUT_S = 0.5
FULL_STORE_S = 3.5


class BrokenPromiseError(AssertionError):
    pass


@dataclasses.dataclass
class Completion:
    shard_index: int
    time_s: float


class ReplayingClient:
    def __init__(self, service):
        self._service = service
        self._numbers = itertools.count(int(service.loop.time() * 1000))
        self.request_ids = []
        self.completions = {}
        """By ID. An ID that is no UUIDv7 is removed once it may have been lost."""
        self.completed_ids = set()
        self._unconfirmed_ids = set()

    def create_ids(self):
        """Return a UUIDv7 and another ID for each possible shard."""
        time_s = self._service.loop.time() + ID_LEAD_S
        creators = (lambda number: format_uuid7(time_s, number), lambda number: b"%d" % number)
        return [self._create_id(create, index) for create in creators for index in range(MAX_SHARD_COUNT)]

    def send_traffic(self, router, has_unconfirmed_id=False):
        """Send new IDs and replay all others. Return the new IDs that have not completed."""
        new_ids = self.create_ids()
        if has_unconfirmed_id:
            for index in range(MAX_SHARD_COUNT):
                self.request_ids.append(self._create_id(lambda number: b"unconfirmed %d" % number, index))
                self._unconfirmed_ids.add(self.request_ids[-1])
        self.request_ids += new_ids
        self.commit_ids(router.client, self.request_ids)
        return set(new_ids) - self.completed_ids

    def commit_ids(self, client, request_ids):
        attempts, results = {}, []
        for request_id in request_ids:
            if client.is_available_for(key := make_key(request_id)):
                token = attempts[request_id] = next(self._numbers)

                def record_verdict(verdict, request_id=request_id, key=key):
                    token = attempts.pop(request_id)
                    if verdict is Verdict.GRANTED and request_id in self._unconfirmed_ids:
                        self._unconfirmed_ids.remove(request_id)
                        client.defer_confirmation(key, token)
                    else:
                        results.append((request_id, verdict, client._get_shard(key).shard_index))

                client.commit(key, token, record_verdict)
        deadline = self._service.loop.time() + VERDICT_TIMEOUT_S
        while attempts and self._service.loop.time() < deadline:
            self._service.run_for(0.1)
        for request_id, token in attempts.items():
            client.release(make_key(request_id), token)
        for result in results:
            self._check_verdict(*result)

    def forget_ids(self, lost_index):
        """Excuse the IDs, except UUIDv7s, that the shard has granted or may have imported."""
        for request_id, completion in list(self.completions.items()):
            key = make_key(request_id)
            is_child = lost_index > completion.shard_index and lost_index in map(
                key.get_shard_index, (2, 3, 4)
            )
            if not key.time_ms and (lost_index == completion.shard_index or is_child):
                del self.completions[request_id]

    def _create_id(self, create, shard_index):
        request_ids = map(create, self._numbers)
        return next(
            item for item in request_ids if make_key(item).get_shard_index(MAX_SHARD_COUNT) == shard_index
        )

    def _check_verdict(self, request_id, verdict, shard_index):
        now_s, is_uuid7 = self._service.loop.time(), make_key(request_id).time_ms > 0
        if verdict is Verdict.COMPLETED and request_id not in self.completed_ids:
            raise BrokenPromiseError("an ID without a completion got COMPLETED")
        if verdict is Verdict.GRANTED:
            first = self.completions.get(request_id)
            if first and (is_uuid7 or now_s - first.time_s < self._service.retention_s - VERDICT_TIMEOUT_S):
                raise BrokenPromiseError(
                    f"{'a UUIDv7' if is_uuid7 else 'an ID of an intact shard'} completed twice"
                )
            self.completions[request_id] = Completion(shard_index, now_s)
            self.completed_ids.add(request_id)


class Operator:
    def __init__(self, service, shard_count):
        self.service, self.client = service, ReplayingClient(service)
        service.shard_count = shard_count
        self._start_processes()
        self._check_promises()
        service.run_for(WITNESS_INTERVAL_S)

    def run_step(self, step):
        name, *arguments = step.split()
        getattr(self, name)(*(int(item) if item.isdigit() else item for item in arguments))
        self._check_promises()

    def edit_list(self, shard_count):
        """Step 1 of adding shards. Processes read the file at their next start."""
        self.service.shard_count = max(self.service.shard_count, shard_count)

    def list_shards(self, shard_count):
        """Steps 1 to 3."""
        self.edit_list(shard_count)
        for index in reversed(range(self.service.shard_count)):
            self.restart_servers(index)
        self._wait_until_settled()
        self.restart_router()

    def reshard(self):
        return self.service.run_command(add_shards, 6)

    def interrupt_reshard(self, commit_count=1):
        self.service.run_command(add_shards, 6, max_commit_count=commit_count)

    def pause_importers(self):
        """Reshard, with each child's server paused before its last append."""
        self.service.can_finish_imports.clear()
        self.service.run_command(add_shards, 2)

    def resume_importers(self):
        self.service.can_finish_imports.set()

    def change_count(self, shard_count, fault=None):
        """The steps for any other number of shards. The removed stores keep their logs."""
        service = self.service
        self.start_stores()
        self._stop_processes()
        for index in range(MAX_SHARD_COUNT):
            self.client.forget_ids(index)
        service.shard_count = shard_count
        service.control_store.is_down = fault == "without_control_store"
        for index in range(shard_count):
            self.discard_log(index)
        self.start_stores()
        self._start_processes()

    def back_up(self):
        for store in (*self.service.stores, self.service.control_store):
            store.backup = dict(store.values)

    def erase(self, index, failure=None):
        self._replace_store(index, {}, failure)

    def restore(self, index, failure=None):
        self._replace_store(index, self.service.stores[index].backup, failure)

    def erase_control_store(self):
        self.service.control_store.replace_values({})
        self._excuse_new_service()

    def restore_control_store(self):
        self.service.control_store.replace_values(self.service.control_store.backup)

    def stop_control_store(self):
        self.service.control_store.is_down = True

    def stop_store(self, index):
        self.service.stores[index].is_down = True

    def start_stores(self):
        for store in (*self.service.stores, self.service.control_store):
            if store.is_down:
                store.is_down = False
                store.restart()

    def restart_servers(self, index):
        for name in self.service.list_server_names(index) if index < self.service.shard_count else ():
            self.service.stop_servers([name])
            self.service.start_server(name)
            self.service.run_for(0.5)

    def restart_router(self):
        self.service.router.kill()
        self.service.router = self.service.start_router()

    def reboot(self, failure="host_failure"):
        with self._fail_hosts(failure):
            pass

    def recover(self, index, commit_count=None, **options):
        """With commit_count, the command is killed after that many transactions."""
        if index >= self.service.shard_count:
            return False, ""
        options = {"discards_log": False} | options
        return self.service.run_command(recover_shard, index, max_commit_count=commit_count, **options)

    def discard_log(self, index, commit_count=None):
        self._forget_discarded_ids(index)
        return self.recover(index, commit_count, discards_log=True)

    def discard_checkpoint(self, index):
        self.recover(index, discards_checkpoint=True, trusts_clocks=True)

    def discard_full_log(self, index):
        """The store gets space while the command is paused, and its server commits again."""
        service = self.service
        if index < service.shard_count:
            self._forget_discarded_ids(index)
            service.stores[index].is_full = True
            command = service.start_process(recover_shard(service.read_config(), index, discards_log=True))
            service.run_for(0.5)
            command.paused_until = service.loop.time() + FULL_STORE_S
            service.stores[index].is_full = False
            service.run_for(FULL_STORE_S - 1.5)
            self._forget_discarded_ids(index)
            self.client.send_traffic(service.router)
            self._forget_discarded_ids(index)
            while not command.task.done():
                service.run_for(0.1)

    def wait(self, duration_s):
        self.service.run_for(duration_s)

    def follow_runbook(self):
        """Repair the service as its processes advise, and add every listed shard."""
        service = self.service
        self.start_stores()
        self.resume_importers()
        self._check_promises()
        if any(self._is_outdated(index) for index in range(service.shard_count)):
            self.list_shards(service.shard_count)
        for _ in range(2 * MAX_SHARD_COUNT + 2):
            service.start_servers()
            self._wait_until_settled()
            reasons = [service.get_status(name)["reason"] or "" for name in service.servers]
            if not self._follow_advice(reasons):
                is_success, output = self.reshard()
                self._check_promises()
                if is_success and not self.client.send_traffic(service.router):
                    return
                self._follow_advice([output])
            self._check_promises()
        raise BrokenPromiseError(f"the runbook does not restore the service: {reasons}")

    def _forget_discarded_ids(self, discarded_index):
        """If a listed store has a log of another layout, all IDs move."""
        count, stores = self.service.shard_count, self.service.stores
        heads = {index: run_now(read_head(stores[index])) for index in range(count)}
        is_new_layout = any(head and count % (head.shard_count or count) for head in heads.values())
        for index in range(MAX_SHARD_COUNT) if is_new_layout else [discarded_index]:
            self.client.forget_ids(index)

    def _follow_advice(self, messages):
        """Take the first step that a message names. Return whether there was one."""
        service = self.service
        if any("--discard-log" in message for message in messages):
            self.change_count(service.shard_count)
            return True
        for message in messages:
            if match := re.search(f"`{RECOVERY_COMMAND}(?: --shard (.))?`", message):
                is_success, output = self.recover(int(match[1] or 0))
                return is_success or self._follow_advice([output])
        return False

    def _is_outdated(self, index):
        service = self.service
        statuses = [
            service.get_status(name) if name in service.servers else {}
            for name in service.list_server_names(index)
        ]
        counts = {
            service.router.client.shard_count,
            *(item.get("configured_shard_count") for item in statuses),
        }
        return counts != {service.shard_count}

    def _replace_store(self, index, values, failure):
        with self._fail_hosts(failure) if failure else contextlib.nullcontext():
            self.client.forget_ids(index)
            is_file = self.service.stores[index].generation is None
            stopped_names = (
                self.service.list_server_names(index) if values and is_file and not failure else []
            )
            self.service.stop_servers(stopped_names)
            self.service.stores[index].replace_values(values)
            if stopped_names:
                self.restart_servers(index)

    @contextlib.contextmanager
    def _fail_hosts(self, failure):
        """Every server, store and router restarts. The agent survives, unless the whole site fails."""
        service = self.service
        self._stop_processes()
        service.erase_shared_memory()
        for store in service.stores:
            store.restart()
        if failure == "site_failure":
            service.agent_backups = {}
        yield
        self._excuse_new_service()
        self._start_processes(LATE_AGENT_DELAY_S if failure == "late_agent" else 0.1)

    def _excuse_new_service(self):
        """No ID stays protected once every store is empty and no process has a checkpoint."""
        service = self.service
        has_log = any(HEAD_KEY in store.values for store in service.stores[: service.shard_count])
        checkpoints = [] if service.router.is_killed else service.router.client.list_witnessed_checkpoints()
        has_survivor = service.agent_backups or any(item.position for item in checkpoints)
        if not (has_log or service.control_store.values or has_survivor):
            self.client.completions.clear()

    def _stop_processes(self):
        self.service.router.kill()
        self.service.stop_servers(list(self.service.servers))

    def _start_processes(self, agent_delay_s=0.1):
        self.service.start_servers()
        self.service.router = self.service.start_router(agent_delay_s=agent_delay_s)
        self.service.run_for(agent_delay_s)

    def _wait_until_settled(self):
        service, deadline = self.service, self.service.loop.time() + SETTLE_TIMEOUT_S
        service.run_for(0.5)
        while service.loop.time() < deadline:
            statuses = collections.defaultdict(list)
            for name in service.servers:
                statuses[name[0]].append(service.get_status(name))
            if all(any(map(_is_settled, items)) for items in statuses.values()):
                break
            service.run_for(0.25)
        service.run_for(0.2)

    def _check_promises(self):
        service = self.service
        self._wait_until_settled()
        self.client.send_traffic(service.router, has_unconfirmed_id=service.retention_s < 100)
        if service.shard_count > 1:
            router = service.start_router("partitioned", service.list_server_names(0))
            service.run_for(0.2)
            self.client.commit_ids(router.client, self.client.request_ids)
            router.kill()
        active_shards = {
            (status["shard_index"], status["shard_count"])
            for status in map(service.get_status, service.servers)
            if status["state"] == "active"
        }
        for number in range(12):
            if len({index for index, count in active_shards if count and number % count == index}) > 1:
                raise BrokenPromiseError("two active shards own one ID")


def _is_settled(status):
    """Return whether the server serves, or waits for the operator."""
    reason = status["reason"] or ""
    return status["state"] in ("active", "exited") or any(
        word in reason for word in ("spotmesh", "importing", "unavailable")
    )


@contextlib.contextmanager
def simulate_operator(shard_count=1, **options):
    with simulate_service(**options) as service:
        yield Operator(service, shard_count)
