"""A model's price, and the integer rates at which one request is billed."""

import functools
from typing import Annotated, TypeAlias

import msgspec

NANO_USD_PER_USD = 10**9
PICO_USD_PER_NANO_USD = 1000

_UsdPerMillionTokens: TypeAlias = Annotated[float, msgspec.Meta(ge=0, le=10_000)]


class Rates(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Rates in pico-USD per token, which equals micro-USD per million tokens."""

    input: int
    cached_input: int
    output: int

    @property
    def is_free(self) -> bool:
        return not (self.input or self.output)

    def compute_cost(self, prompt_tokens: int, cached_tokens: int, completion_tokens: int) -> int:
        """Return nano-USD, rounded down. `cached_tokens` is a part of `prompt_tokens`."""
        cached_tokens = min(cached_tokens, prompt_tokens)
        pico_usd = (prompt_tokens - cached_tokens) * self.input + cached_tokens * self.cached_input
        return (pico_usd + completion_tokens * self.output) // PICO_USD_PER_NANO_USD


class Price(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """A price in USD per million tokens, with a resolution of six decimal places."""

    input: _UsdPerMillionTokens
    """The price of prompt tokens."""
    output: _UsdPerMillionTokens
    """The price of completion tokens."""
    cached_input: _UsdPerMillionTokens | None = None
    """The price of cached prompt tokens. Defaults to `input`, its maximum."""
    batch_multiplier: Annotated[float, msgspec.Meta(ge=0, le=1)] = 1.0
    """The factor for flex requests and batches."""

    def __post_init__(self) -> None:
        # Otherwise a home could raise a bill by claiming cached tokens.
        if self.cached_input is not None and self.cached_input > self.input:
            raise ValueError(
                f"`cached_input` is {self.cached_input:g}, expected at most `input`, {self.input:g}"
            )


@functools.lru_cache(maxsize=1024)
def compute_rates(price: Price, is_flex: bool) -> Rates:
    factor = 1e6 * (price.batch_multiplier if is_flex else 1.0)
    cached_input = price.input if price.cached_input is None else price.cached_input
    return Rates(*(round(factor * each) for each in (price.input, cached_input, price.output)))
