"""Completes llama-server's log probabilities. Needs `n_probs` and `timings_per_token`.

The engine reports a token only with a delta. There is none for a token that leaves a character
incomplete, or whose text its parser withholds. `timings` counts such omitted tokens.
"""

from collections.abc import Iterator

from hearthline.node.engines.generic import ChunkFilter, StreamDecoder
from hearthline.node.interfaces import JsonObject

_UNKNOWN_LOGPROB = -9999.0
"""OpenAI's value for a token whose probability it does not report. The SDKs' type has no null."""


class LogprobsFilter(ChunkFilter):
    """Marks each `logprob` that the engine has not sent."""

    def __init__(self, decoder: StreamDecoder, top_count: int) -> None:
        super().__init__(decoder)
        self._top_count = top_count
        self._token_count = 0
        self._text = ""
        """The reasoning and content since the last reported token."""
        self._withheld_text = ""
        """The end of the last reported token, which its delta lacked."""

    def filter_chunk(self, chunk: JsonObject | None) -> Iterator[JsonObject | None]:
        match chunk:
            case {"choices": [{"delta": dict(delta)} as choice]} if chunk:
                self._text += f"{delta.get('reasoning_content') or ''}{delta.get('content') or ''}"
                self._filter_choice(choice, chunk.get("timings"))
        match chunk:
            # The engine must compute one alternative to send anything.
            case {"choices": [{"logprobs": {"content": [*_, dict(entry)]}}]} if not self._top_count:
                entry["top_logprobs"] = []
        yield chunk

    def _filter_choice(self, choice: JsonObject, timings: object) -> None:
        match choice, timings:
            case {"logprobs": {"content": [{"token": ""}]}}, {"predicted_n": int(count)}:
                self._token_count = count  # A special token, such as the end token.
                del choice["logprobs"]
            case {"logprobs": {"content": [{"token": str()}]}}, {"predicted_n": int(count)}:
                self._filter_token(choice["logprobs"]["content"], count > self._token_count + 1)
                self._token_count = count
            case _:  # An accepted token of a draft has no entry either.
                is_end = self._token_count and choice.get("finish_reason")
                if is_end and (text := self._text.removeprefix(self._withheld_text)):
                    choice["logprobs"] = {"content": [_build_unknown_entry(text)]}

    def _filter_token(self, entries: list[JsonObject], has_gap: bool) -> None:
        token = entries[0]["token"]
        text, self._text = self._text.removeprefix(self._withheld_text), ""
        length = next(size for size in range(len(token), -1, -1) if text.endswith(token[:size]))
        self._withheld_text = token[length:]
        if has_gap and not _is_single_token(entries[0]):
            entries[0] = _build_unknown_entry(token)
        if has_gap and len(text) > length:
            entries.insert(0, _build_unknown_entry(text[: len(text) - length]))


def _is_single_token(entry: JsonObject) -> bool:
    """Return whether the text of `entry` is that of one token.

    An entry also has the text of the tokens that began its character. An alternative has not.
    """
    return entry["token"].isascii() or any(
        isinstance(other, dict) and all(other.get(key) == entry.get(key) for key in ("id", "bytes"))
        for other in entry.get("top_logprobs") or ()
    )


def _build_unknown_entry(text: str) -> JsonObject:
    return {
        "token": text,
        "bytes": list(text.encode()),
        "logprob": _UNKNOWN_LOGPROB,
        "top_logprobs": [],
    }
