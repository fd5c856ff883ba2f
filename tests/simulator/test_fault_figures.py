"""The latency and load goals under faults, on a quarter of the reference metro.

They are asserted in virtual time, because real processes on a shared machine would be flaky.
"""

from pathlib import Path

from msgspec.structs import replace

from hearthline.testbed.report.figures import Report
from hearthline.testbed.scenario import Burst, Event, Workload, load_scenario
from hearthline.testbed.simulator.configs import SimulationSettings
from hearthline.testbed.simulator.runner import simulate_scenario

QUARTER = load_scenario(Path(__file__).parents[2] / "scenarios" / "quarter" / "gray-links.toml")
"""100 homes, 2% of them on gray links, at their peak load."""


def simulate_events(duration_s: float, *events: Event, **changes) -> Report:
    scenario = replace(QUARTER, duration_s=duration_s, warmup_s=0, events=events, **changes)
    report = simulate_scenario(scenario, SimulationSettings())
    assert report["violations"] == []
    assert report["accepted"] == report["completed"]
    return report


def test_herd_starts_within_800_ms():
    """One request for each home arrives at once, and one home has just regained its power."""
    report = simulate_events(
        3,
        Event(0, "reclaim", for_s=1),
        metros=(replace(QUARTER.metros[0], routers=15),),
        workload=Workload(7.5, bursts=(Burst(2, 100),)),
    )
    assert report["per_second"][2]["ttft_800_share"] >= 0.99
    assert report["attempts_per_request"] == 1


def test_few_gray_links_cause_no_retry_storm_and_no_late_start():
    report = simulate_events(8, Event(2, "degrade_link", share=0.02))
    assert report["attempts_per_request"] < 1.02
    assert report["ttft_p99_ms"] < 800


def test_load_returns_to_normal_after_every_link_was_gray():
    report = simulate_events(14, Event(1, "degrade_link", share=1, for_s=4), workload=Workload(40))
    for second in report["per_second"][2:5]:
        assert second["completed"] > 0
    for second in report["per_second"][10:]:
        assert (second["busy"], second["attempts_per_request"]) == (0, 1)
        assert second["ttft_p50_ms"] < 400


def test_loss_of_the_leader_at_peak_keeps_its_10_s_window():
    report = simulate_events(11, Event(1, "kill", role="journal_leader", for_s=2))
    assert report["per_event"][0]["window"]["ttft_800_share"] >= 0.99


def test_lost_majority_is_refused_promptly_and_then_recovers():
    outage = Event(1, "kill", role="journal", count=2, for_s=4)
    report = simulate_events(12, outage, workload=Workload(20))
    (figures,) = report["per_event"]
    assert figures["refusal_p50_ms"] < 50
    assert figures["refusal_max_ms"] < 2000  # Requests of the first second wait for their write.
    assert report["per_second"][-1]["on_time_share"] == 1
