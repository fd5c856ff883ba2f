"""The configuration file of `hearthline fake-engine`. The defaults describe an RTX 3090."""

from pathlib import Path
from typing import Annotated

import msgspec

from hearthline.config import Address, Config, PositiveFloat, PositiveInt

MODEL = "hearthline-8b"

Fraction = Annotated[float, msgspec.Meta(ge=0, lt=1)]


class EngineModel(Config, frozen=True):
    """The keys that an engine's file shares with a scenario. gpu.py has the formulas."""

    speed_factor: Annotated[float, msgspec.Meta(gt=0, le=1e9)] = 1.0
    """Multiplies both rates: 0.7 is an engine 30% slower than its agent expects."""
    speed_variation: Fraction = 0.0
    """Each prefill draws a further factor within 1 +/- this, which lasts until the next."""
    context_tokens: PositiveInt = 32_768
    """Limit on prompt plus output of one run."""
    prefill_slowdown_per_1k_tokens: Fraction = 0.0
    prefill_chunk_tokens: Annotated[int, msgspec.Meta(ge=0)] = 0
    """A cancel acts at a chunk's end. With 0 a prompt is one chunk, and a cancel acts at once."""
    decode_slowdown_per_1k_context_tokens: Fraction = 0.0
    cache_tokens: Annotated[int, msgspec.Meta(ge=0)] = 65_536
    """Capacity of the prefix cache. The default is 8 GiB of an 8B model's FP16 KV cache."""
    cache_restore_s_per_1k_tokens: Annotated[float, msgspec.Meta(ge=0, le=60)] = 0.0
    cache_save_s_per_1k_tokens: Annotated[float, msgspec.Meta(ge=0, le=60)] = 0.0
    """Above 0, slots keep their last prompts and both copies pause the GPU, as in llama-server."""
    keeps_slot_prompts: bool = False
    """Slots keep their last prompts. With `cache_tokens` 0, that is a home's llama-server."""
    stream_interval_s: Annotated[float, msgspec.Meta(ge=0, le=0.1)] = 0.0
    """Tokens between a run's first and last are sent together at this interval. That saves a large
    testbed CPU time, and is off by default because real engines send each token. Turn it on if the
    homes do not fit the machine. The simulator ignores it. See journal/target.md."""


class FakeEngineConfig(EngineModel, frozen=True):
    listen: Address = "127.0.0.1:9000"
    model: str = MODEL
    slots: PositiveInt = 8
    prefill_tokens_per_s: PositiveFloat = 3800.0
    decode_tokens_per_s: PositiveFloat = 110.0
    decode_slowdown_per_stream: Annotated[float, msgspec.Meta(ge=0)] = 0.08
    log_path: Path | None = None
    pid_path: Path | None = None
    """Receives the process ID. Leave it unset where engines share a process."""
    seed: int = 0
    """Seeds `speed_variation`."""
    ignore_cancels: bool = False
    """Fault injection: a run continues to its end after its client disconnects."""
