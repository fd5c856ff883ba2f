"""Compares llama-server's deltas with its tokens. Needs `n_probs` and `timings_per_token`.

The engine reports a token only with a delta. There is none for a token that leaves a character
incomplete, or whose text the parser withholds or drops. `timings` counts such omitted tokens.
"""

from collections.abc import Iterator

from hearthline.node.engines.generic import ChunkFilter, StreamDecoder
from hearthline.node.engines.llama.indentation import IndentationRestorer
from hearthline.node.interfaces import JsonObject

_UNKNOWN_LOGPROB = -9999.0
"""OpenAI's value for a token whose probability it does not report. The SDKs' type has no null."""


class TokenFilter(ChunkFilter):
    """Restores dropped text, and marks each `logprob` that the engine has not sent."""

    def __init__(
        self,
        decoder: StreamDecoder,
        omits_logprobs: bool,
        call_marker: str,
        restorer: IndentationRestorer | None,
    ) -> None:
        super().__init__(decoder)
        self._omits_logprobs = omits_logprobs
        self._call_marker = call_marker
        self._restorer = restorer
        self._token_count = 0
        self._has_call = False
        self._text = ""
        """The reasoning and content since the last reported token."""
        self._withheld_text = ""
        """The end of the last reported token, which its delta lacked."""
        self._last_chunk: JsonObject | None = None
        """It waits for the final `timings`, which come with the usage."""

    def filter_chunk(self, chunk: JsonObject | None) -> Iterator[JsonObject | None]:
        if last_chunk := self._last_chunk:
            self._last_chunk = None
            self._restore_end(last_chunk["choices"][0], (last_chunk | (chunk or {})).get("timings"))
            yield last_chunk
        match chunk:
            case {"choices": [{"delta": dict(delta)} as choice]} if chunk:
                self._text += f"{delta.get('reasoning_content') or ''}{delta.get('content') or ''}"
                self._has_call |= bool(delta.get("tool_calls"))
                self._filter_choice(choice, chunk.get("timings"))
                if self._omits_logprobs:
                    choice.pop("logprobs", None)
                if choice.get("finish_reason") == "stop" and self._may_have_dropped_end():
                    self._last_chunk = chunk
                    return
        yield chunk

    def _filter_choice(self, choice: JsonObject, timings: object) -> None:
        match choice, timings:
            case {"logprobs": {"content": [{"token": str()}]}}, {"predicted_n": int(count), **rest}:
                # With speculative decoding, the count rises by a whole draft at once.
                self._filter_token(choice, count > self._token_count + 1, "draft_n" not in rest)
                self._token_count = count
            case _:  # An accepted token of a draft has no entry either.
                self._restore_arguments(choice, None, False)
                is_end = self._token_count and choice.get("finish_reason")
                if is_end and (text := self._text.removeprefix(self._withheld_text)):
                    choice["logprobs"] = {"content": [_build_unknown_entry(text)]}

    def _may_have_dropped_end(self) -> bool:
        """The parser never releases a last text that begins the marker of a call."""
        start = self._withheld_text.lstrip()
        return bool(
            start and self._call_marker.startswith(start) and not (self._text or self._has_call)
        )

    def _restore_end(self, choice: JsonObject, timings: object) -> None:
        match timings:
            case {"predicted_n": int(count)} if count == self._token_count + 1:  # The end token.
                choice["delta"]["content"] = self._withheld_text

    def _filter_token(self, choice: JsonObject, has_gap: bool, is_count_exact: bool) -> None:
        entries = choice["logprobs"]["content"]
        token = entries[0]["token"]
        text, self._text = self._text.removeprefix(self._withheld_text), ""
        length = next(size for size in range(len(token), -1, -1) if text.endswith(token[:size]))
        self._withheld_text = token[length:]
        is_merged = has_gap and not _is_single_token(entries[0])
        if is_merged:
            entries[0] = _build_unknown_entry(token)
        if has_gap and len(text) > length:
            entries.insert(0, _build_unknown_entry(text[: len(text) - length]))
        self._restore_arguments(choice, token, has_gap and is_count_exact and not is_merged)

    def _restore_arguments(self, choice: JsonObject, token: str | None, has_gap: bool) -> None:
        match choice["delta"]:
            case {"tool_calls": [{"function": {"arguments": str(text)} as function}]} if (
                self._restorer
            ):
                function["arguments"] = self._restorer.restore_fragment(text, token, has_gap)


def _is_single_token(entry: JsonObject) -> bool:
    """An entry also has the text of the tokens that began its character. An alternative has not."""
    return entry["token"].isascii() or any(
        isinstance(other, dict) and all(other.get(key) == entry.get(key) for key in ("id", "bytes"))
        for other in entry.get("top_logprobs") or entry.get("top_probs") or ()
    )


def _build_unknown_entry(text: str) -> JsonObject:
    return {
        "token": text,
        "bytes": list(text.encode()),
        "logprob": _UNKNOWN_LOGPROB,
        "top_logprobs": [],
    }
