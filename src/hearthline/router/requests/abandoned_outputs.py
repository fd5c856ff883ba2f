"""The streamed text of a request's abandoned attempts, to which a later turn may refer."""

from collections.abc import Sequence

from msgspec.structs import replace

from hearthline.journal.records import LARGE_WORK_BYTES, AttemptOutput, Record
from hearthline.protocol.events import MAX_OUTPUT_BYTES, Event, get_event_size

MAX_ABANDONED_OUTPUT_BYTES = 1 << 20


def select_abandoned_outputs(
    outputs: Sequence[AttemptOutput], current_events: Sequence[Event] = ()
) -> tuple[AttemptOutput, ...]:
    """Return the `outputs` that fit one link message beside `current_events`, oldest first."""
    free_bytes = min(MAX_ABANDONED_OUTPUT_BYTES, MAX_OUTPUT_BYTES - _measure_size(current_events))
    selected = []
    for output in outputs:
        if 0 < (size_bytes := _measure_size(output.events)) <= free_bytes:
            free_bytes -= size_bytes
            selected.append(output)
    return tuple(selected)


def set_claim_size(record: Record, work_bytes: int, outputs: Sequence[AttemptOutput]) -> Record:
    """Return `record` with a `large_work_bytes` that covers an adopter's read of `outputs`."""
    size_bytes = work_bytes + sum(_measure_size(output.events) for output in outputs)
    is_larger = size_bytes > max(LARGE_WORK_BYTES, record.large_work_bytes)
    return replace(record, large_work_bytes=size_bytes) if is_larger else record


def _measure_size(events: Sequence[Event]) -> int:
    return sum(map(get_event_size, events))
