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
    answers: Annotated[tuple[_Answer, ...], Meta(max_length=32)] = ()
    """The beginnings of the answers that a trusted engine gives, depending on rounding errors."""
    pattern: Annotated[str, Meta(max_length=1000)] = ""
    """A regular expression that occurs in every correct answer."""
    prompt_tokens: Annotated[int, Meta(ge=1)] | None = None
    """As the trusted engine counted them."""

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
    """With None, the largest context among the linked homes applies."""
    capabilities: tuple[Capability, ...] | None = None
    """With None they are unknown, and the engine decides about each request."""
    allowed_fields: Annotated[tuple[_FieldPattern, ...], Meta(max_length=32)] = ()
    """Shell-style patterns for the names of further request fields, which pass unchecked."""
    sampling: Sampling = DEFAULT_SAMPLING
    tokenizer_path: Annotated[str, Meta(pattern=r"\A/", max_length=1000)] | None = None
    """The model's `tokenizer.json`, at this absolute path on every router."""
    canaries: _Canaries = ()
    """With none, the model is not audited."""
    version_canaries: Annotated[dict[str, _Canaries], Meta(max_length=MAX_VERSION_COUNT)] = {}
    """They replace `canaries` on a GPU with that `model_version`. No other version is exempt."""
    max_tokens_per_s: Annotated[float, Meta(gt=0, le=1e9)] = 2000.0
    """No home GPU generates one stream of this model faster."""
    kv_cache_bits: Literal[8, 16] | None = None
    """Of managed engines. With None, vLLM has 16 bits, and the engines for GGUF files have 8."""
    price: Price | None = None
    """With None, its requests cost nothing."""
    aliases: Annotated[tuple[ModelName, ...], Meta(max_length=32)] = ()
    """Further names in requests. Homes, replies and usage records have the model's own."""
    display_name: ModelName | None = None
    hugging_face_id: ModelName | None = None
    quantization: Quantization | None = None
    """These three only describe the model in `/v1/models`."""
    is_removed: bool = False
    """The entry stays, so that neither a router's file nor a home's claim restores the model."""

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
