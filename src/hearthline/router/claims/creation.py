"""The claim of a new request: committed with its record, and then proposed to the key's voters."""

import asyncio
import contextlib
import functools
from collections.abc import Awaitable, Callable

from hearthline.claims.records import Claim, Vote
from hearthline.claims.table import ClaimSlot, ClaimTable
from hearthline.journal.requests import (
    ClaimChangedError,
    ClaimWrite,
    DuplicateKeyError,
    VersionedRecord,
)
from hearthline.protocol.errors import RequestError
from hearthline.router.claims.checks import CHECK_TIMEOUT_S, KeyChecks
from hearthline.router.claims.voting import KeyAddress, Voting
from hearthline.router.requests import events
from hearthline.runtime import Runtime
from hearthline.store.interface import QueueTimeoutError, StoreUnavailableError

_WITHDRAWAL_TIMEOUT_S = 1.0


class NewClaim:
    """Commits and elects a new request's claim, as its `KeyedCreation`.

    The election does not depend on the submitter, which may leave.

    A request that does not win is refused, unless a repeat has won for it and has reached it first.
    Only that committed outcome lets its votes go to another request.
    """

    def __init__(
        self,
        runtime: Runtime,
        table: ClaimTable,
        voting: Voting,
        checks: KeyChecks,
        key: KeyAddress,
        body_hash: bytes,
        retention_s: float,
        replaced_ids: tuple[str, ...],
        due_at: float,
        *,
        is_retry: bool,
    ) -> None:
        """`due_at` is when the submitter needs the result."""
        self.key_hash = key.key_hash
        self.body_hash = body_hash
        self.retention_s = retention_s
        self.result: asyncio.Future[Vote | None] = asyncio.get_running_loop().create_future()
        """The decisive vote, if any. It has no claim if the key is free again.

        It is set only if the record commits.
        """
        self.earlier_vote: Vote | None = None
        """For another request, if the voters have named one before this one's commit."""
        self._runtime = runtime
        self._table = table
        self._voting = voting
        self._checks = checks
        self._key = key
        self._replaced_ids = replaced_ids
        self._due_at = due_at
        self._is_retry = is_retry
        self._vote_lookup: asyncio.Task[None] | None = None
        self._assumed_slot: ClaimSlot | None = None
        """Set if the key is probably new. Its epoch precedes the read that missed any claim."""
        self._winner: Claim | None = None
        self._claim: Claim | None = None
        """Set once the record is committed."""
        self._slot: ClaimSlot | None = None
        """Where the claim is written. None after the commit if an archived one holds, or may."""

    def estimate_election_s(self) -> float:
        return self._voting.estimate_delay_s(self._key)

    def start_check(self, handle_result: Callable[[bool], None]) -> None:
        def record_result(is_probably_new: bool, slot: ClaimSlot | None) -> None:
            self._assumed_slot = slot
            handle_result(is_probably_new)

        if not self._is_retry:
            self._checks.start_check(self.key_hash, record_result)
        elif not self._replaced_ids and self._voting.has_other_voters(self._key):
            self._vote_lookup = self._runtime.spawn_task(self._find_earlier_vote())

    def flush_check(self) -> None:
        self._checks.flush_check(self.key_hash)

    async def _find_earlier_vote(self) -> None:
        """The first call may run in another metro, and its retry would then prefill beside it."""
        with contextlib.suppress(RequestError, TimeoutError):
            async with asyncio.timeout(CHECK_TIMEOUT_S):
                vote = await self._voting.resolve_key(self._key, None, ())
                self.earlier_vote = vote if vote.claim else None

    async def commit_record(
        self, request_id: str, create: Callable[[ClaimWrite], Awaitable[VersionedRecord]]
    ) -> VersionedRecord:
        claim, table = Claim(request_id, self.body_hash, self.retention_s), self._table
        read_slot = functools.partial(table.read_slot, self.key_hash)
        if not self._slot:  # Otherwise an earlier try may have committed.
            try:
                self._slot = self._assumed_slot or await read_slot()
            except StoreUnavailableError:
                raise QueueTimeoutError("the request was not sent: its key is unread") from None
            if self._vote_lookup:
                await self._vote_lookup
            if self.earlier_vote:
                raise DuplicateKeyError
        while True:
            if not (self._slot.accepts_claim(self._replaced_ids) or self._slot.claim == claim):
                raise DuplicateKeyError
            with contextlib.suppress(ClaimChangedError):
                current = await create(write := self._slot.build_write(claim))
                break
            self._slot = await read_slot()
        self._claim, slot, result = claim, self._slot, current.claim_result
        if slot.unchecked_digest and not (result and slot.is_write_decisive(write, result)):
            self._slot = None
            with contextlib.suppress(StoreUnavailableError):
                vote = await table.cast_vote(self.key_hash, claim, (), slot.state.homes.version)
                self._slot = slot if vote.claim == claim else None
        return current

    def start_election(self, handle_event: Callable[[events.RequestEvent], None]) -> None:
        claim, slot = self._claim, self._slot
        assert claim, "start_election before commit_record"

        def report_result(vote: Vote | None, has_conflict: bool) -> None:
            self._winner = vote.claim if vote else None
            handle_event(events.KeyDecided(has_won=self._winner == claim))
            if vote or not has_conflict:
                self._set_result(vote)
            else:  # The withdrawal may decide.
                asyncio.get_running_loop().call_later(_WITHDRAWAL_TIMEOUT_S, self._set_result, None)

        async def run_election(slot: ClaimSlot) -> None:
            arguments = self._key, claim, slot, self._replaced_ids, self._due_at
            report_result(*await self._voting.elect_new_claim(*arguments))

        if not slot:
            report_result(None, has_conflict=False)
        elif vote := self._voting.decide_locally(self._key, claim, slot):
            report_result(vote, has_conflict=False)
        else:
            self._runtime.spawn_task(run_election(slot))

    def withdraw(self) -> None:
        async def withdraw_claim(claim: Claim) -> None:
            successor = None if self._winner == claim else self._winner
            request_ids = (claim.request_id,)
            self._set_result(await self._voting.withdraw_claims(self._key, successor, request_ids))

        if self._claim:
            self._runtime.spawn_task(withdraw_claim(self._claim))

    def _set_result(self, vote: Vote | None) -> None:
        if not self.result.done():
            self.result.set_result(vote)
