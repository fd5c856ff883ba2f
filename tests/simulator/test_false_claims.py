"""A home's token counts raise neither a bill nor its pay."""

import asyncio

import pytest

from hearthline.protocol.events import TokenCounts
from hearthline.router.ledger.recorder import Recorder
from hearthline.router.requests.attempt import Attempt
from hearthline.testbed.simulator.usage import list_written_usage
from tests.support.simulator import METRO, create_cluster, make_call, submit_request

SANITIZE_USAGE = "hearthline.router.requests.attempt.sanitize_usage"


@pytest.mark.parametrize("claim", [TokenCounts(0, 0), TokenCounts(7, 3)])
def test_home_is_not_paid_for_tokens_that_it_has_kept_off_the_bill(monkeypatch, claim):
    monkeypatch.setattr(SANITIZE_USAGE, lambda _: claim)
    cluster = create_cluster()
    owner, *_ = cluster.routers.values()

    async def read_paid_counts():
        await cluster.wait_until_ready()
        recorder = Recorder(METRO, owner.router.fleet, cluster.runtime)
        owner.router.fleet.observer = recorder
        for node in owner.router.fleet.nodes.values():
            node.observer = recorder
        await submit_request(cluster, owner.host.name)
        await asyncio.sleep(6)
        (delta,) = recorder.take_deltas().values()
        (row,) = delta.gpus.values()
        return [count for name, count in row.counts.items() if "_tokens:" in name]

    paid_counts = cluster.scheduler.run(read_paid_counts())
    (usage,) = list_written_usage(cluster, METRO)
    expected = [claim.prompt_tokens, claim.completion_tokens]
    assert paid_counts == [usage.prompt_tokens, usage.completion_tokens] == expected


def test_completion_is_recounted_although_its_replay_never_ended(monkeypatch):
    """Only a message with a token count ends a replay."""
    append_events, replay_states = Attempt._append_events, []

    def append_without_count(attempt, sequence, events, _):
        append_events(attempt, sequence, events, 0)
        replay_states.append(attempt.may_have_been_streamed)

    monkeypatch.setattr(Attempt, "_append_events", append_without_count)
    monkeypatch.setattr(SANITIZE_USAGE, lambda _: TokenCounts(1500, 300))
    cluster = create_cluster()
    owner, other, _ = cluster.routers.values()

    async def complete_after_adoption():
        await cluster.wait_until_ready()
        submission = asyncio.ensure_future(submit_request(cluster, owner.host.name, 300))
        await asyncio.sleep(2)
        owner.kill()
        call = await make_call(cluster, await submission, "fetch", other.host.name, 60)
        assert call.result == "completed"
        await asyncio.sleep(40)

    cluster.scheduler.run(complete_after_adoption())
    assert replay_states[-1]
    assert 0 < sum(each.prompt_tokens for each in list_written_usage(cluster, METRO)) < 1000
