"""A model server with a scripted model, a tokenizer, stop strings, and parsers of reasoning and tool calls.

It behaves as llama.cpp or as vLLM where those differ. The model continues its script only from the tokens
that it would have generated itself. From any other prompt it writes CORRUPT.
"""

import contextlib
import itertools
import json
import re
from dataclasses import dataclass, field

from aiohttp import web

from tests.support.typed_events import convert_typed_request, format_typed_answer

GENERATED_TOKEN = r'</?think>|</?call>| <<|[ >]<(?!\|)| ?\w+|:\n| ?\{?"|(?s:.)'
PROMPT_TOKEN = r"<\|\w+\|>|" + GENERATED_TOKEN
TAGS = ("<think>", "</think>", "<call>", "</call>")
QUESTION = "SCRIPTED."
"""The prompt that gets the script. Others get filler words."""
HEADER = "<|start|>assistant\n"


def remove_partial_suffix(text, candidates):
    prefixes = [each[:length] for each in candidates for length in range(len(each))]
    return text.removesuffix(max(filter(text.endswith, prefixes), key=len, default=""))


def parse_output(text):
    """Return the reasoning, the content, and the name and the arguments of each call."""
    reasoning, content = re.fullmatch(r"(?s)(?:<think>(.*?)(?:</think>|\Z))?(.*)", text).groups("")
    return reasoning, content.partition("<call>")[0], re.findall(r"<call>(\w+) ([^<]*)", content)


