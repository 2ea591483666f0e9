# A full KV cache queued requests for 17 s (field-5)

**Found by.** An independent model tester.

**Cause.** Agents counted streams and prefill time, but no memory. vLLM then queues a request without a word, and llama.cpp fails every running one.

**Fix.** The agent counts prompts and outputs, and the engine's figures only correct the size. Reading the use from the metrics alone was rejected: a sample is 0.25 s old, and llama.cpp has none.
Running streams grow, but others end, so the reserve is one mean answer times the square root of the streams. Reserving `max_tokens` would leave most of the memory empty.
A resume that fits nowhere waits at an agent, where it goes before every worker's new requests. In a worker's queue it would lose each race, and fail after `stall_timeout_s`.

**On real llama.cpp**, with four slots that share 1,024 tokens, 30 requests of about 350 tokens arrived 4 s apart. 16 completed, and 14 got a 429 within 0.1 s. The context overflowed twice at the start, and those streams resumed.
No endpoint says whether the slots share their context, so the first overflow cannot be avoided. The metrics of vLLM and SGLang were checked against their source, but not on a full engine.

**Test.** `tests/router/admission/test_kv_memory.py` and `tests/agent/http_engine/test_kv_monitor.py`.

**Cost.** A busy agent reads `/metrics` four times a second. Near the limit, turns leave full replicas and miss, so a fleet needs [about 15% of spare memory](../../measurements/goodput.md).
