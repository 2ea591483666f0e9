"""Write a SmolLM2 or SmolLM3 model as GGUF, without the PyTorch that llama.cpp's converter needs.

Usage: python convert_model.py MODEL OUTPUT_FILE F32|Q8_0
MODEL is a directory, or a name on Hugging Face. With Q8_0, greedy answers vary with the batch's shape.
"""

import json
import sys
from pathlib import Path

import gguf
import numpy as np
from huggingface_hub import snapshot_download
from safetensors import deserialize

MODEL_FILES = ["config.json", "*.safetensors", "tokenizer.json", "tokenizer_config.json"]
PRE_TOKENIZERS = {"llama": "smollm", "smollm3": "smaug-bpe"}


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


def write_vocabulary(writer, config, model_directory):
    tokenizer = json.loads((model_directory / "tokenizer.json").read_text(encoding="utf-8"))
    added_tokens = tokenizer["added_tokens"]
    token_ids = tokenizer["model"]["vocab"] | {token["content"]: token["id"] for token in added_tokens}
    token_types = {
        token["content"]: gguf.TokenType.CONTROL if token["special"] else gguf.TokenType.USER_DEFINED
        for token in added_tokens
    }
    tokens = sorted(token_ids, key=token_ids.get)
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre(PRE_TOKENIZERS[config["model_type"]])
    writer.add_token_list(tokens)
    writer.add_token_types([token_types.get(token, gguf.TokenType.NORMAL) for token in tokens])
    writer.add_add_bos_token(False)
    gguf.SpecialVocab(model_directory, load_merges=True).add_to_gguf(writer)


def read_tensors(model_directory):
    for shard_file in sorted(model_directory.glob("*.safetensors")):
        yield from deserialize(shard_file.read_bytes())


def write_tensors(writer, config, model_directory, matrix_type):
    tensor_names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config["num_hidden_layers"])
    head_counts = {"q_proj": config["num_attention_heads"], "k_proj": config["num_key_value_heads"]}
    for name, tensor in read_tensors(model_directory):
        # A bfloat16 is the upper half of a float32.
        bits = np.frombuffer(tensor["data"], np.uint16).astype(np.uint32) << 16
        weights = bits.view(np.float32).reshape(tensor["shape"])
        if head_count := head_counts.get(name.split(".")[-2]):
            # llama.cpp rotates adjacent dimensions; Transformers rotates the two halves of a head.
            halves = weights.reshape(head_count, 2, -1, weights.shape[1])
            weights = halves.swapaxes(1, 2).reshape(weights.shape)
        data_type = matrix_type if weights.ndim == 2 else gguf.GGMLQuantizationType.F32
        gguf_name = tensor_names.get_name(name, try_suffixes=(".weight",))
        writer.add_tensor(gguf_name, gguf.quantize(weights, data_type), raw_dtype=data_type)


def convert_model(model, output_file, matrix_type):
    model_directory = Path(model)
    if not model_directory.is_dir():
        model_directory = Path(snapshot_download(model, allow_patterns=MODEL_FILES))
    config = json.loads((model_directory / "config.json").read_text())
    partial_file = output_file.with_suffix(".partial")
    writer = gguf.GGUFWriter(partial_file, config["model_type"])
    write_hyperparameters(writer, config)
    write_vocabulary(writer, config, model_directory)
    write_tensors(writer, config, model_directory, matrix_type)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    partial_file.rename(output_file)


if __name__ == "__main__":
    convert_model(sys.argv[1], Path(sys.argv[2]), gguf.GGMLQuantizationType[sys.argv[3]])
