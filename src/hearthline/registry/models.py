"""The entries of the model catalogue, and the record of a home that failed an audit."""

import re
from typing import Annotated, Literal, TypeAlias

from msgspec import Meta

from hearthline.billing.prices import Price
from hearthline.protocol.engine_request import ModelName
from hearthline.protocol.normalization import DEFAULT_SAMPLING, Sampling
from hearthline.store.values import Stored

MAX_CANARY_COUNT = 200
MAX_VERSION_COUNT = 8

Capability: TypeAlias = Literal[
    "tools", "structured_output", "logprobs", "reasoning", "image", "audio", "video"
]
Quantization: TypeAlias = Literal[
    "int4", "int8", "fp4", "mxfp4", "nvfp4", "fp6", "fp8", "mxfp8", "fp16", "bf16", "fp32"
]
_Answer: TypeAlias = Annotated[str, Meta(pattern=r"\S", max_length=1000)]
_FieldPattern: TypeAlias = Annotated[str, Meta(pattern=r"\A[\w*?.-]{1,100}\Z")]


class Canary(Stored, frozen=True):
    """A prompt whose answer at temperature 0 is known. It has `answers` or a `pattern`."""

    prompt: Annotated[str, Meta(min_length=1, max_length=20_000)]
    """The user message."""
    answers: Annotated[tuple[_Answer, ...], Meta(max_length=32)] = ()
    """The beginnings of a trusted engine's answers.

    They differ by rounding errors.
    """
    pattern: Annotated[str, Meta(max_length=1000)] = ""
    """A regular expression that matches every correct answer, instead of `answers`."""
    prompt_tokens: Annotated[int, Meta(ge=1)] | None = None
    """The trusted engine's count."""

    def __post_init__(self) -> None:
        if bool(self.answers) == bool(self.pattern):
            raise ValueError("a canary needs exactly one of `answers` and `pattern`")
        try:
            re.compile(self.pattern)
        except re.error as error:
            raise ValueError(f"`pattern` is not a regular expression: {error}") from None


_Canaries: TypeAlias = Annotated[tuple[Canary, ...], Meta(max_length=MAX_CANARY_COUNT)]


class Model(Stored, frozen=True, kw_only=True):
    context_tokens: Annotated[int, Meta(ge=1, lt=1 << 31)] | None = None
    """The context length. Defaults to the largest among the homes."""
    capabilities: tuple[Capability, ...] | None = None
    """A request that needs another capability gets 400. By default the engine decides."""
    allowed_fields: Annotated[tuple[_FieldPattern, ...], Meta(max_length=32)] = ()
    """Shell-style patterns of additional request fields, which reach the engine unchecked."""
    sampling: Sampling = DEFAULT_SAMPLING
    """The values of omitted sampling fields. Use those that the model's makers recommend."""
    tokenizer_path: Annotated[str, Meta(pattern=r"\A/", max_length=1000)] | None = None
    """The absolute path of `tokenizer.json` on every router. Keep `tokenizer_config.json` and any
    `chat_template.jinja` beside it.
    """
    canaries: _Canaries = ()
    """Prompts with known answers, which enable audits."""
    version_canaries: Annotated[dict[str, _Canaries], Meta(max_length=MAX_VERSION_COUNT)] = {}
    """The canaries for each `model_version`.

    They replace `canaries` on a GPU with that version. No other version is exempt.
    """
    max_tokens_per_s: Annotated[float, Meta(gt=0, le=1e9)] = 2000.0
    """A faster stream fails an audit."""
    kv_cache_bits: Literal[8, 16] | None = None
    """The precision of managed engines' KV cache. Defaults to 16 on vLLM, and otherwise 8.

    8 bits hold twice the tokens and change answers slightly, so canaries must be recorded with the
    same setting.
    """
    price: Price | None = None
    """The price in USD per million tokens. Requires `tokenizer_path`."""
    aliases: Annotated[tuple[ModelName, ...], Meta(max_length=32)] = ()
    """Additional names that requests may use.

    Homes, replies and usage records have the model's own name.
    """
    display_name: ModelName | None = None
    """Shown in `/v1/models`."""
    hugging_face_id: ModelName | None = None
    """Shown in `/v1/models`."""
    quantization: Quantization | None = None
    """Shown in `/v1/models`."""
    is_removed: bool = False
    """Internal: the entry stays, so that no router's file or home's claim restores the model."""

    def __post_init__(self) -> None:
        if self.price and not self.tokenizer_path:
            raise ValueError(
                "a `price` needs a `tokenizer_path` (--tokenizer), because without the router's "
                "own count a home could raise a bill"
            )


class Quarantine(Stored, frozen=True):
    reason: str
    quarantined_at: float
    """Wall time."""
