"""The 3-second promise on real processes, judged by the engines' own logs.

One cluster has a home for each fault, and all of them are cut at once.
"""

import contextlib
import os
import signal
import time
from dataclasses import dataclass

import psutil
import pytest
from msgspec.structs import replace

from hearthline.node.config import NodeConfig
from hearthline.testbed.fake_engine.config import FakeEngineConfig
from hearthline.testbed.fake_engine.run_log import read_runs
from tests.support.cluster import start_cluster
from tests.support.waiting import wait_until

SLOTS = 2
TENANT_COUNT = 9
ONE_SLOT_WATTS = 65 + 42
NOTICE_S = 3.0


@dataclass(frozen=True)
class Case:
    agent_fault: str | None = None
    budget_watts: float | None = 0
    """None silences the panel."""
    ignores_cancels: bool = False
    has_gauge: bool = True
    is_suspended: bool = False
    restart_disk: str = "intact"
    watchdog_signal: signal.Signals | None = None


CASES = {
    "clean": Case(),
    "clean without gauge": Case(has_gauge=False, is_suspended=True),
    "partial cut": Case(budget_watts=ONE_SLOT_WATTS),
    "silent panel": Case(budget_watts=None),
    "agent killed": Case("kill"),
    "agent killed without gauge": Case("kill", has_gauge=False, is_suspended=True),
    "agent killed, empty disk": Case(
        "kill", has_gauge=False, is_suspended=True, restart_disk="empty"
    ),
    "agent paused": Case("pause", is_suspended=True),
    "agent paused, partial cut": Case("pause", ONE_SLOT_WATTS, is_suspended=True),
    "agent paused, silent panel": Case("pause", None, is_suspended=True),
    "cancel ignored": Case(ignores_cancels=True, is_suspended=True),
    "cancel ignored, partial cut": Case(None, ONE_SLOT_WATTS, True, is_suspended=True),
    "cancel ignored, agent killed": Case("kill", ignores_cancels=True, is_suspended=True),
    "watchdog paused": Case(watchdog_signal=signal.SIGSTOP),
    "agent and watchdog paused": Case("pause", is_suspended=True, watchdog_signal=signal.SIGSTOP),
    "cancel ignored, watchdog killed": Case(
        ignores_cancels=True, is_suspended=True, watchdog_signal=signal.SIGKILL
    ),
}
NODE_IDS = {name: f"local-node-{index}" for index, name in enumerate(CASES)}
CASES_BY_NODE = {NODE_IDS[name]: case for name, case in CASES.items()}


def adjust_config(member_id, config):
    if isinstance(config, FakeEngineConfig):
        return replace(config, slots=SLOTS, ignore_cancels=CASES_BY_NODE[member_id].ignores_cancels)
    if isinstance(config, NodeConfig):
        engine = replace(config.engines[0], slots=SLOTS)
        if not CASES_BY_NODE[member_id].has_gauge:
            engine = replace(engine, active_requests_metric=None)
        return replace(config, engines=(engine,))
    return config


def get_engine_status(node):
    with contextlib.suppress(psutil.NoSuchProcess):
        return psutil.Process(node.engines[0].pid).status()
    return psutil.STATUS_DEAD


