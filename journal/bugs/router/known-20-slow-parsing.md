# A valid body blocked a worker for 0.4 s

**Found.** The project's journal recorded it. The bodies were deeply nested, or full of surrogate pairs.

**Cause.** Each level of nesting copied its text. One lone surrogate caused a regular expression over the whole body, and a second
decode.

**Fix.** Text is joined once per message. Surrogates are found as each read arrives, within the poller's time slices, and the body
is decoded once. For 16 MB, the CPU time after the last read fell from 402 to 61 ms (surrogates), 215 to 22 ms (60 levels) and 309
to 96 ms (backslashes). A read of 256 KiB took at most 5.4 ms. These are single runs on a busy machine.

**Test.** `test_work_after_the_last_read_is_a_few_times_that_of_a_plain_decode` in `tests/router/test_json_limits.py`.

**Cost.** See [the limits on JSON](clients-9-nested-arrays.md).
