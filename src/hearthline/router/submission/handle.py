"""The `RequestHandle` of a request that this router has accepted, or has found for a repeat."""

import asyncio

from hearthline.journal.records import Outcome, Receipt, RequestInfo
from hearthline.journal.requests import OwnershipLostError
from hearthline.registry.key_proofs import NO_KEY, KeyProof
from hearthline.router.lookup.reader import RequestReader
from hearthline.router.requests.driver import OwnedRequest
from hearthline.router.requests.interfaces import Cursor, Sink
from hearthline.router.requests.readers import Stream


class LocalHandle:
    """Reads from memory for as long as this router owns the request, and by ID afterwards."""

    __slots__ = ("_key", "_reader", "_request", "info", "is_repeat", "state")

    def __init__(
        self,
        reader: RequestReader,
        info: RequestInfo,
        state: RequestInfo | Outcome,
        request: OwnedRequest | None,
        key: KeyProof = NO_KEY,
    ) -> None:
        """`request` is None for a repeat, which needs `key` if another metro has the request."""
        self.info = info
        self.state = state
        self._reader = reader
        self._request = request
        self._key = key
        self.is_repeat = request is None

    def abandon(self) -> None:
        if self._request:
            self._request.abandon()

    async def stream_events(self, cursor: Cursor, sink: Sink) -> Outcome:
        if self._request:
            try:
                return await self._request.wait_for_outcome(Stream(cursor, sink))
            except OwnershipLostError:
                self._request = None
        return await self._reader.follow(
            self.info.tenant, self.info.request_id, cursor, sink, self._key
        )

    async def wait_for_outcome(self) -> Outcome:
        if self._request:
            try:
                return await self._request.wait_for_outcome(None)
            except OwnershipLostError:
                self._request = None
            except asyncio.CancelledError:
                self._reader.report_delivery(self.info, Receipt(), self._key)
                self.abandon()
                raise
        return await self._reader.fetch_for_submitter(self.info, self._key)
