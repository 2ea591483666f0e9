# A non-streaming reply had a call without arguments (sdks-7)

**Found by.** An independent model tester.

**How it showed.** A model wrote `"parameters"` for `"arguments"` in a call. vLLM's whole reply has that as text, but the client got a call
with only a name.

**Cause.** The parser of streams sends the name at once. The agent checked only the arguments that it had received.

**Fix.** An answer with a call that has no arguments is generated again and passes through whole.

**Test.** `tests/http_engine/test_fidelity.py`, `test_whole_reply_whose_streamed_call_has_no_arguments_passes_through`.

**Cost.** If a parser streams nothing for a tool without parameters, such a reply is generated twice.
