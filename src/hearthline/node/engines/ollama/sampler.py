"""The sampling options that only one of Ollama's two runners applies.

The model's architecture, the release and the environment select the runner, and no endpoint names
it. So the first request with such an option waits for a generation that shows the effect.
"""

from collections.abc import Iterator

from hearthline.node.engines.generic import ChunkFilter
from hearthline.node.engines.ollama.chat import OllamaStreamDecoder
from hearthline.node.interfaces import JsonObject

PROBE_PROMPT = "0 0 0 0"
PROBE_OPTIONS = {
    "frequency_penalty": -1_000_000,
    "repeat_last_n": 64,
    "temperature": 100,
    "top_k": 1000,
    "top_p": 1,
    "min_p": 0,
    "seed": 1,
    "num_predict": 6,
}
"""With the penalty, all tokens are the same. Without it, they are random."""

_NEUTRAL_VALUES = {
    "frequency_penalty": 0,
    "presence_penalty": 0,
    "repetition_penalty": 1,
    "repeat_penalty": 1,
    "typical_p": 1,
}


def find_runner_option(request: JsonObject) -> str | None:
    """Return a field of `request` whose effect depends on the runner."""
    names = (
        name for name, value in _NEUTRAL_VALUES.items() if request.get(name) not in (None, value)
    )
    return next(names, None)


class SamplerProbe(ChunkFilter):
    """Decodes the response to `PROBE_OPTIONS`."""

    def __init__(self) -> None:
        super().__init__(OllamaStreamDecoder(allows_parallel_calls=False))
        self.applies_penalties: bool | None = None
        """None until the response has ended."""
        self._tokens: set[str] = set()

    def filter_chunk(self, chunk: JsonObject | None) -> Iterator[JsonObject | None]:
        match chunk:
            case {"choices": [{"delta": {"content": str(token)}}]}:
                self._tokens.add(token)
            case None:
                self.applies_penalties = len(self._tokens) <= 1
        yield chunk
