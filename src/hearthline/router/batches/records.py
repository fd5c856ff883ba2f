"""What the object store holds about a file or a batch.

A field that ends in `_archive_s` is in archive time, which alone decides an expiry.
"""

import enum
import zlib
from collections.abc import Iterator
from typing import Annotated, Literal, NamedTuple, TypeAlias

import msgspec

from hearthline.billing.prices import Rates
from hearthline.registry.key_proofs import KeyProof
from hearthline.router.batches.ids import FileKind
from hearthline.store.values import Stored

PART_BYTES = 1 << 20
"""The size of each part of an upload but its last, and the maximum for a result file."""
MAX_FILE_BYTES = 200 << 20
COMPLETION_WINDOW_S = 86_400
MAX_RETENTION_S = 30 * 86_400
"""The longest and default retention of a file, and the retention of a batch's own record."""

Endpoint: TypeAlias = Literal["/v1/chat/completions", "/v1/responses"]
RetentionSeconds: TypeAlias = Annotated[int, msgspec.Meta(ge=3600, le=MAX_RETENTION_S)]


class Status(enum.StrEnum):
    VALIDATING = "validating"
    IN_PROGRESS = "in_progress"
    FINALIZING = "finalizing"
    CANCELLING = "cancelling"
    COMPLETED = "completed"
    FAILED = "failed"
    EXPIRED = "expired"
    CANCELLED = "cancelled"


class PartId(NamedTuple):
    epoch: int
    """The epoch of the feeder that wrote the part, so no two write one path. 0 for an upload."""
    number: int


class Parts(Stored, frozen=True):
    """The objects whose concatenation is a file. Any other part with its data key is ignored."""

    size_bytes: int = 0
    counts: dict[int, int] = {}
    """The number of parts, by epoch."""
    checksums: dict[int, dict[int, int]] = {}
    """Each part's CRC-32, by epoch and number. Release 0.9.0 has stored none."""

    def add_parts(self, epoch: int, size_bytes: int, checksums: list[int]) -> "Parts":
        first_number = self.counts.get(epoch, 0)
        own = self.checksums.get(epoch, {}) | dict(enumerate(checksums, first_number))
        counts = self.counts | {epoch: first_number + len(checksums)}
        return Parts(self.size_bytes + size_bytes, counts, self.checksums | {epoch: own})

    def is_intact(self, part_id: PartId, data: bytes) -> bool:
        checksum = self.checksums.get(part_id.epoch, {}).get(part_id.number)
        return checksum is None or checksum == zlib.crc32(data)

    def iterate_ids(self) -> Iterator[PartId]:
        for epoch, count in sorted(self.counts.items()):
            yield from (PartId(epoch, number) for number in range(count))


class FileRecord(Stored, frozen=True):
    key: str
    filename: str
    parts: Parts
    retention_s: int
    expires_archive_s: float
    is_damaged: bool = False
    """Never stored: it marks a stand-in for a record that cannot be decoded."""


class BatchError(Stored, frozen=True):
    """A cause of the status `failed`."""

    code: str
    message: str
    line: int | None = None
    param: str | None = None


INPUT_DELETED = BatchError("input_file_deleted", "The input file was deleted.")


class Totals(msgspec.Struct):
    completed_count: int = 0
    failed_count: int = 0
    input_tokens: int = 0
    cached_tokens: int = 0
    output_tokens: int = 0
    reasoning_tokens: int = 0


class Batch(Stored, frozen=True):
    """What a client can see."""

    key: str
    endpoint: Endpoint
    input_file_key: str
    metadata: dict[str, str] | None
    output_retention_s: int
    expires_archive_s: float
    """The end of its completion window."""
    status: Status = Status.VALIDATING
    status_times: dict[Status, int] = {}
    """The wall time at which it entered each status."""
    errors: tuple[BatchError, ...] = ()
    line_count: int = 0
    model: str | None = None
    """If all lines have the same."""
    totals: Totals = msgspec.field(default_factory=Totals)
    result_file_keys: dict[FileKind, str] = {}

    def enter_status(self, status: Status, wall_time: float) -> "Batch":
        status_times = {status: int(wall_time), **self.status_times}
        return msgspec.structs.replace(self, status=status, status_times=status_times)


class Block(NamedTuple):
    """Consecutive lines of a valid input file, which a feeder reads together."""

    start_offset: int
    end_offset: int
    first_line_number: int
    first_index: int
    """The index of the block's first request.

    Unlike a line number, an index skips empty lines and starts at 0.
    """
    request_count: int


class Ending(Stored, frozen=True):
    """Written once no line runs any more, so that every later feeder ends the batch equally."""

    status: Status
    wall_time: float
    archive_s: float


class BatchState(Stored, frozen=True):
    """The progress of a batch.

    It changes only by compare-and-swap. Only a cancel changes it without the latest `epoch`.
    """

    batch: Batch
    epoch: int = 0
    """Each feeder that takes the batch adds 1."""
    feeder_token: bytes = b""
    """Random, because two feeders could otherwise both take one write for their own claim."""
    blocks: tuple[Block, ...] = ()
    answered_bitmap: bytes = b""
    """One bit for each request whose result is in `result_parts`."""
    result_parts: dict[FileKind, Parts] = {}
    unbilled_ids: tuple[str, ...] = ()
    """The requests in `result_parts` whose receipts may not be committed yet."""
    ending: Ending | None = None
    block_checksums: dict[int, int] = {}
    """The CRC-32 of each block's lines, by its `first_index`. Release 0.9.0 has stored none."""

    @property
    def is_finished(self) -> bool:
        return self.ending is not None and self.batch.status is self.ending.status


class QueueEntry(Stored, frozen=True):
    """A batch's entry in its metro's queue. It exists until the batch is finished and billed."""

    batch: Batch
    """The batch as it was created."""
    key: KeyProof
    """The proof of the creator's API key, for calls from the batch's metro. It has no `api_key`."""
    encrypted_api_key: bytes = b""
    """Set only if `key` has no signature."""
    input_parts: Parts = Parts()
    """The input file's record may be deleted before its validation."""
    rates: dict[str, Rates] = {}
    """The batch rates of each model of the catalogue when the batch was created."""
