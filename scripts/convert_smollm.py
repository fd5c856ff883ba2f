"""Download SmolLM2-135M-Instruct and write it as a GGUF file for the llama-server test.

Needs gguf, huggingface_hub, ml_dtypes and safetensors, but not torch. See docs/homes.md.
"""

import argparse
import json
from pathlib import Path

import gguf
import ml_dtypes  # noqa: F401  # Registers bfloat16 with numpy.
import numpy as np
from huggingface_hub import snapshot_download
from safetensors.numpy import load_file

REPOSITORY = "HuggingFaceTB/SmolLM2-135M-Instruct"


def write_hyperparameters(writer: gguf.GGUFWriter, config: dict) -> None:
    for add_value, key in (
        (writer.add_block_count, "num_hidden_layers"),
        (writer.add_context_length, "max_position_embeddings"),
        (writer.add_embedding_length, "hidden_size"),
        (writer.add_feed_forward_length, "intermediate_size"),
        (writer.add_head_count, "num_attention_heads"),
        (writer.add_head_count_kv, "num_key_value_heads"),
        (writer.add_layer_norm_rms_eps, "rms_norm_eps"),
        (writer.add_rope_freq_base, "rope_theta"),
    ):
        add_value(config[key])


def write_tokenizer(writer: gguf.GGUFWriter, directory: Path) -> None:
    tokenizer = json.loads((directory / "tokenizer.json").read_bytes())
    control_ids = {token["id"] for token in tokenizer["added_tokens"]}
    tokens_by_id = {index: token for token, index in tokenizer["model"]["vocab"].items()}
    token_ids = range(len(tokens_by_id))
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre("smollm")
    writer.add_token_list([tokens_by_id[index] for index in token_ids])
    writer.add_token_types(
        [gguf.TokenType.CONTROL if i in control_ids else gguf.TokenType.NORMAL for i in token_ids]
    )
    # This adds the merges, the special token IDs and the chat template.
    gguf.SpecialVocab(directory, load_merges=True).add_to_gguf(writer)


def write_tensors(writer: gguf.GGUFWriter, directory: Path, config: dict) -> None:
    name_map = gguf.TensorNameMap(gguf.MODEL_ARCH.LLAMA, config["num_hidden_layers"])
    head_size = config["hidden_size"] // config["num_attention_heads"]
    # The checkpoint rotates row i of a head with row i + head_size / 2; llama.cpp, adjacent rows.
    row_order = np.arange(head_size).reshape(2, -1).T.ravel()
    for name, tensor in load_file(directory / "model.safetensors").items():
        if name.endswith(("q_proj.weight", "k_proj.weight")):
            heads = tensor.reshape(-1, head_size, tensor.shape[1])
            tensor = heads[:, row_order].reshape(tensor.shape)
        data_type = np.float16 if tensor.ndim > 1 else np.float32
        gguf_name = name_map.get_name(name.removesuffix(".weight")) + ".weight"
        writer.add_tensor(gguf_name, tensor.astype(np.float32).astype(data_type))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path)
    writer = gguf.GGUFWriter(parser.parse_args().output_path, arch="llama")
    directory = Path(snapshot_download(REPOSITORY, allow_patterns=["*.json", "*.safetensors"]))
    config = json.loads((directory / "config.json").read_bytes())
    write_hyperparameters(writer, config)
    write_tokenizer(writer, directory)
    write_tensors(writer, directory, config)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


if __name__ == "__main__":
    main()
