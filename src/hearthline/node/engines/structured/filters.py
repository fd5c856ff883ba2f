"""The filters that parse an engine's raw text, and that collect an answer for its validation."""

from collections import defaultdict
from collections.abc import Callable, Iterator

from hearthline.node.engines.chunks import EngineError, TextDelta
from hearthline.node.engines.generic import ChunkFilter, StreamDecoder
from hearthline.node.engines.structured.jobs import JobLimitError, run_job
from hearthline.node.engines.structured.parser import AnswerParser
from hearthline.node.engines.structured.plan import (
    AnswerPlan,
    ArgumentTypes,
    Document,
    ValidationJob,
)
from hearthline.node.interfaces import JsonObject
from hearthline.node.output import OutputTooLargeError
from hearthline.protocol.events import MAX_OUTPUT_BYTES
from hearthline.protocol.messages import StopReason

_PROGRESS = {"prompt_progress": None}
"""Withheld text is no stall."""


class ParsingFilter(ChunkFilter):
    def __init__(
        self,
        decoder: StreamDecoder,
        plan: AnswerPlan,
        argument_types: ArgumentTypes,
        reasoning_key: str,
    ) -> None:
        super().__init__(decoder)
        self._parser = AnswerParser(plan, argument_types, reasoning_key)
        self._text_length = 0
        self._held_entries: list[JsonObject] = []
        """The log probabilities of the text that the parser withholds."""

    def has_hidden_output(self) -> bool:
        return self._text_length > 0

    def decode_chunks(self, received: bytes) -> Iterator[JsonObject | TextDelta | None]:
        for chunk in self._decoder.decode_chunks(received):
            if not isinstance(chunk, TextDelta):
                yield from self.filter_chunk(chunk)
            elif len(delta := self._parse_text(chunk.text)) == 1 and "tool_calls" not in delta:
                yield TextDelta(*delta.popitem())
            else:
                chunk = {"choices": [{"index": 0, "delta": delta, "finish_reason": None}]}
                yield chunk if delta else chunk | _PROGRESS

    def _parse_text(self, text: str, is_last: bool = False) -> JsonObject:
        self._text_length += len(text)
        if self._text_length > MAX_OUTPUT_BYTES:
            raise OutputTooLargeError(f"the answer exceeds {MAX_OUTPUT_BYTES} bytes")
        return self._parser.parse_text(text, is_last=is_last)

    def filter_chunk(self, chunk: JsonObject | None) -> Iterator[JsonObject | None]:
        match chunk:
            case {"choices": [{"delta": dict(delta)} as choice]} if chunk:
                text, reason = str(delta.pop("content", None) or ""), choice.get("finish_reason")
                delta |= self._parse_text(text, is_last=bool(reason))
                self._held_entries += (choice.pop("logprobs", None) or {}).get("content") or ()
                if text and not delta:
                    chunk |= _PROGRESS
                if self._held_entries and (delta or reason):
                    choice["logprobs"], self._held_entries = {"content": self._held_entries}, []
                if reason == "stop" and not self._parser.is_complete:
                    choice["finish_reason"] = "length"
                elif reason == "stop" and self._parser.call_count:
                    choice["finish_reason"] = "tool_calls"
        yield chunk


class AnswerRecorder(ChunkFilter):
    """Collects the content and the calls, for `validate_answer`."""

    def __init__(
        self, decoder: StreamDecoder, plan: AnswerPlan, prefill: str, is_exact: bool
    ) -> None:
        """`plan` has only the schemas to validate."""
        super().__init__(decoder)
        self.is_stopped: Callable[[], bool] = lambda: False
        """Returns whether a stop sequence of the request has ended the answer."""
        self._plan = plan
        self._is_exact = is_exact
        self._texts = [prefill]
        self._names: defaultdict[int, str] = defaultdict(str)
        self._arguments: defaultdict[int, list[str]] = defaultdict(list)

    def filter_chunk(self, chunk: JsonObject | None) -> Iterator[JsonObject | None]:
        match chunk:
            case {"choices": [{"delta": {"content": str(text)}}]} if self._plan.format:
                self._texts.append(text)
        match chunk:
            case {"choices": [{"delta": {"tool_calls": list(fragments)}}]}:
                for fragment in fragments:
                    match fragment:
                        case {"index": int(index), "function": dict(function)}:
                            self._names[index] += str(function.get("name") or "")
                            self._arguments[index].append(str(function.get("arguments") or ""))
        yield chunk

    async def validate_answer(self) -> None:
        plan, content = self._plan, "".join(self._texts)
        arguments = list(map("".join, self._arguments.values()))
        if plan.is_call_required and not arguments:
            raise create_violation("the model has called no tool, although `tool_choice` forces it")
        documents = [
            Document(f"the tool {name[:64]!r}", plan.tools[name].value, text or "{}")
            for name, text in zip(self._names.values(), arguments, strict=True)
            if name in plan.tools
        ]
        if plan.format and not arguments and not self.is_stopped():
            documents.append(Document("`response_format`", plan.format.value, content))
        try:
            violation = documents and await run_job(ValidationJob(documents), str)
        except JobLimitError as error:
            violation = None if self._is_exact else f"the answer cannot be validated: {error}"
        if violation:
            raise create_violation(violation)


def create_violation(message: str) -> EngineError:
    return EngineError(message, StopReason.INVALID_OUTPUT)
