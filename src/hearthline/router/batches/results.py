"""The lines of a batch's output file and error file."""

import msgspec

from hearthline.protocol.events import TokenCounts, decode_usage
from hearthline.router.batches.ids import FileKind
from hearthline.router.batches.records import BatchError, Totals

_LINE_BREAKS = {"\n": " ", "\r": " ", "\x85": r"\u0085", "\u2028": r"\u2028", "\u2029": r"\u2029"}
"""The first two are white space in JSON. Python's `splitlines` also splits at the others."""


class LineResponse(msgspec.Struct, frozen=True):
    """What a direct call with the line's body would have returned."""

    status_code: int
    request_id: str
    """Empty if the line was refused."""
    body: bytes
    usage: bytes = b""
    """`Outcome.usage` of a completion."""


class ResultBuffer:
    """The results since a batch's last commit."""

    def __init__(self, batch_key: str) -> None:
        self.lines: dict[FileKind, list[bytes]] = {FileKind.OUTPUT: [], FileKind.ERRORS: []}
        self.size_bytes = 0
        self.indexes: list[int] = []
        self.completed_ids: list[str] = []
        self._batch_key = batch_key
        self._usages: list[TokenCounts] = []

    def add_result(
        self, index: int, line_number: int, custom_id: str | None, result: LineResponse | BatchError
    ) -> int:
        """Add a line's result, and return its size.

        A `BatchError` says why the line has not run. Only a lost line has no `custom_id`.
        """
        fields: dict[str, object] = {
            "id": f"batch_req_{self._batch_key}{index:05x}",
            "custom_id": custom_id,
            "response": None,
            "error": None,
        }
        if isinstance(result, BatchError):
            fields["error"] = {"code": result.code, "message": result.message}
        else:
            fields["response"] = {
                "status_code": result.status_code,
                "request_id": result.request_id,
                "body": msgspec.Raw(result.body),
            }
        if isinstance(result, LineResponse) and result.usage:
            kind = FileKind.OUTPUT
            self._usages.append(decode_usage(result.usage))
            self.completed_ids.append(result.request_id)
        else:
            kind, fields["hearthline"] = FileKind.ERRORS, {"line": line_number}
        data = msgspec.json.encode(fields)
        for line_break, replacement in _LINE_BREAKS.items():
            data = data.replace(line_break.encode(), replacement.encode())
        self.lines[kind].append(data + b"\n")
        self.indexes.append(index)
        self.size_bytes += len(data) + 1
        return len(data) + 1

    def add_to_totals(self, totals: Totals) -> Totals:
        return Totals(
            totals.completed_count + len(self.lines[FileKind.OUTPUT]),
            totals.failed_count + len(self.lines[FileKind.ERRORS]),
            totals.input_tokens + sum(each.prompt_tokens for each in self._usages),
            totals.cached_tokens + sum(each.cached_tokens for each in self._usages),
            totals.output_tokens + sum(each.completion_tokens for each in self._usages),
            totals.reasoning_tokens + sum(each.reasoning_tokens for each in self._usages),
        )

    def add_to_bitmap(self, bitmap: bytes) -> bytes:
        updated = bytearray(bitmap)
        for index in self.indexes:
            updated[index >> 3] |= 1 << (index & 7)
        return bytes(updated)


def is_bit_set(bitmap: bytes, index: int) -> bool:
    return bool(bitmap[index >> 3] >> (index & 7) & 1)