@dataclass
class ParsingServer:
    is_vllm: bool
    script: str = ""
    filler: str = " and so on" * 10
    group_sizes: tuple[int, ...] = (1,)
    """The tokens in each event, repeated."""
    accepts_token_ids: bool = True
    has_running_counts: bool = True
    ends_with_text: bool = False
    """The event with the finish_reason has the last text too, as it always has on vLLM."""
    starts_in_reasoning: bool = False
    """Like vLLM's deepseek_r1 parser, take a continuation for reasoning unless its prompt has </think>."""
    reads_enable_thinking: bool = False
    """Like vLLM's qwen3 parser, do not if the request disables thinking."""
    has_pythonic_parser: bool = False
    """Like vLLM's, it takes output that begins with `[` for calls, and sends nothing if it holds none."""
    strips_newlines: bool = False
    """Like vLLM's ernie45 parser, strip them from the start of the output."""
    strips_newlines_after_reasoning: bool = False
    """Like vLLM's granite_thinking parser, strip them after a </think> that is not in the prompt."""
    relabels_whole_replies: bool = False
    """Like vLLM's ernie45 parser, take a whole reply without </think> for reasoning."""
    paths: tuple[str, ...] = ("/v1/chat/completions", "/v1/completions", "/v1/messages", "/v1/responses")
    max_model_len: int = 4096
    default_limit: int | None = None
    cut_counts: list[int] = field(default_factory=list)
    """Each of the next scripted streams ends after this many events."""
    sampled_scripts: list[str] = field(default_factory=list)
    """The model draws its script from these: by the seed if there is one, and otherwise the next."""
    default_seed: int | None = None
    """Served at /props."""
    default_penalties: dict = field(default_factory=dict)
    default_repetition_penalty: float = 1
    accepts_logit_bias: bool = True
    accepts_allowed_token_ids: bool = False
    server_info: dict | None = None
    cached_count: int | None = None
    """Reported in each event with counts, but on vLLM only in the last."""
    is_sglang: bool = False
    """With is_vllm. repetition_penalty counts only output, and /v1/messages reports an abort as end_turn."""
    abort_count: int | None = None
    """The server shuts down after this many tokens, and aborts all later requests."""
    reports_raw_responses: bool = True
    """With is_vllm, it honours enable_response_messages."""
    has_abort_endpoints: bool = False
    requests: list = field(default_factory=list)
    _last_text: str = ""
    _last_ids: list = field(default_factory=list)
    _ids_by_token: dict = field(default_factory=dict)

    @property
    def reasoning_label(self):
        return "reasoning" if self.is_vllm else "reasoning_content"

    @contextlib.asynccontextmanager
    async def serve(self):
        runner = web.ServerRunner(web.Server(self._handle_request, access_log=None))
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        try:
            yield f"http://127.0.0.1:{runner.addresses[0][1]}"
        finally:
            await runner.cleanup()

    def encode_text(self, text, pattern=PROMPT_TOKEN):
        ids = self._ids_by_token
        return [ids.setdefault(token, len(ids)) for token in re.findall(pattern, text)]

    def decode_ids(self, token_ids):
        tokens = list(self._ids_by_token)
        return "".join(tokens[token_id] for token_id in token_ids)

    def create_answer(self, path, fields):
        """Return a stream's events, or a whole reply."""
        if not path.endswith("/completions"):
            chat_fields = convert_typed_request(fields, self.reasoning_label)
            events = self._create_events(chat_fields)
            if path == "/v1/messages" and not fields.get("stream"):
                choice = self.create_answer("/v1/chat/completions", chat_fields)["choices"][0]
                calls = choice["message"].get("tool_calls", ())
                calls = [call | {"index": index} for index, call in enumerate(calls)]
                events[-2]["choices"] = [choice | {"delta": choice["message"] | {"tool_calls": calls}}]
            if self.is_sglang and (choice := events[-2]["choices"][0])["finish_reason"] == "abort":
                choice["finish_reason"] = "stop"
            answer = format_typed_answer(path, events, fields.get("stream"), reports_limit=self.is_vllm)
            if path == "/v1/responses" and fields.get("stream"):
                answer[-1]["response"] |= self.default_penalties
            if fields.get("enable_response_messages") and self.reports_raw_responses and self.is_vllm:
                response = answer[-1]["response"] if fields.get("stream") else answer
                response["input_messages"] = [{"tokens": self._encode_prompt(chat_fields)}]
                response["output_messages"] = [{"tokens": self._last_ids}] if self._last_ids else None
            return answer
        events = self._create_events(fields)
        if fields.get("stream"):
            return [*events, "[DONE]"]
        choice = events[-2]["choices"][0]
        if self.is_sglang and fields.get("top_logprobs"):
            choice["logprobs"] = self._format_logprobs(fields)
        if "delta" in choice:
            choice["message"] = {"role": "assistant", **choice.pop("delta")}
            text = self._last_text
            if self.is_vllm and text.count("<call>") > text.count("</call>"):
                choice["message"].pop("tool_calls", None)
                choice["message"]["content"] = text.rpartition("</think>")[2]
            if self.relabels_whole_replies and "</think>" not in text:
                choice["message"]["reasoning"] = choice["message"].pop("content", "")
            if items := choice["message"].get("tool_calls"):
                choice["message"]["tool_calls"] = [
                    {"function": {name: text for item in group for name, text in item["function"].items()}}
                    for _, group in itertools.groupby(items, lambda item: item["index"])
                ]
            if choice["finish_reason"] == "abort" and "tool_calls" in choice["message"]:
                choice["finish_reason"] = "tool_calls"
        return events[-1] | {"choices": [choice]}

    def _get_repetition_penalty(self, fields):
        has_default = "messages" in fields or not self.is_sglang
        return fields.get("repetition_penalty", self.default_repetition_penalty if has_default else 1)

    def _format_logprobs(self, fields):
        """The one token of logit_bias has a logit of 20 and is repeated. Each request has other rounding."""
        (bias,) = fields["logit_bias"].values()
        logits = [20] + [20 / self._get_repetition_penalty(fields)] * (fields["max_tokens"] - 1)
        margins = [logit + bias - 20 + len(self.requests) % 3 / 32 for logit in logits]
        return {"content": [{"top_logprobs": [{"logprob": 0}, {"logprob": -margin}]} for margin in margins]}

    async def _handle_request(self, request):
        if request.path == "/v1/models":
            owner = "sglang" if self.is_sglang else None
            return web.json_response({"data": [{"max_model_len": self.max_model_len, "owned_by": owner}]})
        if request.path == "/props" and self.default_seed is not None:
            return web.json_response({"default_generation_settings": {"params": {"seed": self.default_seed}}})
        if request.path == "/is_paused" and self.has_abort_endpoints:
            return web.json_response({"is_paused": False})
        if request.path == "/server_info" and self.server_info:
            return web.json_response(self.server_info)
        if request.path not in (*self.paths, "/tokenize", "/detokenize"):
            raise web.HTTPNotFound
        fields = await request.json()
        if request.path == "/detokenize":
            return web.json_response(
                {"prompt" if self.is_vllm else "content": self.decode_ids(fields["tokens"])}
            )
        if request.path == "/tokenize":
            pattern = PROMPT_TOKEN if self.is_vllm or fields["parse_special"] else GENERATED_TOKEN
            return web.json_response({"tokens": self.encode_text(fields["content"], pattern)})
        answer = self.create_answer(request.path, fields)
        is_probe = 1 in (fields.get("max_tokens"), fields.get("max_output_tokens"))
        self.requests += [] if is_probe else [fields]
        if isinstance(answer, dict):
            return web.json_response(answer)
        if self.cut_counts and not is_probe:
            answer = answer[: self.cut_counts.pop(0)]
        payloads = [event if event == "[DONE]" else json.dumps(event) for event in answer]
        return web.Response(text="".join(f"data: {payload}\n\n" for payload in payloads))

    def _encode_prompt(self, fields):
        match fields:
            case {"kv_transfer_params": {"prompt_token_ids": token_ids}} if self.accepts_token_ids:
                return token_ids
            case {"prompt": str(text) | [str(text)]}:
                return self.encode_text(text)
            case {"prompt": [list(token_ids)] | token_ids}:
                return token_ids
        text = ""
        for message in fields["messages"]:
            text += f"<|start|>{message['role']}\n"
            if reasoning := message.get(self.reasoning_label):
                text += f"<think>{reasoning}" + ("\n</think>" if message["content"] or self.is_vllm else "")
            text += message["content"] + "<|end|>\n"
        is_continued = fields.get("continue_final_message")
        return self.encode_text(text.removesuffix("<|end|>\n") if is_continued else text + HEADER)

    def _has_state_of(self, given_ids, fields):
        """Return whether the sampler is as after generating given_ids. vLLM's does not read the prompt."""
        if fields.get("logit_bias") and not self.accepts_logit_bias:
            raise web.HTTPBadRequest(text="logit_bias is not supported with speculative decoding")
        if not (given_ids and self.is_vllm):
            return True
        fields = self.default_penalties | fields
        repetition_penalty = self._get_repetition_penalty(fields)
        if self.is_sglang and repetition_penalty != 1:
            return False
        penalty, biases = fields.get("frequency_penalty", 0), fields.get("logit_bias", {})
        return not (fields.get("presence_penalty") or fields.get("bad_words")) and all(
            biases.get(str(token_id), 0) * repetition_penalty == -penalty * given_ids.count(token_id)
            for token_id in given_ids
        )

    def _choose_biased_token(self, prompt_ids, fields):
        """Return the greedy choice among the tokens of logit_bias. Each has an arbitrary positive logit."""
        penalty = self._get_repetition_penalty(fields)
        logits = {int(key): int(key) * 2.7 % 20 + bias for key, bias in fields["logit_bias"].items()}
        penalized_ids = () if self.is_sglang else prompt_ids
        return max(logits, key=lambda key: logits[key] / (penalty if key in penalized_ids else 1))

    def _generate_ids(self, prompt_ids, fields):
        """Return the answer's tokens in the prompt, and those that follow."""
        prompt = self.decode_ids(prompt_ids)
        head, separator, _ = prompt.rpartition(HEADER if "messages" in fields else QUESTION)
        given_ids = prompt_ids[len(self.encode_text(head + separator)) :]
        if QUESTION not in prompt:
            if self.is_sglang and "regex" in fields:
                return given_ids, self.encode_text(fields["regex"][1:-2].replace("\\", "") * 9)
            if fields.get("logit_bias") and self.accepts_logit_bias:
                return given_ids, [self._choose_biased_token(prompt_ids, fields)] * fields["max_tokens"]
            if fields.get("allowed_token_ids") and self.accepts_allowed_token_ids:
                return given_ids, fields["allowed_token_ids"] * fields["max_tokens"]
            return given_ids, self.encode_text(self.filler)
        if self.sampled_scripts and not given_ids and fields.get("max_tokens") != 1:
            index = fields.get("seed", len(self.requests))
            self.script = self.sampled_scripts[index % len(self.sampled_scripts)]
        script_ids = self.encode_text(self.script, GENERATED_TOKEN)
        is_on_script = given_ids == script_ids[: len(given_ids)] and self._has_state_of(given_ids, fields)
        new_ids = script_ids[len(given_ids) :] if is_on_script else self.encode_text("CORRUPT")
        return given_ids, new_ids + self.encode_text("<|end|>")

    def _generate_steps(self, token_ids, fields, limit):
        """For each token, yield the text that has been released, the finish_reason and the stop_reason."""
        stops, text, released_text = fields.get("stop") or [], "", ""
        stops = [stops] if isinstance(stops, str) else stops
        includes_stop = self.is_vllm and fields.get("include_stop_str_in_output")
        for count, token_id in enumerate(token_ids, 1):
            if self.abort_count is not None and count > self.abort_count:
                self.abort_count = 0
                yield text, "abort", None
            token = self.decode_ids([token_id])
            reason = "stop" if token == "<|end|>" else "length" if count == limit else None
            text += token.removesuffix("<|end|>")
            for stop in filter(text.__contains__, stops):
                yield text.partition(stop)[0] + (stop if includes_stop else ""), "stop", stop
            if includes_stop or reason == "stop" or (reason and (self.is_vllm or not fields.get("stream"))):
                released_text = text
            elif self.is_vllm:
                released_text = text[: max(0, len(text) + 1 - max(map(len, stops), default=1))]
            elif remove_partial_suffix(text, stops) == text:
                released_text = text
            yield released_text, reason, None

    def _build_delta(self, earlier_text, text):
        if self.is_sglang:
            # Its parsers hold all of a text that ends in the start of a tag.
            earlier_text, text = (each.rstrip("<") for each in (earlier_text, text))
        if self.strips_newlines:
            earlier_text, text = earlier_text.lstrip("\n"), text.lstrip("\n")
        if self.has_pythonic_parser and text.startswith("["):
            calls = (re.match(r"\[(\w+)\(", each) for each in (earlier_text, text))
            earlier_text, text = (f"<call>{call[1]} {{}}" if call else "" for call in calls)
        (old_reasoning, old_content, old_calls), (reasoning, content, calls) = map(
            parse_output, (earlier_text, text)
        )
        items = []
        for index, (call, old_call) in enumerate(itertools.zip_longest(calls, old_calls)):
            if not old_call:
                items.append({"index": index, "id": f"call-{index}", "function": {"name": call[0]}})
            if arguments := call[1].removeprefix(old_call[1] if old_call else ""):
                items.append({"index": index, "function": {"arguments": arguments}})
        delta = {"content": content.removeprefix(old_content), "tool_calls": items}
        delta[self.reasoning_label] = reasoning.removeprefix(old_reasoning)
        return {name: value for name, value in delta.items() if value}

    def _create_events(self, fields):
        prompt_ids, is_chat = self._encode_prompt(fields), "messages" in fields
        free_count = self.max_model_len - len(prompt_ids)
        limit = fields.get("max_tokens") or self.default_limit or free_count
        if free_count < 1 or (limit > free_count and self.is_vllm):
            raise web.HTTPBadRequest(text="max_tokens exceeds the context")
        given_ids, token_ids = self._generate_ids(prompt_ids, fields)
        given_text = self.decode_ids(given_ids) if is_chat else ""
        if self.is_vllm:
            given_text = "".join(re.findall("</?think>", given_text))
        is_thinking = self.starts_in_reasoning and (
            not self.reads_enable_thinking
            or fields.get("chat_template_kwargs", {}).get("enable_thinking", True)
        )
        if is_thinking and given_ids and not given_text and QUESTION in str(fields):
            given_text = "<think>"
        sizes = itertools.cycle(self.group_sizes if QUESTION in self.decode_ids(prompt_ids) else [1])
        events, sent_text, sent_count, due_count = [], given_text, 0, 1
        for count, (text, reason, stop) in enumerate(
            self._generate_steps(token_ids, fields, min(limit, free_count)), 1
        ):
            if not reason and (count < due_count or not fields.get("stream")):
                continue
            if self.strips_newlines_after_reasoning:
                text = re.sub("</think>\n+", "</think>", text)
            if reason == "stop" and parse_output(text)[2] and is_chat:
                reason = "tool_calls"
            choice = {"index": 0, "finish_reason": reason, "stop_reason": stop if self.is_vllm else None}
            if is_chat:
                parsed_text = remove_partial_suffix(given_text + text, () if reason else TAGS)
                choice["delta"] = self._build_delta(remove_partial_suffix(sent_text, TAGS), parsed_text)
            else:
                choice["text"] = text.removeprefix(sent_text)
            is_hidden = fields.get("include_reasoning") is False and choice["delta"].pop("reasoning", None)
            if (
                self.is_vllm
                and fields.get("return_token_ids")
                and fields.get("include_reasoning") is not False
            ):
                choice["token_ids"] = token_ids[sent_count : count - (reason == "abort")]
            usage = {"prompt_tokens": len(prompt_ids), "completion_tokens": count}
            details = {"prompt_tokens_details": {"cached_tokens": self.cached_count}}
            details = {} if self.cached_count is None else details
            usage |= {} if self.is_vllm and not self.is_sglang else details
            if reason or not is_hidden or choice["delta"]:
                events.append({"choices": [choice], "usage": usage if self.has_running_counts else None})
            sent_text, sent_count, due_count = given_text + text, count, count + next(sizes)
            if reason:
                break
        if fields.get("stream") and not (self.is_vllm or self.ends_with_text):
            empty_output = {"delta": {}} if is_chat else {"text": ""}
            events.append(events[-1] | {"choices": [choice | empty_output]})
            choice["finish_reason"] = None
        self._last_text, self._last_ids = text, token_ids[: count - (reason == "abort")]
        if self.is_vllm and fields.get("return_token_ids"):
            events[0]["prompt_token_ids"] = prompt_ids
        return [*events, {"choices": [], "usage": usage | details}]
