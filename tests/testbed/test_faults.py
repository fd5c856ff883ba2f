"""The order and composition of faults, in virtual time."""

from hearthline.testbed.faults import FaultRunner
from hearthline.testbed.plan import LinkState
from hearthline.testbed.simulator.scheduler import Scheduler
from tests.support.histories import NODE_ID, create_plan


class RecordingInjector:
    def __init__(self, get_elapsed_s):
        self.calls = []
        self._get_elapsed_s = get_elapsed_s

    async def find_leader(self, metro):
        return f"{metro}-journal-{int(self._get_elapsed_s()) % 3}"

    def __getattr__(self, operation):
        async def record_call(*arguments):
            details = (argument for argument in arguments if argument != NODE_ID)
            self.calls.append((round(self._get_elapsed_s()), operation, *details))

        return record_call


def run_faults(*events):
    """Run events, given as (at_s, for_s, action, other keys), on a metro with one home."""
    plan = create_plan(
        metros=[{"name": "m", "nodes": 1}],
        links={"rtt_ms": 20},
        events=[
            {"at_s": at_s, "for_s": for_s, "action": action, **keys}
            for at_s, for_s, action, keys in events
        ],
    )
    scheduler = Scheduler(1)
    get_wall_time = scheduler.main_process.runtime.get_wall_time
    started_at = get_wall_time()
    injector = RecordingInjector(lambda: get_wall_time() - started_at)
    runner = FaultRunner(plan, injector, get_wall_time)
    scheduler.run(runner.run(started_at))
    assert len(runner.records) == sum(call[1] != "save_disk" for call in injector.calls)
    return injector.calls


def test_lowest_budget_applies():
    calls = run_faults((10, 30, "reclaim", {"budget_fraction": 0.5}), (20, 10, "reclaim", {}))
    assert [(at_s, watts) for at_s, _, watts in calls] == [(10, 125), (20, 0), (30, 125), (40, 250)]


def test_link_returns_to_its_own_profile_after_the_last_fault():
    calls = run_faults((10, 20, "degrade_link", {"loss": 0.1}), (20, 20, "partition", {}))
    assert [link for _, _, link in calls] == [
        LinkState(20, 0.1),
        LinkState(20, 0.1, is_partitioned=True),
        LinkState(20, is_partitioned=True),
        LinkState(20),
    ]


def test_degradation_without_values_is_a_gray_link():
    assert run_faults((10, None, "degrade_link", {})) == [(10, "set_link", LinkState(300, 0.03))]


def test_kill_outranks_pause_and_the_restart_waits_for_both():
    assert run_faults((10, 30, "pause", {}), (20, 10, "kill", {})) == [
        (10, "pause", "node"),
        (20, "kill", "node"),
        (40, "restart", "node", "intact"),
    ]


def test_drained_router_is_restarted():
    assert run_faults((10, 5, "drain", {"role": "router"})) == [
        (10, "drain", "router", "m-router-0"),
        (15, "restart", "router", "m-router-0", "intact"),
    ]


def test_panel_is_silent_until_its_last_fault_ends():
    calls = run_faults((10, 20, "silence_panel", {}), (20, 20, "silence_panel", {}))
    assert [is_silent for _, _, is_silent in calls] == [True, True, True, False]


def test_agent_stays_paused_when_its_home_resumes():
    assert run_faults((10, 10, "pause", {}), (15, 15, "pause", {"role": "agent"})) == [
        (10, "pause", "node"),
        (20, "resume", "node"),
        (20, "pause", "agent"),
        (30, "resume", "agent"),
    ]


def test_agent_is_not_restarted_in_a_frozen_home():
    assert run_faults((10, 10, "kill", {"role": "agent"}), (15, 15, "pause", {})) == [
        (10, "kill", "agent"),
        (15, "pause", "node"),
        (30, "resume", "node"),
        (30, "restart", "agent", "intact"),
    ]


def test_leader_is_found_when_the_fault_starts_and_gets_a_disk_saved_earlier():
    assert run_faults((10, 5, "kill", {"role": "journal_leader", "restart_disk": "old"})) == [
        *((5, "save_disk", "journal", f"m-journal-{index}") for index in range(3)),
        (10, "kill", "journal", "m-journal-1"),
        (15, "restart", "journal", "m-journal-1", "old"),
    ]
