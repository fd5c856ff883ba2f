"""The lines of an input file, and its validation."""

import codecs
import hashlib
import re
import zlib
from collections.abc import Iterator
from typing import Annotated, Literal, NamedTuple

import msgspec

from hearthline.protocol.errors import RequestError
from hearthline.protocol.validation import (
    convert_validation_error,
    create_invalid_request_error,
    replace_unpaired_surrogates,
)
from hearthline.router.batches.records import PART_BYTES, BatchError, Block

MAX_LINE_COUNT = 50_000
MAX_LINE_BYTES = 2 << 20
"""The limit on a line. It exceeds a body's limit, so that a large body fails only its own line."""
MAX_ERROR_COUNT = 100
MAX_BLOCK_LINE_COUNT = 128

_MAX_QUOTED_LENGTH = 200
_SPACE = re.compile(rb"[ \t\r\n]*+(?:%b[ \t\r\n]*+)*+" % codecs.BOM_UTF8)
"""Concatenated files can have a byte order mark on any line."""


class Line(NamedTuple):
    number: int
    start_offset: int
    data: bytes


class LineRequest(msgspec.Struct):
    custom_id: Annotated[str, msgspec.Meta(min_length=1, max_length=512)]
    method: Literal["POST"]
    url: str
    body: msgspec.Raw
    """The encoded body.

    Only the API's parser decodes it, within the tenant's budget of CPU time.
    """


class _Body(msgspec.Struct):
    model: str | None = None


_decode_line = msgspec.json.Decoder(LineRequest).decode


def parse_line(data: bytes) -> LineRequest:
    """Decode one line, or raise `RequestError`."""
    try:
        try:
            return _decode_line(data.decode())  # msgspec checks no UTF-8 that it skips.
        except msgspec.DecodeError:
            return _decode_line(replace_unpaired_surrogates(data))
    except msgspec.ValidationError as error:
        if data.startswith(b"{"):
            raise convert_validation_error(error) from None
        cause = str(error)
    except (ValueError, RecursionError) as error:
        cause = str(error)
    message = f"Each line must be one JSON object in UTF-8: {cause}."
    raise create_invalid_request_error(message, code="invalid_json_line")


def parse_model(body: msgspec.Raw) -> str | None:
    if memoryview(body)[0] != ord("{"):
        raise create_invalid_request_error("`body` must be an object.", "body")
    try:
        model = msgspec.json.decode(body, type=_Body).model
    except (msgspec.DecodeError, RecursionError):
        return None  # The line fails later, alone.
    return model and model[:_MAX_QUOTED_LENGTH]


class LineSplitter:
    """Finds the lines that are not empty."""

    def __init__(self, line_number: int = 1) -> None:
        self._line_number = line_number
        self._offset = 0
        """The offset of `_remainder` in the file."""
        self._remainder = b""

    def split_lines(self, data: bytes, *, is_last: bool) -> Iterator[Line]:
        """Yield the lines that `data` completes.

        A line above `MAX_LINE_BYTES` may be incomplete, so the caller must stop there.
        """
        data, index = self._remainder + data, 0
        while True:
            space = _SPACE.match(data, index)
            assert space
            self._line_number += data.count(b"\n", index, start := space.end())
            if (index := data.find(b"\n", start)) < 0:
                break
            yield Line(self._line_number, self._offset + start, data[start:index])
        self._offset, self._remainder = self._offset + start, data[start:]
        if self._remainder and (is_last or len(self._remainder) > MAX_LINE_BYTES):
            yield Line(self._line_number, self._offset, self._remainder)


class InputValidator:
    """Checks all of a line but its body, and groups the lines into blocks."""

    def __init__(self, endpoint: str) -> None:
        self.blocks: list[Block] = []
        self.block_checksums: dict[int, int] = {}
        self.errors: list[BatchError] = []
        self.line_count = 0
        self.model: str | None = None
        """If all lines have the same."""
        self._endpoint = endpoint
        self._line_numbers: dict[bytes, int] = {}
        """The line of each `custom_id`, by its hash."""

    def check_line(self, line: Line) -> bool:
        """Return whether later lines are worth checking."""
        if line.data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
            self._add_error(line, "invalid_json_line", "The file is UTF-16. Save it as UTF-8.")
            return False
        if len(line.data) > MAX_LINE_BYTES:
            self._add_error(line, "request_too_large", f"It exceeds {MAX_LINE_BYTES} bytes.")
            return False
        if self.line_count == MAX_LINE_COUNT:
            message = f"A file may have {MAX_LINE_COUNT} requests. Split it into several batches."
            self._add_error(line, "too_many_requests", message)
            return False
        try:
            self._check_request(parse_line(line.data), line.number)
        except RequestError as error:
            self._add_error(line, error.failure.code, error.failure.message, error.failure.param)
        self._add_to_block(line)
        self.line_count += 1
        return len(self.errors) < MAX_ERROR_COUNT

    def _check_request(self, request: LineRequest, line_number: int) -> None:
        digest = hashlib.blake2b(request.custom_id.encode(), digest_size=16).digest()
        if (first_number := self._line_numbers.setdefault(digest, line_number)) != line_number:
            quoted = repr(request.custom_id[:_MAX_QUOTED_LENGTH])
            message = f"The `custom_id` {quoted} is also on line {first_number}."
            raise create_invalid_request_error(message, "custom_id", "duplicate_custom_id")
        if request.url != self._endpoint:
            quoted = repr(request.url[:_MAX_QUOTED_LENGTH])
            message = f"`url` is {quoted}, expected the batch's endpoint {self._endpoint!r}."
            raise create_invalid_request_error(message, "url", "invalid_url")
        model = parse_model(request.body)
        self.model = model if not self.line_count or model == self.model else None

    def _add_to_block(self, line: Line) -> None:
        end_offset, last = line.start_offset + len(line.data), self.blocks[-1:]
        if (
            last
            and last[0].request_count < MAX_BLOCK_LINE_COUNT
            and end_offset - last[0].start_offset <= PART_BYTES
        ):
            count = last[0].request_count + 1
            self.blocks[-1] = last[0]._replace(end_offset=end_offset, request_count=count)
        else:
            self.blocks.append(
                Block(line.start_offset, end_offset, line.number, self.line_count, 1)
            )
        checksums, index = self.block_checksums, self.blocks[-1].first_index
        checksums[index] = zlib.crc32(line.data, checksums.get(index, 0))

    def _add_error(self, line: Line, code: str, message: str, param: str | None = None) -> None:
        self.errors.append(BatchError(code, f"Line {line.number}: {message}", line.number, param))
