"""A home's token counts raise neither a bill nor its pay."""

import asyncio

import pytest

from hearthline.protocol.events import TokenCounts
from hearthline.router.requests.attempt import Attempt
from hearthline.testbed.simulator.usage import list_written_usage
from tests.support.simulator import METRO, create_cluster, make_call, submit_request
from tests.support.sweep.money import read_paid_counts

SANITIZE_USAGE = "hearthline.router.requests.attempt.sanitize_usage"


def test_home_is_paid_for_a_closed_stream_only_as_its_client_receives_it():
    cluster = create_cluster()
    router_id = next(iter(cluster.routers.values())).host.name

    async def compare_pay_and_bills():
        await cluster.wait_until_ready()
        submission = asyncio.ensure_future(
            submit_request(cluster, router_id, 900, idempotency_key="key")
        )
        await asyncio.sleep(1)
        submission.cancel()
        await asyncio.sleep(90)
        (first,) = list_written_usage(cluster, METRO)
        prompt_count, paid_count = await read_paid_counts(cluster)
        assert first.status == "completed"
        assert 0 < paid_count <= first.completion_tokens < 200
        await submit_request(cluster, router_id, 900, idempotency_key="key")
        await asyncio.sleep(10)
        assert await read_paid_counts(cluster) == [prompt_count, 900]

    cluster.scheduler.run(compare_pay_and_bills())


@pytest.mark.parametrize("claim", [TokenCounts(0, 0), TokenCounts(7, 3)])
def test_home_is_not_paid_for_tokens_that_it_has_kept_off_the_bill(monkeypatch, claim):
    monkeypatch.setattr(SANITIZE_USAGE, lambda _: claim)
    cluster = create_cluster()
    owner, *_ = cluster.routers.values()

    async def run_request():
        await cluster.wait_until_ready()
        await submit_request(cluster, owner.host.name)
        await asyncio.sleep(6)
        return await read_paid_counts(cluster)

    paid_counts = cluster.scheduler.run(run_request())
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
