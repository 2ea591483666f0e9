# A llama.cpp overflow endpoint ignored output formats (endings-4)

**Found by.** An independent model tester, in the fix of adopter-7.

**How it showed.** A request with `text.format` or `json_object` got JSON from the fleet, and prose when it overflowed, 6 of 6 times.

**Cause.** The translation applies if the server's events have `timings`, which the overflow agent never recorded.

**Fix.** It takes that trait from its first probe.

**Test.** `tests/agent/overflow/test_probes.py`, `test_llama_cpp_endpoint_gets_the_fields_that_it_obeys`. It failed before.
