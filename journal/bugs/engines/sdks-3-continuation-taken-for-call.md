# A parser took a continuation for a call, and the answer ended there (sdks-3)

**Found by.** An independent model tester.

**How it showed.** On vLLM with the `pythonic` parser, a cut at `return lst[0]` completed the stream at `return lst`.

**Cause.** That parser, `llama3_json` and a few others take all output that begins with `[`, `{` or `<` for a call. They do not see the
prefix, so they sent nothing for the rest of the answer. Text such as `[len(x)]` becomes a call.

**Fix.** After content, a continuation is refused if it has several tokens and no output, or if it begins with a call of an undeclared
tool. A chat is then replayed, a non-streaming answer starts again, and the rest end with an error.

**Test.** `tests/http_engine/test_leading_calls.py`.

**Other options.** `tool_choice: none` would turn the parser off, but with `hermes` a real call would then arrive as text. Refusing every
continuation that begins with a call would end the most common resume with tools, which follows a cut inside a withheld call.

**What remains.** Text that spells a call of a declared tool right after the cut becomes that call, and what follows it is lost. Those
parsers would have left it as text. The agent cannot tell it from a real call under `hermes`. That has a test that is expected to fail.

**Cost.** Such a stream is silent while the server generates the dropped answer and the replay. A sampled one on vLLM usually ends with an
error. So may one with any parser whose token limit falls between the cut and the name of a call.

## After 0.3.0

[A probe](../../decisions/parser-probes.md) now tells such parsers from `hermes`. Under them, a continuation that begins with any call is refused before the
call is delivered. Nothing remains of the wrong answer. The tests are `test_leading_calls.py` and `test_parser_probe.py`.
