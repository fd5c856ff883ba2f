"""The furthest `Receipt` of an unfinished request. The journal keeps a copy for its next owner."""

import asyncio

from hearthline.journal.records import Mode, Receipt, RequestInfo
from hearthline.router.requests.dependencies import Dependencies
from hearthline.store.interface import Result


class EarlyReceipt:
    __slots__ = ("_dependencies", "_info", "_is_writing", "_stored", "receipt")

    def __init__(
        self, dependencies: Dependencies, info: RequestInfo, stored: Receipt | None
    ) -> None:
        self.receipt = self._stored = stored
        self._dependencies = dependencies
        self._info = info
        self._is_writing = False

    @property
    def is_stored(self) -> bool:
        return self.receipt is self._stored

    def add_receipt(self, receipt: Receipt) -> None:
        if not self.receipt or receipt.position > self.receipt.position:
            self.receipt = receipt
            self.store_receipt()

    def forward_receipt(self) -> None:
        """Call this on the loss of ownership. The next owner's claim may precede the write."""
        is_stored_order = self._info.mode is Mode.BACKGROUND and self.is_stored
        if self.receipt and (self.receipt.token_count or not is_stored_order):
            self._dependencies.send_receipt(self._info, self.receipt)

    def store_receipt(self) -> None:
        """The owner repeats this until `is_stored`."""
        receipt, membership = self.receipt, self._dependencies.membership
        session_id = membership.session_id
        if self._is_writing or not (receipt and session_id and membership.is_journal_available):
            return

        def handle_result(write: asyncio.Future[Result]) -> None:
            self._is_writing = False
            if not (write.cancelled() or write.exception()) and write.result().is_applied:
                self._stored = receipt

        self._is_writing = True
        write = self._dependencies.journal.store_receipt(self._info, receipt, session_id)
        write.add_done_callback(handle_result)
