# What a usage record cannot know (carried-3, carried-6)

**Found.** Both were documented limits. An independent model tester saw carried-3 up to 17 times in a run, mostly as cancellations at an answer's end.

**carried-3: `completed`, although the client never saw the end. Open.** The router cannot tell whether a client has read bytes that it has sent, so either a record without an answer or an answer without a record must be possible.
Writing the record after the marker, or lowering it when the connection breaks, would let a client take a whole tool call or reply and reset the connection. So the record stays first. No code was tried.
`test_answer_whose_end_is_lost_is_not_billed_as_completed` in `tests/router/dispatch/test_token_accounting.py` is expected to fail.

**carried-6 had three parts.**

- A double loss billed output as prompt. That is [fixed](billing-9-forged-transcript-lowers-bill.md).
- After an early cut, `cached_tokens` is the prompt less one. The first engine died before it reported its count, so nobody has it. The value errs in the customer's favour.
- An unfinished answer from an endpoint without running counts has one token per event. Its tokenizer is unknown, and core-5 shows what an estimate from the text does. This errs in the customer's favour too.
