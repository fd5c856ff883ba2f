"""What completions and repeated crashes show about an engine and a request."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hearthline.journal.records import AbandonedAttempt, Prompt, Record
from hearthline.protocol.capabilities import PromptFeatures
from hearthline.protocol.messages import GpuInfo, GpuState, Priority
from hearthline.router.failures import ENGINE_CRASHED
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.fleet.reputation import Reputation
from hearthline.router.placement.demand import Demand
from hearthline.router.requests.blame import Blame
from hearthline.router.requests.events import AttemptLost, LossCause
from hearthline.router.requests.retries import RetryHistory


@pytest.mark.parametrize(
    ("models", "completing_indexes", "is_avoided"),
    [
        (["model", "other"], [0], False),
        (["model", "other"], [1], True),
        (["model", "model"], [1], True),
        (["model", "model"], [0, 1], False),
    ],
)
def test_completion_counts_only_for_its_own_gpu(models, completing_indexes, is_avoided):
    node, state = Mock(node_id="home"), GpuState(0, 1, 0, 1000, 30)
    node.gpus = [Gpu(node, i, GpuInfo(model, 4096, 1), state) for i, model in enumerate(models)]
    fleet = Mock(nodes={"home": node}, get_pool=lambda model: None, has_unknown_node=lambda: True)
    crash = Mock(node_id="home", cause="engine_crashed", token_count=0, abandoned_at=1010.0)
    record = Mock(abandoned_attempts=(crash, crash), started_count=2)
    demand = Demand("tenant", "model", Prompt(b"", 10, []), 0, 0, Priority.NEW, False)
    blame = Blame(fleet, Mock())
    for index in completing_indexes:
        blame.record_completion(Mock(node=node, gpu_index=index, ended_at=11.0), Mock(), Mock(), ())
    avoided_ids = blame.list_avoided_nodes(demand, record, wall_offset_s=1000.0, has_waited=True)
    assert ("home" in avoided_ids) == is_avoided


@pytest.mark.parametrize(
    ("has_tools", "token_count", "final_crash_count"),
    [(True, 60, 3), (True, 0, 2), (False, 60, 2)],
)
def test_equal_late_token_counts_are_no_proof_with_tools(has_tools, token_count, final_crash_count):
    blame = Blame(Mock(get_pool=lambda model: None), Mock(get_crash_count=lambda tenant, now: 0))
    demand = Demand("tenant", "model", Prompt(b"", 10, []), 0, 0, Priority.NEW, False)
    loss = AttemptLost(LossCause.ENGINE_CRASHED, token_count=token_count)
    work = Mock(prompt=Mock(features=PromptFeatures(has_tools=has_tools)))
    loss = blame.record_loss(loss, Mock(gpu_index=None), work, demand, 0.0)
    result = Record("session", 1, None)
    retries = RetryHistory(result)
    for index in range(final_crash_count):
        assert isinstance(result, Record)
        record = replace(result, node_id=f"home-{index}")
        result = retries.decide_retry(record, loss, is_adopted=False)
    assert result is ENGINE_CRASHED


def test_adopter_does_not_isolate_flex_work_again_that_has_had_its_preemptions():
    causes = ["preempted", *["engine_crashed"] * 2, *["preempted"] * 3]
    attempts = tuple(AbandonedAttempt(1, "home", 0.0, cause, 100) for cause in causes)
    histories = [
        RetryHistory(Record("session", 1, None, abandoned_attempts=each)).get_crash_history()
        for each in (attempts[:-1], attempts)
    ]
    assert [history.count for history in histories] == [2, 1]


def test_only_a_repeated_crash_costs_a_home_its_rank():
    blame = Blame(Mock(get_pool=lambda model: None), Mock(get_crash_count=lambda tenant, now: 0))
    demand = Demand("tenant", "model", Prompt(b"", 10, []), 0, 0, Priority.NEW, False)
    node, penalties_s = Mock(reputation=Reputation()), []
    for started_at, now in ((1.0, 5.0), (2.0, 5.0), (8.0, 9.0)):
        attempt = Mock(node=node, gpu_index=None, started_at=started_at)
        blame.record_loss(AttemptLost(LossCause.ENGINE_CRASHED), attempt, Mock(), demand, now)
        penalties_s.append(node.reputation.get_penalty_s(now))
    assert list(map(bool, penalties_s)) == [False, False, True]
