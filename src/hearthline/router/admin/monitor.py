"""A router's state for operators. It is computed on demand, so requests do not pay for it."""

import asyncio
import contextlib
import math
from collections.abc import Iterator, Mapping

from prometheus_client import Metric
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from hearthline.archive.usage import UsageBacklog
from hearthline.journal.archive_position import open_usage_export, read_journal_view
from hearthline.journal.stores import get_witness
from hearthline.protocol.messages import SlotLimit
from hearthline.protocol.pki.authority import read_certificate
from hearthline.router.admin.schema import (
    Home,
    JournalUsage,
    Overview,
    Readiness,
)
from hearthline.router.admin.summaries import sum_homes
from hearthline.router.core import Router
from hearthline.router.fleet.homes import HomeState
from hearthline.router.fleet.node_link import NodeLink
from hearthline.runtime import get_release
from hearthline.storage_errors import StorageError
from hearthline.store.corruption import count_corrupt_values
from hearthline.store.interface import StoreUnavailableError

_JOURNAL_SAMPLE_MAX_AGE_S = 2.0
"""The cache time of a sample.

On loopback `/metrics` needs no token, so its callers must not be able to load the journal.
"""
_BACKLOG_WAIT_S = 0.5
"""The wait before a sample uses the previous backlog, so a slow object store hides no metric."""
_REASON_BY_LIMIT = {
    SlotLimit.NONE: "not reported",
    SlotLimit.POWER: "power cut",
    SlotLimit.PANEL: "panel does not answer",
    SlotLimit.ENGINE: "engine is down",
    SlotLimit.PAUSE: "paused",
}
_TRAFFIC_METRICS = (
    *((name, "_total") for name in ("accepted", "outcomes", "refusals", "moves", "unauthorized")),
    *((name, "_total") for name in ("capacity_refusals", "client_refusals", "late_first_tokens")),
    ("stream_results", "_total"),
    ("first_token", "_bucket"),
)


