"""Measures etcd's fsync time, and transfers leadership by the rules in `leadership`."""

import asyncio
import logging
import math
from collections import deque

from prometheus_client.parser import text_string_to_metric_families

from hearthline.replica import leadership
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.exchange import StateExchange
from hearthline.replica.group import Group
from hearthline.replica.rules import count_majority
from hearthline.store.etcd.maintenance import call_method, fetch_status
from hearthline.store.etcd.schema import Method
from hearthline.store.interface import StoreUnavailableError

_logger = logging.getLogger(__name__)
_FSYNC_METRIC = "etcd_disk_wal_fsync_duration_seconds"
_TRANSFER_TIMEOUT_S = 1.5


def parse_metrics(text: str, *names: str) -> list[float] | None:
    """Return the values of the unlabelled series `names`, or None if one is missing."""
    # Parsing all of etcd's 1,500 lines would take 20 ms.
    lines = "\n".join(line for line in text.splitlines() if line.startswith(names))
    families = text_string_to_metric_families(lines)
    values = {sample.name: sample.value for family in families for sample in family.samples}
    return [values[name] for name in names] if values.keys() >= set(names) else None


class DiskMonitor:
    def __init__(self, config: SupervisorConfig, group: Group) -> None:
        self.samples_s: deque[float] = deque(maxlen=leadership.SAMPLE_COUNT)
        self._config = config
        self._name = config.name
        self._group = group
        self._transferred_at = -math.inf

    async def run(self, exchange: StateExchange) -> None:
        """Monitor one etcd process until cancelled."""
        previous, sampled_at, get_time = None, -math.inf, asyncio.get_running_loop().time
        try:
            while True:
                await asyncio.sleep(leadership.SAMPLE_INTERVAL_S)
                reports = exchange.get_reports()
                durations_s = [each for r in reports.values() for each in r.fsync_samples_s[-1:]]
                durations_s.append(exchange.get_last_write_duration_s())
                is_due = get_time() - sampled_at >= leadership.IDLE_SAMPLE_INTERVAL_S
                if not (is_due or leadership.needs_samples(self.samples_s, durations_s)):
                    continue
                text, sampled_at = await self._group.fetch_metrics(self._name), get_time()
                totals = parse_metrics(text, f"{_FSYNC_METRIC}_sum", f"{_FSYNC_METRIC}_count")
                if totals and previous and (fsync_count := totals[1] - previous[1]):
                    self.samples_s.append((totals[0] - previous[0]) / fsync_count)
                previous = totals or previous
                voters = {n: r.fsync_samples_s for n, r in reports.items() if r.is_voter}
                # A leader resigns if it needs a follower whose fsync outlasts the election timeout.
                timeout_s = self._config.election_timeout_ms / 1000
                is_too_slow = min(self.samples_s, default=0.0) > timeout_s
                fast_count = count_majority(len(self._config.replicas)) if is_too_slow else 1
                if successor := leadership.choose_successor(self.samples_s, voters, fast_count):
                    await self._transfer_leadership(successor)
        finally:
            self.samples_s.clear()

    async def _transfer_leadership(self, successor: str) -> None:
        now = asyncio.get_running_loop().time()
        if now - self._transferred_at < leadership.MIN_TRANSFER_INTERVAL_S:
            return
        endpoint = self._group.get_endpoint(self._name)
        if not ((own := await fetch_status(endpoint)) and own.is_leader):
            return
        if not (target := await fetch_status(self._group.get_endpoint(successor))):
            return
        fields = {"successor": successor, "fsync_ms": round(1000 * self.samples_s[-1])}
        parameters = {"member_id": target.header.member_id}
        try:
            await call_method(endpoint, Method.MOVE_LEADER, parameters, object, _TRANSFER_TIMEOUT_S)
        except StoreUnavailableError as error:
            _logger.warning("leadership transfer failed", extra=fields | {"error": str(error)})
        else:
            self._transferred_at = now
            _logger.warning("transferred leadership because of a slow disk", extra=fields)
