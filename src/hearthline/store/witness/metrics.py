"""The replicas' state among a router's Prometheus metrics."""

from collections.abc import Iterator

from prometheus_client import Metric
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from hearthline.store.witness.client import Witness
from hearthline.store.witness.messages import Phase


class WitnessCollector(Collector):
    def __init__(self, witness: Witness) -> None:
        self._witness = witness

    def collect(self) -> Iterator[Metric]:
        witness = self._witness
        statuses = witness.statuses.values()
        voter_count = sum(status.phase is Phase.VOTER for status in statuses)
        slow_count = sum(status.has_slow_disk for status in statuses)
        archive_count = sum(status.has_archived_data for status in statuses)
        for name, description, value in (
            ("replicas", "Replicas that this router knows of.", witness.replica_count),
            ("voters", "Replicas that answer this router, and vote.", voter_count),
            ("slow_disks", "Replicas whose fsync is slow.", slow_count),
            ("archives", "Replicas with archived data that may hold lost commits.", archive_count),
            ("regressed", "1 if the journal lacks a commit that it had.", bool(witness.regression)),
            ("witness_durable", "1 if the replicas' histories are on disk.", witness.is_durable),
        ):
            yield GaugeMetricFamily(f"hearthline_journal_{name}", description, value)
