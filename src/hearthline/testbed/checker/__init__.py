"""Checks a history against the promises P1 to P4, without trusting any router or agent."""

from hearthline.testbed.checker.admission import check_admission
from hearthline.testbed.checker.duplicates import check_duplicates
from hearthline.testbed.checker.outages import Outages
from hearthline.testbed.checker.outcome import check_outcome
from hearthline.testbed.checker.power import check_power
from hearthline.testbed.checker.text import check_text
from hearthline.testbed.checker.tolerances import REAL_TOLERANCES, SIMULATED_TOLERANCES
from hearthline.testbed.checker.violation import Violation
from hearthline.testbed.grouping import group_by
from hearthline.testbed.history import History
from hearthline.testbed.plan import Plan

__all__ = ["Violation", "check_history"]


def check_history(plan: Plan, history: History) -> list[Violation]:
    """Return the violations in order of time, at most one of each kind for a request."""
    outages = Outages(plan, history.faults)
    runs_by_label = group_by(history.engine_runs, lambda run: run.request_label)
    logged_tags = {run.run for run in history.engine_runs}
    tolerances = SIMULATED_TOLERANCES if history.is_simulated else REAL_TOLERANCES

    violations = list(check_power(plan, history, outages))
    for record in history.requests:
        runs = runs_by_label.get(record.label, [])
        findings = [
            *check_outcome(record, outages, plan.scenario.journal.retention_s),
            *check_text(record, runs, logged_tags),
            *check_admission(record, runs, plan, outages, tolerances),
            *check_duplicates(record, runs, plan, outages, tolerances),
        ]
        if findings:
            violations += {finding.kind: finding for finding in reversed(findings)}.values()
    return sorted(violations, key=lambda violation: violation.observed_at)
