"""The clean share of a period, from the counts of each `StreamResult`."""

from collections.abc import Iterable, Mapping

from hearthline.billing.totals import HOUR_S
from hearthline.ledger.records import add_counts
from hearthline.router.admin.schema import CleanHistory, CleanShare
from hearthline.router.metrics import StreamResult

HISTORY_HOURS = 30 * 24

StreamsByHour = dict[int, dict[str, float]]


def summarize_results(counts: Mapping[str, float]) -> CleanShare:
    others = StreamResult.CLEAN, StreamResult.CANCELLED
    misses = {name: count for name, count in counts.items() if count and name not in others}
    clean_count = counts.get(StreamResult.CLEAN, 0.0)
    stream_count = clean_count + sum(misses.values())
    return CleanShare(
        stream_count,
        clean_count / stream_count if stream_count else None,
        {name: misses[name] / stream_count for name in sorted(misses, key=lambda n: -misses[n])},
    )


def summarize_history(
    histories: Iterable[StreamsByHour], wall_time: float, unreachable_metros: list[str]
) -> CleanHistory:
    last_hour = int(wall_time // HOUR_S)
    counts_by_age: list[dict[str, float]] = [{} for _ in range(HISTORY_HOURS)]
    for history in histories:
        for hour, counts in history.items():
            if 0 <= last_hour - hour < HISTORY_HOURS:
                add_counts(counts_by_age[last_hour - hour], counts)

    def summarize_hours(hour_count: int) -> CleanShare:
        sums: dict[str, float] = {}
        for counts in counts_by_age[:hour_count]:
            add_counts(sums, counts)
        return summarize_results(sums)

    hours = list(map(summarize_results, counts_by_age))
    day, month = summarize_hours(24), summarize_hours(HISTORY_HOURS)
    return CleanHistory(last_hour, hours, day, month, unreachable_metros)
