"""The request fields of vLLM 0.32, SGLang 1.0.2 and llama.cpp 9222, by what they can affect.

journal/decisions/cache-isolation.md has the review.
"""

REVIEWED_SERVERS = ("vllm", "sglang", "llamacpp")
"""Their `owned_by` in /v1/models."""

_PROMPT_FIELDS = """
    model messages prompt prompt_embeds suffix input instructions documents task tools tool_choice functions
    function_call parallel_tool_calls max_tool_calls add_generation_prompt continue_final_message
    add_special_tokens chat_template_kwargs truncation truncate_prompt_tokens truncation_side n_keep n_discard
    use_audio_in_video cache_prompt cache_salt
"""
_SAMPLING_FIELDS = """
    n n_cmpl best_of seed temperature top_p top_k min_p min_keep typical_p top_n_sigma samplers logit_bias
    allowed_token_ids bad_words frequency_penalty presence_penalty repetition_penalty repeat_penalty
    repeat_last_n use_beam_search length_penalty dynatemp_range dynatemp_exponent xtc_probability
    xtc_threshold mirostat mirostat_tau mirostat_eta adaptive_target adaptive_decay dry_multiplier dry_base
    dry_allowed_length dry_penalty_last_n dry_sequence_breakers
"""
_ENDING_FIELDS = """
    max_tokens max_completion_tokens max_output_tokens n_predict min_tokens stop stop_token_ids stop_regex
    ignore_eos ignore_stop_in_reasoning repetition_detection n_indent t_max_predict_ms
"""
_GRAMMAR_FIELDS = """
    response_format text structured_outputs structural_tag guided_json guided_regex guided_choice
    guided_grammar guided_whitespace_pattern json_schema regex ebnf grammar grammar_lazy grammar_triggers
    preserved_tokens
"""
_REASONING_FIELDS = """
    reasoning reasoning_effort reasoning_format include_reasoning separate_reasoning stream_reasoning thinking
    thinking_token_budget thinking_budget_tokens reasoning_budget_tokens reasoning_budget_message
"""
_REPLY_FIELDS = """
    stream stream_options include echo audio modalities logprobs top_logprobs prompt_logprobs
    logprob_token_ids n_probs post_sampling_probs include_stop_str_in_output no_stop_trim skip_special_tokens
    spaces_between_special_tokens parse_tool_calls enable_response_messages timings_per_token response_fields
    return_tokens return_progress return_token_ids return_tokens_as_token_ids return_prompt_text
    return_prompt_token_ids return_input_ids_in_sglext return_output_ids_in_sglext return_meta_info
    return_hidden_states return_routed_experts routed_experts_start_len routed_experts_prompt_start
    return_spec_tokens_details return_sampling_logprobs return_sampling_mask sampling_logprobs_mode
    return_flat_raw_output_top_logprobs return_flat_raw_top_logprobs_b64 return_flat_raw_sampling_mask
    return_flat_raw_sampling_mask_b64
"""
_LABEL_FIELDS = "user metadata store service_tier prompt_cache_key safety_identifier"
ANSWER_FIELDS = frozenset(
    f"{_PROMPT_FIELDS} {_SAMPLING_FIELDS} {_ENDING_FIELDS} {_GRAMMAR_FIELDS} {_REASONING_FIELDS} "
    f"{_REPLY_FIELDS} {_LABEL_FIELDS}".split()
)
"""These affect only the request's own answer. A reviewed server receives no other field."""
HOSTED_FIELDS = ANSWER_FIELDS - {"store", "service_tier"}
"""Those of an overflow endpoint. No client may have it keep a prompt, or choose the operator's price."""

IGNORED_CONTROLS = frozenset(
    {"priority", "request_id", "session_id", "stream_interval"}  # vLLM
    | {"rid", "extra_key", "routed_dp_rank", "data_parallel_rank", "disagg_prefill_dp_rank"}  # SGLang
    | {"bootstrap_host", "bootstrap_port", "bootstrap_room"}
    | {"id_slot", "n_cache_reuse", "backend_sampling", "speculative", "verbose"}  # llama.cpp
)
"""These decide where and when the engine runs a request. The answer is the same without them.
A server with another `owned_by` may be a proxy for a reviewed one, so no server receives them."""
REFUSED_CONTROLS = frozenset(
    {"kv_transfer_params", "ec_transfer_params", "vllm_xargs", "logits_processors", "chat_template"}  # vLLM
    | {"previous_input_messages", "mm_processor_kwargs", "media_io_kwargs"}
    | {"input_ids", "lora_path", "session_params", "custom_logit_processor", "custom_params"}  # SGLang
    | {"images_config", "video_config", "min_dynamic_patch", "max_dynamic_patch", "doc_split_options"}
    | {"lora"}  # llama.cpp
)
"""These replace the engine's prompt, weights or code, or its limits on the memory for media.
The answer would differ without them, so the client gets an error."""
REFUSED_TEMPLATE_ARGUMENTS = frozenset(
    {"chat_template", "conversation", "conversations", "messages"}
    | {"add_generation_prompt", "continue_final_message"}
    | {"tokenize", "padding", "truncation", "max_length", "tokenizer_kwargs", "processor_kwargs"}
    | {"return_tensors", "return_dict", "return_assistant_tokens_mask"}
)
"""Engines unpack chat_template_kwargs into Transformers' apply_chat_template(). These are arguments of that
function, and not variables of the template. Even a false value overrides the engine's or the agent's own."""