class Monitor(Collector):
    """Describes one router, its homes and its journal, for the admin port and Prometheus."""

    def __init__(self, router: Router) -> None:
        self._router = router
        self._journal_usage: JournalUsage | None = None
        self._backlog = UsageBacklog(0, 0.0)
        self._backlog_read: asyncio.Task[None] | None = None
        self._sampled_at = -math.inf
        self._sample_lock = asyncio.Lock()
        self._releases: dict[str, str] = {}
        """Each home's release. It is kept after the link closes."""
        router.fleet.node_listeners.append(self._record_release)
        directories = {
            "link": router.config.credentials_directory,
            "journal": router.config.journal.credentials_directory,
        }
        self._expiry_times = {
            name: read_certificate(directory).not_valid_after_utc.timestamp()
            for name, directory in directories.items()
            if directory
        }

    async def sample_journal(self) -> JournalUsage | None:
        """Refresh the journal's figures for `describe_router` and `collect`."""
        store, runtime = self._router.store, self._router.runtime
        async with self._sample_lock:
            if runtime.get_time() - self._sampled_at < _JOURNAL_SAMPLE_MAX_AGE_S:
                return self._journal_usage
            if not self._backlog_read or self._backlog_read.done():
                self._backlog_read = runtime.spawn_task(self._read_backlog())
            try:
                status, view = await store.get_status(), await read_journal_view(store)
            except StoreUnavailableError:
                self._journal_usage = None
            else:
                await asyncio.wait([self._backlog_read], timeout=_BACKLOG_WAIT_S)
                self._journal_usage = JournalUsage(
                    status.used_bytes, status.quota_bytes, *self._backlog, view.archive_lag_s
                )
            self._sampled_at = runtime.get_time()
            return self._journal_usage

    async def _read_backlog(self) -> None:
        with contextlib.suppress(StorageError):
            export, view = await open_usage_export(self._router.store, self._router.objects)
            self._backlog = await export.measure_backlog(
                view.require_position().next_number, view.convert_to_archive_time(view.time_s)
            )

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
            router.readiness.is_withdrawn,
            router.membership.is_journal_available,
            self._journal_usage,
            self.list_homes(includes_neighbours=True),
            sorted(self._router.homes.revoked_ids),
            self._router.requests.count_streams(),
            sum(_read_counts(metrics.accepted, "_total").values()),
            _read_counts(metrics.outcomes, "_total"),
            _read_counts(metrics.refusals, "_total"),
            _read_counts(metrics.moves, "_total"),
            _read_counts(metrics.first_token, "_bucket"),
            get_release(),
            _read_counts(metrics.stream_results, "_total"),
            self.count_flex_requests(),
        )

    @property
    def is_entry(self) -> bool:
        """Whether the forwarding table gives this metro no requests, so that it needs no homes."""
        routing, metro = self._router.get_routing(), self._router.config.metro
        return routing is not None and not routing.is_serving(metro)

    def count_usable_slots(self) -> int:
        fleet = self._router.fleet
        return sum(
            gpu.state.allowed_slots
            for node_id, node in fleet.nodes.items()
            if not node.health.is_unresponsive and node_id not in fleet.withholding_reasons
            for gpu in node.gpus
            if not gpu.is_withheld
        )

    def count_flex_requests(self) -> int:
        return sum(each.state.policy.is_flex for each in self._router.requests.by_id.values())

    def count_client_streams(self) -> int:
        return _read_counts(self._router.metrics.client_streams, "")[""]

    def count_batch_lines(self) -> int:
        return _read_counts(self._router.metrics.batch_lines, "")[""]

    def list_homes(self, *, includes_neighbours: bool = False) -> list[Home]:
        """Return each unrevoked home that is enrolled, has a token or has had a link."""
        router = self._router
        registry, now = router.registry.current, router.runtime.get_wall_time()
        tokens = (each for each in registry.tokens.values() if each.metro == router.config.metro)
        known_ids = {
            node_id
            for node_id, metro in router.homes.metros.items()
            if includes_neighbours or metro == router.config.metro
        }.union(router.homes.enrolled_ids)
        token_node_ids = {token.node_id for token in tokens if token.expires_at > now}
        return [
            self._describe_home(node_id)
            if node_id in known_ids
            else Home(node_id, router.config.metro, HomeState.PENDING.value)
            for node_id in sorted(known_ids | token_node_ids)
            if node_id not in registry.revoked_homes
        ]

    def read_totals(self) -> dict[str, float]:
        """Return the counters from which `traffic.py` derives rates, as `NAME` or `NAME:LABEL`."""
        metrics = self._router.metrics
        return {
            f"{name}:{label}" if label else name: count
            for name, suffix in _TRAFFIC_METRICS
            for label, count in _read_counts(getattr(metrics, name), suffix).items()
            if count
        }

    def collect(self) -> Iterator[Metric]:
        overview = self.describe_router()
        totals = sum_homes(overview.local_homes)
        yield _build_gauge("homes", "Homes of this metro, by state.", "state", totals.states)
        yield _build_gauge("slots", "Slots of this metro's linked homes.", "kind", totals.slots)
        yield _build_gauge("home_releases", "Homes, by release.", "release", totals.releases)
        yield _build_gauge("build_info", "This router's release.", "release", {get_release(): 1})
        yield GaugeMetricFamily(
            "hearthline_usable_slots",
            "Allowed slots of the homes that can get work, with those of neighbours.",
            self.count_usable_slots(),
        )
        yield GaugeMetricFamily("hearthline_entry", "1 if the metro only forwards.", self.is_entry)
        yield _build_gauge(
            "credential_expiry_timestamp_seconds",
            "When a certificate that this process or one of its replicas has loaded expires.",
            "credential",
            self._expiry_times | self._list_replica_expiry_times(),
        )
        for name, description, value in (*_list_scalars(overview), *self._list_journal_scalars()):
            yield GaugeMetricFamily(f"hearthline_{name}", description, value)

    def _list_replica_expiry_times(self) -> dict[str, float]:
        statuses = get_witness(self._router.storage.migrated_store.inner_store).statuses.values()
        return {
            f"replica-{each.name}": each.credential_expires_at
            for each in statuses
            if each.credential_expires_at
        }

    def _list_journal_scalars(self) -> Iterator[tuple[str, str, float]]:
        registry = self._router.registry
        expiry_times = [
            registry.current.homes[i].expires_at for i in self._router.homes.enrolled_ids
        ]
        yield (
            "registry_entries",
            "Entries of the registry log that were read.",
            registry.log.position.number,
        )
        yield (
            "registry_complete",
            "1 while the router follows the registry log.",
            registry.is_complete,
        )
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

    def _record_release(self, node: NodeLink) -> None:
        release = node.hello.release if node.hello else ""
        # Commands print it, and a home must not send control characters to a terminal.
        self._releases[node.node_id] = release if release.isprintable() else "invalid"

    def _describe_home(self, node_id: str) -> Home:
        router = self._router
        metro = router.homes.metros.get(node_id, router.config.metro)
        state, node = router.homes.classify_home(node_id), router.fleet.nodes.get(node_id)
        home = Home(node_id, metro, state.value, release=self._releases.get(node_id, ""))
        if not node or state is HomeState.GONE:
            home.reason = "link does not answer" if node else "no link"
            return home
        for gpu in node.gpus:
            home.slots += gpu.info.slots
            home.allowed_slots += gpu.state.allowed_slots
            home.used_slots += gpu.state.used_slots
            home.flex_slots += gpu.state.flex_slots
        if node.hello and node.hello.profile is not None:
            home.profile = escape_text(node.hello.profile)
        home.rtt_ms = round(1000 * node.health.rtt_s, 1)
        if quarantine := router.auditor.quarantines.by_home.get(node_id):
            home.reason = quarantine.reason
        elif home.allowed_slots < home.slots:
            limits = {g.state.slot_limit for g in node.gpus if g.state.allowed_slots < g.info.slots}
            home.reason = ", ".join(_REASON_BY_LIMIT[limit] for limit in sorted(limits))
        if state in (HomeState.DRAINED, HomeState.QUARANTINED):
            home.allowed_slots = 0
        return home


