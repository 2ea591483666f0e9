import asyncio

from spotmesh.router.send_queue import MIN_BATCH_SIZE, SendQueue
from tests.support.data_plane import wait_until


class RecordingSender:
    def __init__(self, log, name, sent_at):
        self.sent_at = sent_at
        self._log = log
        self._name = name

    def send_chunks(self):
        self._log.append(self._name)
        asyncio.get_running_loop().call_soon(self._log.append, "other work")
        return MIN_BATCH_SIZE


async def test_least_recently_served_sender_goes_first_and_other_work_runs_between_batches():
    queue, log = SendQueue(), []
    for name, sent_at in (("recent", 3.0), ("oldest", 1.0), ("older", 2.0)):
        queue.add_sender(RecordingSender(log, name, sent_at))
    await wait_until(lambda: len(log) == 6)
    assert log == ["oldest", "other work", "older", "other work", "recent", "other work"]
