"""The streamed text of a request's abandoned attempts, to which a later turn may refer."""

from collections.abc import Sequence

from hearthline.journal.records import AttemptOutput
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


def _measure_size(events: Sequence[Event]) -> int:
    return sum(map(get_event_size, events))
