"""Download SmolLM2-135M-Instruct and write it as GGUF, without the PyTorch that llama.cpp's converter needs.

Usage: python convert_model.py OUTPUT_FILE
"""

import json
import sys
from pathlib import Path

import gguf
import numpy as np
from huggingface_hub import snapshot_download
from safetensors import deserialize

MODEL_NAME = "HuggingFaceTB/SmolLM2-135M-Instruct"
MODEL_FILES = ["config.json", "model.safetensors", "tokenizer.json", "tokenizer_config.json"]


def write_hyperparameters(writer, config):
    writer.add_block_count(config["num_hidden_layers"])
    writer.add_context_length(config["max_position_embeddings"])
    writer.add_embedding_length(config["hidden_size"])
    writer.add_feed_forward_length(config["intermediate_size"])
    writer.add_head_count(config["num_attention_heads"])
    writer.add_head_count_kv(config["num_key_value_heads"])
    writer.add_layer_norm_rms_eps(config["rms_norm_eps"])
    writer.add_rope_freq_base(config["rope_theta"])
    writer.add_rope_dimension_count(config["hidden_size"] // config["num_attention_heads"])


def write_vocabulary(writer, model_directory):
    tokenizer = json.loads((model_directory / "tokenizer.json").read_text(encoding="utf-8"))
    token_ids = tokenizer["model"]["vocab"]
    control_tokens = {token["content"] for token in tokenizer["added_tokens"]}
    tokens = sorted(token_ids, key=token_ids.get)
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre("smollm")
    writer.add_token_list(tokens)
    writer.add_token_types(
        [gguf.TokenType.CONTROL if token in control_tokens else gguf.TokenType.NORMAL for token in tokens]
    )
    writer.add_add_bos_token(False)
    gguf.SpecialVocab(model_directory, load_merges=True).add_to_gguf(writer)


def write_tensors(writer, config, model_directory):
    tensor_names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config["num_hidden_layers"])
    head_counts = {"q_proj": config["num_attention_heads"], "k_proj": config["num_key_value_heads"]}
    for name, tensor in deserialize((model_directory / "model.safetensors").read_bytes()):
        # A bfloat16 is the upper half of a float32.
        bits = np.frombuffer(tensor["data"], np.uint16).astype(np.uint32) << 16
        weights = bits.view(np.float32).reshape(tensor["shape"])
        if head_count := head_counts.get(name.split(".")[-2]):
            # llama.cpp rotates adjacent dimensions; Transformers rotates the two halves of a head.
            halves = weights.reshape(head_count, 2, -1, weights.shape[1])
            weights = halves.swapaxes(1, 2).reshape(weights.shape)
        writer.add_tensor(tensor_names.get_name(name, try_suffixes=(".weight",)), weights)


def convert_model(output_file):
    model_directory = Path(snapshot_download(MODEL_NAME, allow_patterns=MODEL_FILES))
    config = json.loads((model_directory / "config.json").read_text())
    partial_file = output_file.with_suffix(".partial")
    writer = gguf.GGUFWriter(partial_file, "llama")
    write_hyperparameters(writer, config)
    write_vocabulary(writer, model_directory)
    write_tensors(writer, config, model_directory)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    partial_file.rename(output_file)


if __name__ == "__main__":
    convert_model(Path(sys.argv[1]))
