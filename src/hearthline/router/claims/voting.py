"""Collects the votes of other metros on an idempotency key, and gives this metro's."""

import asyncio
import contextlib
import functools
import math
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import TypeVar

import msgspec

from hearthline.claims.election import Election
from hearthline.claims.records import Claim, Vote
from hearthline.claims.table import ClaimSlot, ClaimTable, UnreadableClaimError
from hearthline.journal.outcomes import LOST
from hearthline.journal.records import KeyStatus, Outcome
from hearthline.protocol.errors import RequestError
from hearthline.protocol.request_ids import parse_metro
from hearthline.registry.routing import Route
from hearthline.router import failures
from hearthline.router.claims.collector import (
    ELECTION_TIMEOUT_S,
    HEDGE_DELAY_S,
    HedgeDelay,
    VoteCollector,
)
from hearthline.router.claims.voter_routers import VoterRouters
from hearthline.router.metros.metros import RemoteMetros
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.rpc.methods import IncomingCall, Method, PeerUnavailableError, StreamMethod
from hearthline.router.rpc.peers import Peers
from hearthline.storage_errors import StorageError
from hearthline.store.interface import StoreUnavailableError

_MAX_ROUTER_COUNT = 3
"""Limit on the routers of one metro that are asked for one vote."""
_FAILURE_MEMORY_S = 0.5
"""How long after a metro gave no vote no request is started that needs its vote."""
_HEDGE_MARGIN = 2
"""The third voter is asked at least this many of its expected delays before the answer is due."""
_LINK_CHECK_INTERVAL_S = 1.0
_TIE_RETRY_DELAY_S = 0.05
_TIE_TIMEOUT_S = 0.5
_UNDECIDABLE_KEY = msgspec.structs.replace(
    LOST,
    message="Failures have lost which request holds this Idempotency-Key. Fetch the request by "
    "its ID, or use a new key.",
)


@dataclass(frozen=True, slots=True)
class KeyAddress:
    """What decides the voters of a key."""

    key_hash: bytes
    tenant: str
    route: Route


