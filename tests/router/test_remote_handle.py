"""The handle of a request that another metro has accepted."""

import asyncio
from unittest import mock

from hearthline.protocol.errors import RequestError
from hearthline.registry.key_proofs import NO_KEY
from hearthline.router import failures
from hearthline.router.forwarding.remote import RemoteHandle


async def test_abandon_of_a_request_that_was_never_committed_raises_nothing():
    runtime, reader = mock.Mock(), mock.AsyncMock()
    reader.query_accepting_router.side_effect = RequestError(failures.NOT_FOUND)
    RemoteHandle(runtime, reader, mock.Mock(), mock.Mock(), False, NO_KEY).abandon()
    await asyncio.create_task(*runtime.spawn_task.call_args.args)
    reader.query_accepting_router.assert_awaited_once()
