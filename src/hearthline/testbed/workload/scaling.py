"""Scaling of a recorded trace's arrival rate, at an unchanged duration.

Whole conversations are dropped or copied, and time is never compressed. Bursts therefore stay
aligned with the scenario's events, and the turns of a conversation keep their spacing.
"""

import random
from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from hearthline.testbed.workload.trace import TraceRow

_JITTER_ROWS = 64
"""A copy arrives within this many conversations of its original, so a burst stays a burst."""


def scale_trace(rows: Sequence[TraceRow], load_factor: float, seed: int) -> list[TraceRow]:
    """Return about `load_factor` times as many rows. Both lists are in order of arrival."""
    rng = random.Random(f"{seed}/scaling")
    conversations_by_metro = _group_conversations(rows)
    scaled: list[TraceRow] = []
    for conversations in conversations_by_metro.values():
        remaining_count = round(len(conversations) * load_factor)
        copy_number = 0
        while remaining_count > 0:
            copies = _copy_conversations(conversations, copy_number, rng)
            for turns in rng.sample(copies, min(remaining_count, len(copies))):
                scaled += turns
            remaining_count -= len(copies)
            copy_number += 1
    return sorted(scaled, key=lambda row: row.arrival_ms)


def _group_conversations(rows: Sequence[TraceRow]) -> dict[str, list[list[TraceRow]]]:
    """Group by the metro of the first turn. A row without a conversation is one of its own."""
    by_metro: defaultdict[str, list[list[TraceRow]]] = defaultdict(list)
    by_name: dict[str, list[TraceRow]] = {}
    for row in rows:
        if turns := by_name.get(row.conversation):
            turns.append(row)
            continue
        by_metro[row.metro].append([row])
        if row.conversation:
            by_name[row.conversation] = by_metro[row.metro][-1]
    return by_metro


def _copy_conversations(
    conversations: list[list[TraceRow]], copy_number: int, rng: random.Random
) -> list[list[TraceRow]]:
    if copy_number == 0:
        return conversations
    # Single requests exchange lengths within a tenant, so that long prompts do not come in pairs.
    single_rows: defaultdict[str, list[TraceRow]] = defaultdict(list)
    for first, *_ in conversations:
        if not first.conversation:
            single_rows[first.tenant].append(first)
    for tenant_rows in single_rows.values():
        rng.shuffle(tenant_rows)

    start_times_ms = [turns[0].arrival_ms for turns in conversations]
    copies = []
    for index, turns in enumerate(conversations):
        shift_ms = _draw_nearby_time(start_times_ms, index, rng) - turns[0].arrival_ms
        copies.append(
            [
                replace(
                    row if row.conversation else single_rows[row.tenant].pop(),
                    arrival_ms=row.arrival_ms + shift_ms,
                    # The trace reader strips cells, so no original name ends in a space.
                    conversation=row.conversation and f"{row.conversation}/{copy_number} ",
                )
                for row in turns
            ]
        )
    return copies


def _draw_nearby_time(times_ms: Sequence[float], index: int, rng: random.Random) -> float:
    last_index = len(times_ms) - 1
    spread = min(_JITTER_ROWS, last_index)
    position = last_index - abs(last_index - abs(index + rng.uniform(-spread, spread)))
    lower_index = int(position)
    lower_ms, upper_ms = times_ms[lower_index], times_ms[min(lower_index + 1, last_index)]
    return lower_ms + (position - lower_index) * (upper_ms - lower_ms)
