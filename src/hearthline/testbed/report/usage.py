"""How much of the fleet a group of requests used during the scored time, whenever they arrived."""

from collections.abc import Iterable, Mapping

from hearthline.testbed.grouping import group_by
from hearthline.testbed.history import History, RequestRecord
from hearthline.testbed.plan import Plan
from hearthline.testbed.report.engine_work import EngineWork
from hearthline.testbed.report.samples import divide


def compute_joules(plan: Plan, history: History) -> float:
    """Return the energy above idle during the scored time. A GPU works while a run has a slot."""
    scenario, joules = plan.scenario, 0.0
    end_at = history.started_at + scenario.duration_s
    runs_by_gpu = group_by(history.engine_runs, lambda run: (run.node_id, run.gpu_index))
    for (node_id, gpu_index), runs in runs_by_gpu.items():
        gpu = plan.homes[node_id].gpus[gpu_index]
        watts = gpu.active_watts or gpu.slots * gpu.watts_per_slot
        counted_until = history.started_at + scenario.warmup_s
        for since, until in sorted(interval for run in runs for interval in run.intervals):
            joules += watts * max(0.0, min(until, end_at) - max(since, counted_until))
            counted_until = max(counted_until, until)
    return joules


class FleetUsage:
    """Shares are of all planned GPUs, including those without power or on gray links."""

    def __init__(
        self, plan: Plan, history: History, work_by_label: Mapping[str, EngineWork]
    ) -> None:
        self._gpus = [gpu for home in plan.homes.values() for gpu in home.gpus]
        self._slot_count = sum(gpu.slots for gpu in self._gpus)
        self._scored_s = plan.scenario.duration_s - plan.scenario.warmup_s
        self._records = history.requests
        self._records_by_tenant = group_by(history.requests, lambda record: record.tenant)
        self._work_by_label = work_by_label

    def summarize_all(self) -> dict[str, float | None]:
        return self._summarize_records(self._records)

    def summarize_tenant(self, name: str) -> dict[str, float | None]:
        return self._summarize_records(self._records_by_tenant[name])

    def summarize_flex(self) -> dict[str, float | None] | None:
        """Return None for a run without flex requests."""
        records = [record for record in self._records if record.is_flex]
        return self._summarize_records(records) if records else None

    def _summarize_records(self, records: Iterable[RequestRecord]) -> dict[str, float | None]:
        works = [self._work_by_label[record.label] for record in records]
        gpu_s = sum(work.gpu_s for work in works)
        wasted_s = max(0.0, gpu_s - sum(work.useful_gpu_s for work in works))
        return {
            "output_tokens_per_s": divide(
                sum(work.output_tokens for work in works), self._scored_s
            ),
            "slot_share": divide(
                sum(work.slot_s for work in works), self._slot_count * self._scored_s
            ),
            "gpu_time_share": divide(gpu_s, len(self._gpus) * self._scored_s),
            "wasted_gpu_time_share": divide(wasted_s, gpu_s),
        }
