"""The claim of a new request: committed with its record, and then proposed to the key's voters."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from hearthline.claims.records import Claim, Vote
from hearthline.claims.table import ClaimSlot, ClaimTable
from hearthline.journal.requests import (
    ClaimChangedError,
    ClaimWrite,
    DuplicateKeyError,
    VersionedRecord,
)
from hearthline.router.claims.voting import KeyAddress, Voting
from hearthline.router.requests import events
from hearthline.runtime import Runtime
from hearthline.store.interface import QueueTimeoutError, StoreUnavailableError

_WITHDRAWAL_TIMEOUT_S = 1.0


class NewClaim:
    """Implements `KeyedCreation`. The election does not depend on the submitter, which may leave.

    A request that does not win is refused, unless a repeat has won for it and has reached it first.
    Only that committed outcome lets its votes go to another request.
    """

    def __init__(
        self,
        runtime: Runtime,
        table: ClaimTable,
        voting: Voting,
        key: KeyAddress,
        body_hash: bytes,
        retention_s: float,
        replaced_ids: tuple[str, ...],
    ) -> None:
        self.key_hash = key.key_hash
        self.body_hash = body_hash
        self.retention_s = retention_s
        self.result: asyncio.Future[Vote | None] = asyncio.get_running_loop().create_future()
        """The decisive vote, if any. It has no claim if the key is free again.

        It is set only if the record commits.
        """
        self._runtime = runtime
        self._table = table
        self._voting = voting
        self._key = key
        self._replaced_ids = replaced_ids
        self._first_read: asyncio.Task[ClaimSlot | None] | None = None
        self._winner: Claim | None = None
        self._written: tuple[Claim, ClaimSlot] | None = None

    def start_read(self) -> None:
        self._first_read = self._runtime.spawn_task(self._read_slot())

    def cancel_read(self) -> None:
        if self._first_read:
            self._first_read.cancel()

    async def commit_record(
        self, request_id: str, create: Callable[[ClaimWrite], Awaitable[VersionedRecord]]
    ) -> VersionedRecord:
        claim = Claim(request_id, self.body_hash, self.retention_s)
        if not (slot := await (self._first_read or self._read_slot())):
            raise QueueTimeoutError("the request was not sent, because its key cannot be read")
        while slot.accepts_claim(self._replaced_ids) or slot.claim == claim:
            with contextlib.suppress(ClaimChangedError):
                current = await create(slot.build_write(claim))
                self._written = claim, slot
                return current
            slot = await self._table.read_slot(self.key_hash)
        raise DuplicateKeyError

    def start_election(self, handle_event: Callable[[events.RequestEvent], None]) -> None:
        assert self._written, "start_election before commit_record"
        claim, slot = self._written

        def report_result(vote: Vote | None, has_rival: bool) -> None:
            self._winner = vote.claim if vote else None
            handle_event(events.KeyDecided(has_won=self._winner == claim))
            if vote or not has_rival:
                self._set_result(vote)
            else:  # The withdrawal may decide.
                asyncio.get_running_loop().call_later(_WITHDRAWAL_TIMEOUT_S, self._set_result, None)

        async def run_election() -> None:
            voting = self._voting
            report_result(*await voting.elect_new_claim(self._key, claim, slot, self._replaced_ids))

        if vote := self._voting.decide_locally(self._key, claim, slot):
            report_result(vote, has_rival=False)
        else:
            self._runtime.spawn_task(run_election())

    def withdraw(self) -> None:
        async def withdraw_claim(claim: Claim) -> None:
            successor = None if self._winner == claim else self._winner
            request_ids = (claim.request_id,)
            self._set_result(await self._voting.withdraw_claims(self._key, successor, request_ids))

        if self._written:
            self._runtime.spawn_task(withdraw_claim(self._written[0]))

    def _set_result(self, vote: Vote | None) -> None:
        if not self.result.done():
            self.result.set_result(vote)

    async def _read_slot(self) -> ClaimSlot | None:
        try:
            return await self._table.read_slot(self.key_hash)
        except StoreUnavailableError:
            return None
