"""A line whose API key another router refuses."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.journal.records import Outcome
from hearthline.protocol.errors import RequestError
from hearthline.registry.key_proofs import KeyProof
from hearthline.router import failures
from hearthline.router.batches import runner
from hearthline.router.batches.runner import InvalidKeyError, LineRunner, LineSource
from hearthline.runtime import Runtime
from tests.support.batches import CHAT_PATH

SOURCE = LineSource("tenant", KeyProof(64 * "a", b"signature"), "batch", CHAT_PATH)


def run_line(monkeypatch, source, local_results):
    """Run a line whose first request gets 401. `local_results` are the feeder's key checks."""
    router = Mock(runtime=Runtime(), **{"get_routing.return_value": None})
    router.config.metro, router.fleet.count_slots.return_value = "metro", 1
    router.tenants.authenticate_hash.side_effect = local_results
    results = RequestError(failures.INVALID_API_KEY), Mock(Outcome, failure=None)
    dispatcher = Mock(run_request=AsyncMock(side_effect=results))
    monkeypatch.setattr(runner, "Dispatcher", lambda *_: dispatcher)
    monkeypatch.setattr(runner, "replace", lambda submission, **_: submission)
    codec = Mock(
        parse_body=AsyncMock(return_value=Mock(**{"route.metro": None})),
        encode_completion=AsyncMock(),
    )
    return asyncio.run(LineRunner(router, codec, None).run_line(source, b"{}", tuple))


def test_line_is_repeated_while_the_feeder_accepts_its_key(monkeypatch):
    assert run_line(monkeypatch, SOURCE, None).status_code == 200


def test_line_without_a_proof_fails_alone(monkeypatch):
    source = SOURCE._replace(key=KeyProof(SOURCE.key.key_hash))
    assert run_line(monkeypatch, source, None).status_code == 401


@pytest.mark.parametrize("failure", [failures.INVALID_API_KEY, failures.EXPIRED_API_KEY])
def test_batch_stops_once_the_feeder_refuses_its_key(monkeypatch, failure):
    with pytest.raises(InvalidKeyError, match=r"ID a{12},"):
        run_line(monkeypatch, SOURCE, ["tenant", *2 * [RequestError(failure)]])