def escape_text(text: str) -> str:
    """Replace each character of a home's `text` that could control a terminal by its escape."""
    if text.isprintable():
        return text
    return "".join(each if each.isprintable() else ascii(each)[1:-1] for each in text)


def _list_scalars(overview: Overview) -> Iterator[tuple[str, str, float]]:
    readiness = overview.readiness
    yield "ready", "1 while /readyz answers 200.", readiness.is_ready
    yield "routers", "Routers with a session in this metro.", readiness.router_count
    yield "requests", "Unfinished requests that this router owns.", readiness.request_count
    yield "flex_requests", "Those of them that are flex work.", overview.flex_request_count
    yield "streams", "Open streams of the requests that this router owns.", overview.stream_count
    yield "journal_available", "1 if the last heartbeat committed.", overview.is_journal_available
    if journal := overview.journal:
        yield "journal_used_bytes", "Space in use in the journal.", journal.used_bytes
        yield "journal_quota_bytes", "The journal's quota.", journal.quota_bytes
        batch_count, age_s = journal.unexported_batch_count, journal.unexported_age_s
        yield "usage_unexported_batches", "Usage batches that are not acknowledged.", batch_count
        yield "usage_unexported_age_seconds", "Age of the oldest of those batches.", age_s
        yield "archive_lag_seconds", "How far the archiver is behind.", journal.archive_lag_s


def _build_gauge(name: str, description: str, label: str, values: Mapping[str, float]) -> Metric:
    gauge = GaugeMetricFamily(f"hearthline_{name}", description, labels=[label])
    for label_value, value in values.items():
        gauge.add_metric([label_value], value)
    return gauge


def _read_counts(metric: Collector, suffix: str) -> dict[str, int]:
    """Return the samples whose name ends with `suffix`, by the value of their one label."""
    return {
        "".join(sample.labels.values()): int(sample.value)
        for family in metric.collect()
        for sample in family.samples
        if sample.name.endswith(suffix)
    }
