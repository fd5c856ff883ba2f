"""A router's state for operators. It is computed on demand, so requests do not pay for it."""

import asyncio
import collections
import math
from collections.abc import Iterator

from prometheus_client import Counter, Histogram, Metric
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from hearthline.journal.corruption import count_corrupt_values
from hearthline.journal.store import StoreUnavailableError
from hearthline.journal.usage_export import read_usage_backlog
from hearthline.protocol.authority import read_certificate
from hearthline.router.admin.schema import Home, JournalUsage, Overview, Readiness
from hearthline.router.core import Router
from hearthline.router.fleet.homes import HomeState

_JOURNAL_SAMPLE_MAX_AGE_S = 2.0
"""`/metrics` needs no token, so its callers must not be able to load the journal."""


class Monitor(Collector):
    def __init__(self, router: Router) -> None:
        self._router = router
        self._journal_usage: JournalUsage | None = None
        self._sampled_at = -math.inf
        self._sample_lock = asyncio.Lock()
        directories = {
            "link": router.config.credentials_directory,
            "journal": router.config.journal.credentials_directory,
        }
        self._expiry_times = {
            name: read_certificate(directory).not_valid_after_utc.timestamp()
            for name, directory in directories.items()
            if directory
        }

    async def sample_journal(self) -> None:
        """Refresh the journal's figures for `describe_router` and `collect`."""
        store, runtime = self._router.store, self._router.runtime
        async with self._sample_lock:
            if runtime.get_time() - self._sampled_at < _JOURNAL_SAMPLE_MAX_AGE_S:
                return
            try:
                status, backlog = await store.get_status(), await read_usage_backlog(store)
            except StoreUnavailableError:
                self._journal_usage = None
            else:
                now = runtime.get_wall_time()
                self._journal_usage = JournalUsage(
                    status.used_bytes,
                    status.quota_bytes,
                    backlog.end_number - backlog.start_number,
                    now - (backlog.oldest_finished_at or now),
                )
            self._sampled_at = runtime.get_time()

    def describe_readiness(self) -> Readiness:
        router = self._router
        nodes = [node for node in router.fleet.nodes.values() if not node.health.is_unresponsive]
        return Readiness(
            router.config.router_id,
            router.config.metro,
            router.service.is_ready,
            router_count=len(router.membership.members),
            node_count=len(nodes),
            local_node_count=sum(
                node.link.peer.metro == router.config.metro
                and any(gpu.state.allowed_slots for gpu in node.gpus)
                for node in nodes
            ),
            gray_node_count=sum(node.health.is_gray for node in nodes),
            request_count=len(router.requests),
        )

    def describe_router(self) -> Overview:
        router, metrics = self._router, self._router.metrics
        return Overview(
            self.describe_readiness(),
            router.readiness.is_draining,
            router.membership.is_journal_available,
            self._journal_usage,
            [self._describe_home(node_id) for node_id in sorted(self._router.homes.metros)],
            sorted(self._router.homes.revoked_ids),
            self._router.requests.count_streams(),
            sum(_read_counts(metrics.accepted, "_total").values()),
            _read_counts(metrics.outcomes, "_total"),
            _read_counts(metrics.refusals, "_total"),
            _read_counts(metrics.moves, "_total"),
            _read_counts(metrics.first_token, "_bucket"),
        )

    def collect(self) -> Iterator[Metric]:
        overview = self.describe_router()
        homes = overview.local_homes
        counts = collections.Counter(home.state for home in homes)
        by_state = {state.value: float(counts[state]) for state in HomeState}
        yield _build_gauge("homes", "Homes of this metro, by state.", "state", by_state)
        by_kind = {
            "installed": float(sum(home.slots for home in homes)),
            "allowed": float(sum(home.allowed_slots for home in homes)),
            "used": float(sum(home.used_slots for home in homes)),
        }
        yield _build_gauge("slots", "Slots of this metro's linked homes.", "kind", by_kind)
        yield _build_gauge(
            "credential_expiry_timestamp_seconds",
            "When a certificate that this process has loaded expires.",
            "credential",
            self._expiry_times,
        )
        for name, description, value in (*_list_scalars(overview), *self._list_journal_scalars()):
            yield GaugeMetricFamily(f"hearthline_{name}", description, value)

    def _list_journal_scalars(self) -> Iterator[tuple[str, str, float]]:
        state = self._router.membership.journal_state
        yield "journal_format", "The journal's format version, or 0.", state.format_version or 0
        expiry_times = [
            home.expires_at
            for node_id, home in self._router.registry.current.homes.items()
            if node_id not in self._router.homes.revoked_ids
        ]
        now = self._router.runtime.get_wall_time()
        yield (
            "homes_with_expiring_certificate",
            "Homes whose certificate expires within 14 days.",
            sum(0 < expires_at - now < 14 * 86_400 for expires_at in expiry_times),
        )
        yield "journal_corrupt_values", "Distinct undecodable values read.", count_corrupt_values()
        yield (
            "wall_time_seconds",
            "This router's clock.",
            self._router.runtime.get_wall_time(),
        )

    def _describe_home(self, node_id: str) -> Home:
        homes = self._router.homes
        home = Home(node_id, homes.metros[node_id], homes.classify_home(node_id).value)
        if home.state != HomeState.GONE:
            node = self._router.fleet.nodes[node_id]
            home.slots = sum(gpu.info.slots for gpu in node.gpus)
            home.allowed_slots = sum(gpu.state.allowed_slots for gpu in node.gpus)
            home.used_slots = sum(gpu.state.used_slots for gpu in node.gpus)
            home.rtt_ms = round(1000 * node.health.rtt_s, 1)
        return home


def _list_scalars(overview: Overview) -> Iterator[tuple[str, str, float]]:
    readiness = overview.readiness
    yield "ready", "1 while /readyz answers 200.", readiness.is_ready
    yield "routers", "Routers with a session in this metro.", readiness.router_count
    yield "requests", "Unfinished requests that this router owns.", readiness.request_count
    yield "streams", "Open streams of the requests that this router owns.", overview.stream_count
    yield "journal_available", "1 if the last heartbeat committed.", overview.is_journal_available
    if journal := overview.journal:
        yield "journal_used_bytes", "Space in use in the journal.", journal.used_bytes
        yield "journal_quota_bytes", "The journal's quota.", journal.quota_bytes
        batch_count, age_s = journal.unexported_batch_count, journal.unexported_age_s
        yield "usage_unexported_batches", "Usage batches that are not acknowledged.", batch_count
        yield "usage_unexported_age_seconds", "Age of the oldest of those batches.", age_s


def _build_gauge(name: str, description: str, label: str, values: dict[str, float]) -> Metric:
    gauge = GaugeMetricFamily(f"hearthline_{name}", description, labels=[label])
    for label_value, value in values.items():
        gauge.add_metric([label_value], value)
    return gauge


def _read_counts(metric: Counter | Histogram, suffix: str) -> dict[str, int]:
    """Return the samples whose name ends with `suffix`, by the value of their one label."""
    return {
        "".join(sample.labels.values()): int(sample.value)
        for family in metric.collect()
        for sample in family.samples
        if sample.name.endswith(suffix)
    }
