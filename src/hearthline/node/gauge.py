"""The engine's own count of the requests that it is working on."""

import math
import re

from hearthline.node.config import EngineConfig
from hearthline.node.http import HttpPoller


class ActivityGauge:
    """Reads `config.active_requests_metric` from the engine's Prometheus endpoint."""

    def __init__(self, config: EngineConfig, metric: str) -> None:
        self._poller = HttpPoller(f"{config.url.rstrip('/')}/metrics")
        self._metric = metric
        self._sample = re.compile(rb"^%b(?:\{.*\})? +(\S+)" % re.escape(metric.encode()), re.M)

    async def fetch_count(self, timeout_s: float) -> int:
        """Return the sum of the gauge's samples, or raise `OSError` or `ValueError`."""
        try:
            samples = self._sample.findall(await self._poller.fetch_body(timeout_s))
        finally:
            self._poller.close()
        total = sum(map(float, samples))
        if not samples or not 0 <= total < 1 << 31:
            raise ValueError(f"the engine's /metrics has no valid gauge named {self._metric}")
        return math.ceil(total)


def create_gauge(config: EngineConfig) -> ActivityGauge | None:
    metric = config.active_requests_metric
    return ActivityGauge(config, metric) if metric else None
