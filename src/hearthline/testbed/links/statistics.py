"""Decides from the shapers' counters whether the emulation was faithful."""

from collections import Counter

from hearthline.testbed.links.device_pair import ShaperCounters
from hearthline.testbed.links.interface import LinkStatistics

_MAX_OVERFLOW_SHARE = 1e-4
_MAX_LATENESS_P99_MS = 20.0


def summarize_counters(final: ShaperCounters, initial: ShaperCounters) -> LinkStatistics:
    packet_count = final.packet_count - initial.packet_count
    overflow_count = final.overflow_count - initial.overflow_count
    histogram = final.lateness_histogram_ms - initial.lateness_histogram_ms
    p50_ms, p99_ms = _find_quantile(histogram, 0.5), _find_quantile(histogram, 0.99)
    reasons = [final.failure] if final.failure else []
    if overflow_count > packet_count * _MAX_OVERFLOW_SHARE:
        reasons.append(f"the link emulator dropped {overflow_count} packets through overload")
    if p99_ms is not None and p99_ms > _MAX_LATENESS_P99_MS:
        reasons.append(f"the link emulator ran {p99_ms} ms late at p99")
    return LinkStatistics(packet_count, overflow_count, p50_ms, p99_ms, "; ".join(reasons) or None)


def _find_quantile(histogram: Counter[float], quantile: float) -> float | None:
    remaining_count = histogram.total() * quantile
    for value, count in sorted(histogram.items()):
        remaining_count -= count
        if remaining_count <= 0:
            return value
    return None
