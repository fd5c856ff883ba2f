"""The release of a held turn outlasts a short outage of its metro."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.protocol.errors import RequestError
from hearthline.registry.key_proofs import NO_KEY
from hearthline.router import failures
from hearthline.router.lookup.reader import RequestReader
from hearthline.runtime import Runtime
from tests.support.virtual_loop import VirtualLoop


@pytest.mark.parametrize(
    ("failure", "outage_s", "expected_s"),
    [
        (failures.METRO_UNAVAILABLE, 6, 6),
        (failures.METRO_UNAVAILABLE, 60, 15),
        (failures.NOT_FOUND, 6, 0),
    ],
)
def test_release_is_repeated_after_a_503_until_its_timeout(failure, outage_s, expected_s):
    async def measure_release_s():
        get_time = asyncio.get_running_loop().time

        def resolve_query(*_, **__):
            if get_time() < outage_s:
                raise RequestError(failure)
            return Mock(outcome=None)

        resolver = Mock(resolve_query=AsyncMock(side_effect=resolve_query))
        reader = RequestReader("east", Mock(runtime=Runtime(get_time, get_time)), Mock(), resolver)
        is_released = outage_s < 15 and failure.status == 503
        with contextlib.nullcontext() if is_released else pytest.raises(RequestError):
            await reader.release_request(Mock(idempotency_hash=b""), NO_KEY)
        return get_time()

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        assert runner.run(measure_release_s()) == pytest.approx(expected_s, abs=0.5)