class _Proposal(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The arguments of `ClaimTable.cast_vote`."""

    key_hash: bytes
    claim: Claim | None
    replaced_ids: tuple[str, ...]
    homes_version: int


class _RequestStatus(msgspec.Struct, frozen=True, array_like=True, gc=False):
    has_ended: bool
    key_status: KeyStatus | None = None
    """None if the request is unfinished or gone."""


_VOTE = StreamMethod[_Proposal, None, Vote](
    "vote", _Proposal, None, Vote, is_urgent=True, is_fleet_wide=True
)
_GET_KEY_STATUS = Method[str, _RequestStatus](
    "get_key_status", str, _RequestStatus, is_urgent=True, is_fleet_wide=True
)
_T = TypeVar("_T")
_R = TypeVar("_R")


class Voting:
    """Runs this router's elections. A `RequestError` is a 503, or `_UNDECIDABLE_KEY`."""

    def __init__(
        self,
        metro: str,
        dependencies: Dependencies,
        table: ClaimTable,
        peers: Peers,
        metros: RemoteMetros,
    ) -> None:
        self._metro = metro
        self._runtime = dependencies.runtime
        self._membership = dependencies.membership
        self._readiness = dependencies.readiness
        self._journal = dependencies.journal
        self._metrics = dependencies.metrics
        self._table = table
        self._peers = peers
        self._loop_lag = dependencies.fleet.loop_lag
        self._routers = VoterRouters(self._runtime, peers, metros)
        self._hedge = HedgeDelay()
        self._failed_at: dict[str, float] = {}
        peers.register_stream_handler(_VOTE, self._answer_proposal)
        peers.register_handler(_GET_KEY_STATUS, self._read_status)

    def can_decide(self, key: KeyAddress) -> bool:
        """Return False if a voter that the key needs has just failed."""
        failed_after = self._runtime.get_time() - _FAILURE_MEMORY_S
        if not self._table.state or max(self._failed_at.values(), default=-math.inf) < failed_after:
            return True
        election, _ = self._plan_election(key, None)
        metros = (
            m for m in election.all_metros if self._failed_at.get(m, -math.inf) < failed_after
        )
        if not (can_decide := election.can_decide(list(metros))):
            self._metrics.key_elections.counts["undecided"] += 1
        return can_decide

    def estimate_delay_s(self, key: KeyAddress) -> float:
        """Return the expected time from a new claim's commit to its election's result.

        It is 0 if a needed voter has failed, because only a proposal shows whether that is back.
        """
        if not self._table.state:
            return 0.0
        election, _ = self._plan_election(key, None)
        delay_s = election.estimate_delay_s(self._estimate_delays_s(election))
        return delay_s if delay_s < math.inf else 0.0

    def has_other_voters(self, key: KeyAddress) -> bool:
        if not self._table.state:
            return False
        election, _ = self._plan_election(key, None)
        return any(metro != self._metro for metro in election.first_metros)

    def decide_locally(self, key: KeyAddress, claim: Claim, slot: ClaimSlot) -> Vote | None:
        """Return the vote for `claim`, if this metro is the only one that has to store it."""
        election, _ = self._plan_election(key, slot)
        votes = {self._metro: slot.build_vote(claim)}
        if len(election.first_metros) == 1 and (result := election.find_result(votes)):
            self._metrics.key_elections.counts["won"] += 1
            return result
        return None

    async def elect_new_claim(
        self,
        key: KeyAddress,
        claim: Claim,
        slot: ClaimSlot,
        replaced_ids: tuple[str, ...],
        due_at: float,
    ) -> tuple[Vote | None, bool]:
        """Propose `claim`, which this metro has written to `slot`. Its answer is due at `due_at`.

        Return the decisive vote, if any, and whether a metro stores another claim.
        """
        election, version = self._plan_election(key, slot)
        votes = {self._metro: slot.build_vote(claim)}
        proposal = _Proposal(key.key_hash, claim, replaced_ids, version)
        delays_s = self._estimate_delays_s(election)
        needed_metros = election.select_needed_metros(self._metro, delays_s)
        started_at = self._runtime.get_time()
        slack_s = due_at - started_at - _HEDGE_MARGIN * max(delays_s.values())
        hedge_s = min(max(0.0, slack_s), self._hedge.delay_s)
        result = await self._collect_votes(election, proposal, votes, needed_metros, hedge_s)
        self._hedge.record_election(self._runtime.get_time() - started_at)
        timeout_at = self._runtime.get_time() + _TIE_TIMEOUT_S
        # In a tie, the younger request is refused at once, and its votes then go to the older.
        while not result and _is_oldest(claim, votes) and self._runtime.get_time() < timeout_at:
            await asyncio.sleep(_TIE_RETRY_DELAY_S)
            votes = {self._metro: slot.build_vote(claim)}
            result = await self._collect_votes(election, proposal, votes)
        has_conflict = any(vote.claim != claim for vote in votes.values())
        label = "lost" if has_conflict else "undecided"
        self._metrics.key_elections.counts[
            "won" if result and result.claim == claim else label
        ] += 1
        return result, has_conflict

    async def repeat_election(self, key: KeyAddress, request_id: str) -> Claim | None:
        """Propose the claim of `request_id` if this metro still has it, and return any winner.

        It makes no repair, which could name an expired request while a voter of the next is down.
        """
        slot = await self._table.read_slot(key.key_hash)
        claim = slot.claim if slot.claim and slot.claim.request_id == request_id else None
        election, version = self._plan_election(key, slot)
        votes = {self._metro: slot.build_vote(slot.claim)}
        proposal = _Proposal(key.key_hash, claim, (), version)
        result = await self._collect_votes(election, proposal, votes)
        return result.claim if result else None

    async def resolve_key(
        self,
        key: KeyAddress,
        claim: Claim | None,
        replaced_ids: tuple[str, ...],
        *,
        is_withdrawal: bool = False,
    ) -> Vote:
        """Give the free votes and those of `replaced_ids` to `claim`, and return the decisive one.

        It has no claim if the key is free. A withdrawal also goes to this metro if it is no voter.
        """
        election, version = self._plan_election(key, None)
        is_voter, votes = self._metro in election.first_metros, dict[str, Vote]()
        if is_withdrawal and not is_voter:
            election = election._replace(first_metros=[*election.first_metros, self._metro])
        proposal = _Proposal(key.key_hash, claim, replaced_ids, version)
        if result := await self._collect_votes(election, proposal, votes):
            return result
        if claims := {vote.claim: None for vote in votes.values() if vote.claim}:
            if result := await self._repair_votes(election, proposal, votes, claims):
                return result
            if not is_withdrawal or len(claims) > 1:
                self._metrics.key_elections.counts["undecided"] += 1
        is_own_failure = is_voter and self._metro not in votes
        raise RequestError(
            failures.JOURNAL_UNAVAILABLE if is_own_failure else failures.KEY_UNAVAILABLE
        )

    async def withdraw_claims(
        self, key: KeyAddress, successor: Claim | None, replaced_ids: tuple[str, ...]
    ) -> Vote | None:
        """Give the votes of refused or expired requests to `successor`, or free them."""
        with contextlib.suppress(RequestError):
            return await self.resolve_key(key, successor, replaced_ids, is_withdrawal=True)
        return None

    async def was_refused(self, claim: Claim) -> bool:
        """Return whether the request of `claim` was refused.

        A call by ID cannot tell that once the outcome of a `store: false` request is erased.
        """
        return (await self._fetch_status(claim)).key_status is KeyStatus.REFUSED

    async def keep_links_open(self) -> None:
        """Keep a link to each voter, to save a claim the handshake and notice a router's return."""
        while True:
            await asyncio.sleep(_LINK_CHECK_INTERVAL_S)
            if not (self._table.state and self._readiness.is_ready):
                continue
            for metro in self._table.state.homes.metros:
                self._routers.keep_links_open(metro)

    def _estimate_delays_s(self, election: Election) -> dict[str, float]:
        """Return the expected delay of each first metro's vote.

        This metro's vote is part of the request's own commit.
        """
        estimate_delay_s = self._routers.estimate_delay_s
        return {m: 0.0 if m == self._metro else estimate_delay_s(m) for m in election.first_metros}

    def _plan_election(self, key: KeyAddress, slot: ClaimSlot | None) -> tuple[Election, int]:
        if not (state := slot.state if slot else self._table.state):
            raise RequestError(failures.JOURNAL_UNAVAILABLE)
        election = state.homes.plan_election(self._metro, key.key_hash, key.tenant, key.route)
        return election, state.homes.version

    async def _repair_votes(
        self,
        election: Election,
        proposal: _Proposal,
        votes: dict[str, Vote],
        claims: Collection[Claim],
    ) -> Vote | None:
        """Replace void votes, and return the decisive vote, if any.

        A router that died between a request's commit and its withdrawal can leave any votes.
        """
        found = zip(claims, await asyncio.gather(*map(self._fetch_status, claims)), strict=True)
        statuses = {claim: status.key_status for claim, status in found if status.has_ended}
        repair = election.plan_repair(votes, statuses)
        replaced_ids = tuple(dict.fromkeys((*proposal.replaced_ids, *repair.replaced_ids)))
        successor = _Proposal(proposal.key_hash, repair.claim, replaced_ids, proposal.homes_version)
        latest_votes = votes if successor == proposal else {}
        if successor != proposal and (
            result := await self._collect_votes(election, successor, latest_votes)
        ):
            return result
        if repair.has_won:
            return Vote(repair.claim, is_reliable=True)
        if election.is_undecidable(latest_votes, statuses):
            raise RequestError(_UNDECIDABLE_KEY)
        return None

    async def _fetch_status(self, claim: Claim) -> _RequestStatus:
        """Ask the metro of `claim` whether its request has ended.

        A request counts as unfinished while its metro does not answer.
        """
        metro, state = parse_metro(claim.request_id), self._table.state
        if state and state.homes.sets and metro not in (self._metro, *state.homes.metros):
            return _RequestStatus(has_ended=True)
        with contextlib.suppress(TimeoutError, UnreadableClaimError):
            async with asyncio.timeout(ELECTION_TIMEOUT_S):
                call = _GET_KEY_STATUS, self._read_status, claim.request_id
                if metro and (status := await self._call_metro(metro, *call)):
                    return status
        return _RequestStatus(has_ended=False)

    async def _read_status(self, request_id: str) -> _RequestStatus:
        if parse_metro(request_id) != self._metro:
            raise RequestError(failures.NOT_FOUND)
        try:
            found = await self._journal.read_request(request_id, "")
        except StoreUnavailableError:
            raise RequestError(failures.JOURNAL_UNAVAILABLE) from None
        except StorageError:
            raise RequestError(failures.ARCHIVE_UNAVAILABLE) from None
        if isinstance(found, Outcome):
            return _RequestStatus(has_ended=True, key_status=found.key_status)
        return _RequestStatus(has_ended=found is None)

    def _collect_votes(
        self,
        election: Election,
        proposal: _Proposal,
        votes: dict[str, Vote],
        needed_metros: Sequence[str] = (),
        hedge_s: float = HEDGE_DELAY_S,
    ) -> Awaitable[Vote | None]:
        ask_metro = functools.partial(self._ask_metro, proposal=proposal)
        collector = VoteCollector(self._runtime, election, proposal.claim, votes, ask_metro)
        return collector.collect_votes(needed_metros, hedge_s)

    async def _ask_metro(self, metro: str, proposal: _Proposal) -> Vote | None:
        try:
            vote = await self._call_metro(metro, _VOTE, self._cast_vote, proposal)
        except UnreadableClaimError:
            return None
        if vote:
            self._failed_at.pop(metro, None)
        else:
            self._metrics.missing_votes.counts[metro] += 1
            if metro != self._metro:
                self._failed_at[metro] = self._runtime.get_time()
        return vote

    async def _call_metro(
        self,
        metro: str,
        method: Method[_T, _R],
        handler: Callable[[_T], Awaitable[_R]],
        request: _T,
    ) -> _R | None:
        """Call `method` in `metro`, or return None.

        `handler` answers for this router's own metro. Raises `UnreadableClaimError` if the failure
        concerns only this key, and so says nothing about the metro's other votes.
        """
        if metro == self._metro:
            with contextlib.suppress(RequestError):
                return await handler(request)
            return None
        is_unreadable = False
        for address in self._routers.rank_addresses(metro)[:_MAX_ROUTER_COUNT]:
            if not (self._peers.is_silent(address) or self._peers.has_dial_timed_out(address)):
                called_at, response = self._runtime.get_time(), None
                try:
                    with contextlib.suppress(PeerUnavailableError):
                        response = await self._peers.call(address, method, request, metro=metro)
                except RequestError as error:
                    if error.failure.code == failures.ARCHIVE_UNAVAILABLE.code:
                        is_unreadable = True
                        continue
                self._record_response(address, called_at, response)
                if response:
                    return response
        if is_unreadable:
            raise UnreadableClaimError(f"{metro} cannot read the claim or its request")
        return None

    def _record_response(self, address: str, called_at: float, response: object) -> None:
        """A stall of this router says nothing about the voter."""
        now = self._runtime.get_time()
        if not response or (isinstance(response, Vote) and not response.is_reliable):
            self._routers.record_failure(address)
        elif isinstance(response, Vote) and not self._loop_lag.has_stalled_since(called_at, now):
            self._routers.record_delay(address, now - called_at)

    def _answer_proposal(self, proposal: _Proposal, call: IncomingCall[None]) -> Awaitable[Vote]:
        return self._cast_vote(proposal, call.caller_metro)

    async def _check_replacement(self, proposal: _Proposal, caller_metro: str) -> _Proposal:
        """Keep `replaced_ids` only if the stored claim's own metro agrees that it may be replaced.

        Otherwise a stolen router could free the key of any request, which would then run again.
        """
        if all(parse_metro(each) == caller_metro for each in proposal.replaced_ids):
            return proposal
        slot = await self._table.read_slot(proposal.key_hash)
        replaced_ids = [each for each in proposal.replaced_ids if parse_metro(each) == caller_metro]
        if (claim := slot.claim) and claim.request_id in {*proposal.replaced_ids} - {*replaced_ids}:
            is_void = slot.build_vote(claim).is_past_retention
            if not is_void:
                status = await self._fetch_status(claim)
                is_void = status.has_ended and status.key_status is not KeyStatus.WON
            replaced_ids += [claim.request_id] * is_void
        return msgspec.structs.replace(proposal, replaced_ids=tuple(replaced_ids))

    async def _cast_vote(self, proposal: _Proposal, caller_metro: str | None = None) -> Vote:
        try:
            if self._membership.is_journal_available:
                if proposal.replaced_ids and caller_metro:
                    proposal = await self._check_replacement(proposal, caller_metro)
                return await self._table.cast_vote(*msgspec.structs.astuple(proposal))
        except UnreadableClaimError:
            raise RequestError(failures.ARCHIVE_UNAVAILABLE) from None
        except StoreUnavailableError:
            pass
        raise RequestError(failures.JOURNAL_UNAVAILABLE)


def _is_oldest(claim: Claim, votes: Mapping[str, Vote]) -> bool:
    """Return whether `votes` name other claims, and all of those are younger than `claim`."""
    others = [vote.claim for vote in votes.values() if vote.claim and vote.claim != claim]
    return bool(others) and all(claim.creation_order < each.creation_order for each in others)
