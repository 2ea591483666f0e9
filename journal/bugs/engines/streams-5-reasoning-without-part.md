# Node's `responses.stream()` threw on answers with reasoning (streams-5)

**Found by.** An independent model tester.

**How it showed.** `missing content at index 0`, at the first reasoning event from llama.cpp.

**Cause.** llama.cpp opens no part in a reasoning item, and that SDK appends each delta to a part.

**Fix.** The agent sends `response.content_part.added` before the first text of an item that has no part.

**Test.** `tests/http_engine/test_fidelity.py`, `test_each_item_of_a_response_opens_one_part_before_its_text`.

**Cost.** None.
