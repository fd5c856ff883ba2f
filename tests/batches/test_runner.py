"""A line whose API key another router refuses."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.journal.records import Mode, Outcome, Prompt
from hearthline.protocol.errors import RequestError
from hearthline.registry.key_proofs import KeyProof
from hearthline.router import failures
from hearthline.router.batches import runner
from hearthline.router.batches.runner import InvalidKeyError, LineRunner, LineSource
from hearthline.router.batches.window import Lane, LaneKey, Slot
from hearthline.router.requests.interfaces import Submission
from hearthline.runtime import Runtime
from tests.support.batches import CHAT_PATH

SOURCE = LineSource("tenant", KeyProof(64 * "a", b"signature"), "batch", CHAT_PATH)


def run_line(monkeypatch, source, local_results):
    """Run a line whose first request gets 401. `local_results` are the feeder's key checks."""
    router = Mock(runtime=Runtime(), **{"get_routing.return_value": None})
    router.config.metro, router.fleet.count_slots.return_value = "metro", 1
    router.fleet.get_pool.return_value = None
    router.tenants.authenticate_hash.side_effect = local_results
    results = RequestError(failures.INVALID_API_KEY), Mock(Outcome, failure=None)
    dispatcher = Mock(run_request=AsyncMock(side_effect=results), count_slots=lambda model: 1)
    monkeypatch.setattr(runner, "Dispatcher", lambda *_: dispatcher)
    monkeypatch.setattr(runner, "replace", lambda submission, **_: submission)
    codec = Mock(
        parse_body=AsyncMock(
            return_value=Submission("tenant", "model", Prompt(b"", 0, []), Mode.BLOCKING, 0.0)
        ),
        encode_completion=AsyncMock(),
    )
    line_runner, result = LineRunner(router, codec, None), LaneKey("model")
    while isinstance(result, LaneKey):
        slot = Slot(Lane(result, line_runner.get_window(source, "model")), "metro")
        result = asyncio.run(line_runner.run_line(source, b"{}", slot, bool))
    return result


def test_line_is_repeated_while_the_feeder_accepts_its_key(monkeypatch):
    assert run_line(monkeypatch, SOURCE, None).status_code == 200


def test_line_without_a_proof_fails_alone(monkeypatch):
    source = SOURCE._replace(key=KeyProof(SOURCE.key.key_hash))
    assert run_line(monkeypatch, source, None).status_code == 401


@pytest.mark.parametrize("failure", [failures.INVALID_API_KEY, failures.EXPIRED_API_KEY])
def test_batch_stops_once_the_feeder_refuses_its_key(monkeypatch, failure):
    with pytest.raises(InvalidKeyError, match=r"ID a{12},"):
        run_line(monkeypatch, SOURCE, ["tenant", *2 * [RequestError(failure)]])


def test_line_tries_every_metro_before_it_fails_for_a_missing_capability(monkeypatch):
    metros = [f"metro-{index}" for index in range(7)]
    router = Mock(
        runtime=Runtime(), **{"get_routing.return_value.rank_metros.return_value": metros}
    )
    router.ingress.metros.count_slots.return_value = 1
    router.fleet.get_pool.return_value = None

    async def run_request(submission, handle_acceptance):
        if submission.route.metro != metros[-1]:
            raise RequestError(failures.describe_missing_capabilities("model", ["vision"], "input"))
        return Mock(Outcome, failure=None)

    async def run_until_result():
        result = LaneKey("model")
        while isinstance(result, LaneKey):
            slot = await window.acquire_slot(Lane(result, window))
            result = await line_runner.run_line(SOURCE, b"{}", slot, bool)
            slot.release()
        return result

    monkeypatch.setattr(runner, "Dispatcher", lambda *_: Mock(run_request=run_request))
    monkeypatch.setattr(runner, "_METRO_POLL_S", 0)
    submission = Submission("tenant", "model", Prompt(b"", 0, []), Mode.BLOCKING, 0.0)
    codec = Mock(parse_body=AsyncMock(return_value=submission), encode_completion=AsyncMock())
    window = (line_runner := LineRunner(router, codec, None)).get_window(SOURCE, "model")
    assert asyncio.run(run_until_result()).status_code == 200
