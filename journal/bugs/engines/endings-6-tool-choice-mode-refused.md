# `tool_choice: {"type": "auto"}` got a 400 on llama.cpp (endings-6)

**Found by.** An independent model tester, in the fix of adopter-7.

**How it showed.** A chat with this form, which is Anthropic's, was refused. The engine and 0.4.0 serve it.

**Cause.** The agent took every other object for a named function.

**Fix.** An object whose type is a mode becomes that mode.

**Test.** `tests/agent/answer/test_request_schemas.py`, `test_tool_choice_object_that_names_only_a_mode_is_that_mode`. It failed before.
