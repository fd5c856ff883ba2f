"""The counters and histograms that the request lifecycle updates."""

import collections
import enum
from collections.abc import Iterator

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, Metric
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from hearthline.billing.usage import UsageRecord
from hearthline.jobs import JobRunner
from hearthline.protocol.errors import Failure

MAX_TENANT_MODEL_PAIRS = 500
OVERFLOW_LABEL = "(other)"

FIRST_TOKEN_BUCKETS_S = (0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 1.0, 1.5, 2.5, 5.0, 10.0)


class StreamResult(enum.StrEnum):
    """How an offered stream ended. docs/operations.md describes each value."""

    CLEAN = enum.auto()
    CANCELLED = enum.auto()
    """The client ended the stream before it had missed. It is outside the clean share."""
    BUSY = enum.auto()
    UNAVAILABLE = enum.auto()
    TENANT_LIMIT = enum.auto()
    LONG_DEADLINE = enum.auto()
    """The first token missed the target, but met the request's own deadline."""
    LATE_ROUTER = enum.auto()
    LATE_PLACEMENT = enum.auto()
    LATE_NETWORK = enum.auto()
    LATE_HOME = enum.auto()
    LATE_JOURNAL = enum.auto()
    LATE_MOVE = enum.auto()
    LATE_OTHER = enum.auto()
    CUT = enum.auto()
    FAILED = enum.auto()
    ROUTER_LOST = enum.auto()
    """Another router counts these."""


class PlainCounter(Collector):
    """A counter without the locks and label checks that would be a fifth of a refusal's cost."""

    def __init__(self, name: str, text: str, label: str = "", *, registry: CollectorRegistry):
        self.counts = collections.defaultdict[str, float](int, {} if label else {"": 0})
        """The counts by the value of `label`, or under the empty string if there is none."""
        self._name, self._text, self._labels = name, text, [label] if label else []
        registry.register(self)

    def collect(self) -> Iterator[Metric]:
        family = CounterMetricFamily(self._name, self._text, labels=self._labels)
        for value, count in self.counts.items():
            family.add_metric([value], count)
        yield family


class TenantCounts(Collector):
    """Totals by tenant and model. Plain integers cost a request less than labelled counters."""

    def __init__(self) -> None:
        self._counts = collections.defaultdict[tuple[str, str], dict[str, int]](
            lambda: collections.defaultdict(int)
        )

    def record_request(
        self, tenant: str, model: str, result: str, usage: UsageRecord | None = None
    ) -> None:
        pair = tenant, model
        if pair not in self._counts and len(self._counts) >= MAX_TENANT_MODEL_PAIRS:
            pair = OVERFLOW_LABEL, OVERFLOW_LABEL
        counts = self._counts[pair]
        counts[result] += 1
        if usage:
            counts["prompt"] += usage.prompt_tokens
            counts["completion"] += usage.completion_tokens

    def collect(self) -> Iterator[Metric]:
        for name, label, values in (
            ("requests", "result", ("completed", "failed", "refused")),
            ("tokens", "kind", ("prompt", "completion")),
        ):
            family = CounterMetricFamily(
                f"hearthline_tenant_{name}",
                f"The {name} of each tenant and model.",
                labels=["tenant", "model", label],
            )
            for pair, counts in self._counts.items():
                for value in counts.keys() & values:
                    family.add_metric([*pair, value], counts[value])
            yield family


class JobCollector(Collector):
    def __init__(self, jobs: JobRunner) -> None:
        self._jobs = jobs

    def collect(self) -> Iterator[Metric]:
        ages = GaugeMetricFamily(
            "hearthline_job_age_seconds",
            "How long the oldest item of a background job may have waited.",
            labels=["name"],
        )
        max_ages = GaugeMetricFamily(
            "hearthline_job_max_age_seconds",
            "The age from which a background job is overdue.",
            labels=["name"],
        )
        failures = CounterMetricFamily(
            "hearthline_job_failures",
            "Failed passes and items of a background job.",
            labels=["name", "cause"],
        )
        for name, status in self._jobs.statuses.items():
            ages.add_metric([name], status.measure_age_s())
            max_ages.add_metric([name], status.max_age_s)
            for cause, count in status.failure_counts.items():
                failures.add_metric([name, cause], count)
        yield from (ages, max_ages, failures)


