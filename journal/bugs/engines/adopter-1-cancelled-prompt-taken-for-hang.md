# A cancelled prompt had a working replica terminated (adopter-1)

**Found by.** An independent model tester.

**How it showed.** A client disconnected while llama.cpp read its long prompt on CPUs. The controller ended the replica, because "its engine has been hanging for 15 s".

**Cause.** llama.cpp cannot interrupt a batch. The meter forgot a prompt when it was cancelled, so nothing explained the silence that followed.

**Fix.** A prompt that ends without a token or a reply keeps its deadline, and the bound from its timed batches. It is forgotten at that deadline, or at the first token
that comes over 1.5 s after the cancel. An earlier token proves nothing: llama.cpp looks for closed connections once a second, so it may begin one more batch.

**Rejected.** Keeping every prompt that ends without a token. A whole reply and a 400 for an oversized prompt end that way too, and the latter would hide a hang for minutes.

**Cost.** A hang that begins during a cancelled prompt is noticed as late as if the client had stayed.

**Test.** `tests/agent/test_progress.py`, `test_cancelled_prompt_explains_silence_until_its_deadline` and the three after it. The first failed before. The original script failed before and passes now.
