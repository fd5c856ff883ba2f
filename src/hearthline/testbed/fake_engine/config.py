"""The configuration file of `hearthline fake-engine`. The defaults describe an RTX 3090."""

from pathlib import Path
from typing import Annotated

import msgspec

from hearthline.config import Address, Config, PositiveFloat, PositiveInt

MODEL = "hearthline-8b"


class FakeEngineConfig(Config, frozen=True):
    listen: Address = "127.0.0.1:9000"
    model: str = MODEL
    slots: PositiveInt = 8
    prefill_tokens_per_s: PositiveFloat = 3800.0
    decode_tokens_per_s: PositiveFloat = 110.0
    decode_slowdown_per_stream: Annotated[float, msgspec.Meta(ge=0)] = 0.08
    context_tokens: PositiveInt = 32_768
    """Limit on prompt plus output of one run."""
    cache_tokens: Annotated[int, msgspec.Meta(ge=0)] = 65_536
    """Capacity of the prefix cache. The default is 8 GiB of an 8B model's FP16 KV cache."""
    log_path: Path | None = None
    pid_path: Path | None = None
    """Receives the process ID. Leave it unset where engines share a process."""
    speed_factor: PositiveFloat = 1.0
    """Multiplies both rates: 0.7 is an engine 30% slower than its agent expects."""
    speed_variation: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.0
    """Each prefill draws a further factor within 1 +/- this, which lasts until the next."""
    seed: int = 0
    """Seeds `speed_variation`."""
    ignore_cancels: bool = False
    """Fault injection: a run continues to its end after its client disconnects."""
