"""The metrics of audits."""

from collections.abc import Iterator

from prometheus_client import Metric
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from hearthline.router.audit.auditor import Auditor


class AuditCollector(Collector):
    def __init__(self, auditor: Auditor) -> None:
        self._auditor = auditor

    def collect(self) -> Iterator[Metric]:
        auditor, gpus = self._auditor, self._auditor.list_audited_gpus()
        impaired = auditor.suspended_models | auditor.unconfirmed_models
        impaired.update(auditor.examiner.token_counter.failed_paths)
        for name, description, count in (
            ("audited_gpus", "GPUs whose model has canaries.", len(gpus)),
            (
                "unexamined_gpus",
                "GPUs that must pass an examination first.",
                sum(gpu.is_withheld for gpu in gpus),
            ),
            ("quarantined_homes", "Homes that failed an audit.", len(auditor.quarantines.by_home)),
            (
                "impaired_audits",
                "Models that no home passes, and unusable tokenizers.",
                len(impaired),
            ),
        ):
            yield GaugeMetricFamily(f"hearthline_{name}", description, count)
        canaries = CounterMetricFamily(
            "hearthline_canaries", "Answered canaries.", labels=["result"]
        )
        for result, count in auditor.examiner.canary_counts.items():
            canaries.add_metric([result], count)
        yield canaries
