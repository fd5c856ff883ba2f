"""An engine's Prometheus metrics, and its own count of the requests that it is working on."""

import math

from prometheus_client.parser import text_string_to_metric_families
from prometheus_client.samples import Sample

from hearthline.node.http import fetch_body


async def fetch_samples(root_url: str, metric: str, timeout_s: float) -> list[Sample]:
    """Return the samples of `metric`, or raise `OSError` or `ValueError`."""
    text = (await fetch_body(f"{root_url.rstrip('/')}/metrics", timeout_s)).decode()
    # Parsing all of vLLM's histograms would take a large part of the watchdog's time budget.
    lines = "\n".join(line for line in text.splitlines() if line.startswith(metric))
    families = text_string_to_metric_families(lines)
    return [sample for family in families for sample in family.samples if sample.name == metric]


class ActivityGauge:
    def __init__(self, root_url: str, metric: str) -> None:
        self._root_url = root_url
        self._metric = metric

    async def fetch_count(self, timeout_s: float) -> int:
        """Return the sum of the gauge's samples, or raise `OSError` or `ValueError`."""
        samples = await fetch_samples(self._root_url, self._metric, timeout_s)
        total = sum(sample.value for sample in samples)
        if not samples or not 0 <= total < 1 << 31:
            raise ValueError(f"the engine's /metrics has no valid gauge named {self._metric}")
        return math.ceil(total)
