# Removing the buffers' files lost all later records (billing-5, reported-2)

**Found.** Two independent model testers removed them as logind's `RemoveIPC` does. 30 of 30 later answers had no record, and no loss was counted.

**Cause.** The collector opened buffers by path, while workers wrote to the unlinked files.

**Fix.** The collector keeps each buffer open. A worker that finds its file removed copies the buffer to a new one with the same name. The collector does that for a dead worker's buffer if the disk takes no writes.
Either half alone leaves a hole: a descriptor does not outlast a restart, and a dead worker restores nothing.

**Cost.** One `fstat` per report of a worker. A restore copies the buffer once, and may repeat lines, which a bill ignores.

**Test.** `test_removal_of_the_buffers_loses_no_record` in `tests/router/telemetry/test_usage_files.py` failed before.