class Metrics:
    def __init__(self) -> None:
        self.registry = registry = CollectorRegistry()
        self.accepted = PlainCounter(
            "hearthline_accepted", "Requests committed to the journal.", registry=registry
        )
        self.forwarded = Counter(
            "hearthline_forwarded",
            "Requests that another metro accepted.",
            ["metro"],
            registry=registry,
        )
        self.key_elections = PlainCounter(
            "hearthline_key_elections",
            "Elections of idempotency keys: won, lost to another request, or undecided (503).",
            "result",
            registry=registry,
        )
        self.missing_votes = PlainCounter(
            "hearthline_missing_votes",
            "Proposals for an idempotency key that a metro did not answer.",
            "voter",
            registry=registry,
        )
        self.refusals = PlainCounter(
            "hearthline_refusals", "Requests refused, by error code.", "code", registry=registry
        )
        self.outcomes = PlainCounter(
            "hearthline_outcomes", "Final outcomes, by status.", "status", registry=registry
        )
        self.moves = Counter(
            "hearthline_moves", "Attempts abandoned, by cause.", ["cause"], registry=registry
        )
        self.adoptions = Counter(
            "hearthline_adoptions", "Requests taken over from a dead session.", registry=registry
        )
        self.first_token = Histogram(
            "hearthline_first_token_seconds",
            "Time from a streaming request's arrival to its first token at the router.",
            buckets=FIRST_TOKEN_BUCKETS_S,
            registry=registry,
        )
        self.late_first_tokens = Counter(
            "hearthline_late_first_tokens",
            "First tokens of streams that came after their request's deadline.",
            registry=registry,
        )
        self.capacity_refusals = PlainCounter(
            "hearthline_capacity_refusals",
            "Busy replies and 503s that this router decided. Another metro may then accept.",
            registry=registry,
        )
        self.client_refusals = PlainCounter(
            "hearthline_client_refusals",
            "Busy replies and 503s that this router's clients got, from any metro.",
            registry=registry,
        )
        self.unauthorized = PlainCounter(
            "hearthline_unauthorized", "Replies with the status 401.", "port", registry=registry
        )
        self.stream_results = PlainCounter(
            "hearthline_stream_results",
            "Streams that this router's clients offered: clean, cancelled, or the cause of a miss.",
            "result",
            registry=registry,
        )
        self.client_streams = Gauge(
            "hearthline_client_streams",
            "Interactive streams of this router's own clients that have no result yet.",
            registry=registry,
        )
        self.batch_lines = Gauge(
            "hearthline_batch_lines",
            "Lines without a result, of the batches that this router feeds.",
            registry=registry,
        )
        self.tenants = TenantCounts()
        registry.register(self.tenants)
        # Prometheus sees no increase in a series that first appears with the value 1.
        self.outcomes.counts.update(completed=0, no_capacity=0, attempts_exhausted=0)
        self.key_elections.counts.update(won=0, lost=0, undecided=0)
        self.unauthorized.counts.update(api=0, admin=0)
        self.stream_results.counts.update({result.value: 0 for result in StreamResult})

    def record_refusal(self, failure: Failure, tenant: str = "") -> None:
        """Count a refusal that this router decided. Its model is unchecked, so it is no label."""
        self.refusals.counts[failure.code] += 1
        if _is_capacity_refusal(failure):
            self.capacity_refusals.counts[""] += 1
        if tenant:
            self.tenants.record_request(tenant, "", "refused")

    def record_reply(self, failure: Failure) -> None:
        """Count a refusal that this router sends to a client."""
        if _is_capacity_refusal(failure):
            self.client_refusals.counts[""] += 1
        elif failure.status == 401:
            self.unauthorized.counts["api"] += 1


def _is_capacity_refusal(failure: Failure) -> bool:
    return failure.status == 503 or failure.code == "fleet_busy"
