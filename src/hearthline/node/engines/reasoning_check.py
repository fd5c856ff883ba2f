"""Whether a model reasons, where only its first output can show that."""

from collections.abc import Iterator

from hearthline.node.engines.generic import ChunkFilter, StreamDecoder, create_refusal
from hearthline.node.interfaces import JsonObject

_MAX_HELD_CHUNK_COUNT = 16


class ReasoningCheck(ChunkFilter):
    """Refuses the request, before any output, if the model ignores its reasoning setting."""

    def __init__(self, decoder: StreamDecoder, is_enabled: bool) -> None:
        super().__init__(decoder)
        self._is_enabled = is_enabled
        self._is_decided = False
        self._held_chunks: list[JsonObject] = []
        """The chunks so far, which have only logprobs or whitespace."""

    def has_hidden_output(self) -> bool:
        return bool(self._held_chunks) or super().has_hidden_output()

    def filter_chunk(self, chunk: JsonObject | None) -> Iterator[JsonObject | None]:
        match chunk:
            case {"prompt_progress": _}:
                pass
            case {"choices": [{"delta": dict(delta)} as choice]} if chunk and not self._is_decided:
                reasoning = str(delta.get("reasoning") or delta.get("reasoning_content") or "")
                has_reasoning = bool(reasoning.strip())
                has_answer = delta.get("tool_calls") or str(delta.get("content") or "").strip()
                is_full = len(self._held_chunks) == _MAX_HELD_CHUNK_COUNT
                if has_reasoning or has_answer:
                    self._check_setting(has_reasoning)
                elif not (is_full or choice.get("finish_reason")):
                    self._held_chunks.append(chunk)
                    return
                self._is_decided = True
        chunks, self._held_chunks = self._held_chunks, []
        yield from (*chunks, chunk)

    def _check_setting(self, has_reasoning: bool) -> None:
        if has_reasoning != self._is_enabled:
            raise create_refusal(
                f"the model {'reasons' if has_reasoning else 'does not reason'} regardless of "
                "`reasoning_effort` and `enable_thinking`"
            )