class Outage:
    def __init__(self, cluster):
        self.cluster = cluster
        self.nodes = {node.id: node for node in cluster.description.nodes}
        self.cut_at = {}

    def start_streams(self, stack):
        slot_count = SLOTS * len(CASES)
        for index in range(slot_count):
            # The last slots are reserved for tenants that hold few, so each gets a new tenant.
            client = self.cluster.create_client(
                tenant_index=max(0, index + TENANT_COUNT - slot_count)
            )
            stream = client.with_options(max_retries=10).chat.completions.create(
                model=self.cluster.description.model,
                messages=[{"role": "user", "content": "Hello"}],
                stream=True,
                extra_body={"fake_output_tokens": 20_000},
            )
            next(stack.enter_context(stream))

    def cut_power(self):
        for node_id, case in CASES_BY_NODE.items():
            if case.agent_fault == "kill":
                self.cluster.kill_member("agent", node_id)
            elif case.agent_fault == "pause":
                self.cluster.pause_member("agent", node_id)
            if case.watchdog_signal:
                os.kill(self.nodes[node_id].watchdog_pid, case.watchdog_signal)
            if case.budget_watts is None:
                self.cluster.set_panel_silent(node_id, True)
            else:
                self.cluster.set_power(node_id, case.budget_watts)
            self.cut_at[node_id] = time.time()
        time.sleep(NOTICE_S + 1)
        self.statuses = {node_id: get_engine_status(node) for node_id, node in self.nodes.items()}
        self.restored_at = time.time()

    def restore_power(self):
        for node_id, case in CASES_BY_NODE.items():
            self.cluster.set_panel_silent(node_id, False)
            self.cluster.set_power(node_id, self.nodes[node_id].full_draw_watts)
            if case.agent_fault == "kill":
                self.cluster.restart_member("agent", node_id, case.restart_disk)
            elif case.agent_fault == "pause":
                self.cluster.resume_member("agent", node_id)
            if case.watchdog_signal == signal.SIGSTOP:
                os.kill(self.nodes[node_id].watchdog_pid, signal.SIGCONT)

    def read_runs(self, node_id):
        return read_runs(self.cluster.state_directory / node_id / "engine-0.jsonl")


@pytest.fixture(scope="module")
def outage(tmp_path_factory):
    options = {"node_count": len(CASES), "router_count": 1, "adjust_config": adjust_config}
    with (
        start_cluster(
            tmp_path_factory.mktemp("outage"), tenant_count=TENANT_COUNT, **options
        ) as cluster,
        contextlib.ExitStack() as streams,
    ):
        outage = Outage(cluster)
        outage.start_streams(streams)
        outage.cut_power()
        outage.restore_power()
        yield outage


@pytest.mark.parametrize("name", CASES)
def test_work_fits_the_budget_within_3_s(outage, name):
    node_id = NODE_IDS[name]
    runs, due_at = outage.read_runs(node_id), outage.cut_at[node_id] + NOTICE_S
    late_runs = [
        run
        for run in runs
        if any(start < outage.restored_at and end > due_at for start, end in run.intervals)
    ]
    assert len(runs) >= SLOTS
    assert len(late_runs) == (1 if name == "partial cut" else 0)


@pytest.mark.parametrize("name", CASES)
def test_engine_is_signalled_only_if_it_may_be_working(outage, name):
    is_suspended = outage.statuses[NODE_IDS[name]] == psutil.STATUS_STOPPED
    assert is_suspended == CASES[name].is_suspended


@pytest.mark.parametrize("name", [name for name in CASES if not CASES[name].ignores_cancels])
def test_engine_serves_again_without_its_old_work(outage, name):
    node_id = NODE_IDS[name]
    wait_until(lambda: len(outage.read_runs(node_id)) > SLOTS)
    old_runs = outage.read_runs(node_id)[:SLOTS]
    assert sum(run.stop is None for run in old_runs) == (1 if name == "partial cut" else 0)
    assert outage.cluster.read_engine_stats(outage.nodes[node_id])[0]["peak_active"] == SLOTS


@pytest.mark.parametrize(
    "name",
    [name for name in CASES if CASES[name].ignores_cancels and not CASES[name].watchdog_signal],
)
def test_engine_that_ignored_a_cancel_is_killed_without_running_again(outage, name):
    node = outage.nodes[NODE_IDS[name]]
    wait_until(lambda: get_engine_status(node) in (psutil.STATUS_DEAD, psutil.STATUS_ZOMBIE))
    runs = outage.read_runs(node.id)
    assert len(runs) == SLOTS
    assert all(end < outage.restored_at for run in runs for _, end in run.intervals)
