"""Collects the votes of other metros on an idempotency key, and gives this metro's."""

import asyncio
import contextlib
import math
from dataclasses import dataclass

import msgspec

from hearthline.claims.election import Election
from hearthline.claims.records import Claim, Vote
from hearthline.claims.table import ClaimSlot, ClaimTable
from hearthline.protocol.errors import RequestError
from hearthline.registry.routing import Route
from hearthline.router import failures
from hearthline.router.metros.metros import RemoteMetros
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.rpc.methods import Method, PeerUnavailableError
from hearthline.router.rpc.peers import Peers
from hearthline.store.interface import StoreUnavailableError

_ELECTION_TIMEOUT_S = 1.5
_MAX_ROUTER_COUNT = 3
"""Limit on the routers of one metro that are asked for one vote."""
_FAILURE_MEMORY_S = 0.5
"""For this long after a metro gave no vote, no request is started that needs its vote."""
_LINK_CHECK_INTERVAL_S = 1.0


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
    replaced_id: str
    homes_version: int


_VOTE = Method[_Proposal, Vote]("vote", _Proposal, Vote, is_urgent=True, is_fleet_wide=True)


class Voting:
    """Runs the elections of this router's submissions. A `RequestError` is always a 503."""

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
        self._table = table
        self._peers = peers
        self._metros = metros
        self._addresses: dict[str, str] = {}
        """By metro: the router that is asked first, and to which a link is kept open."""
        self._failed_at: dict[str, float] = {}
        peers.register_handler(_VOTE, self._cast_vote)

    def can_decide(self, key: KeyAddress) -> bool:
        """Return False if a voter that the key needs has just failed."""
        failed_after = self._runtime.get_time() - _FAILURE_MEMORY_S
        if not self._table.state or max(self._failed_at.values(), default=-math.inf) < failed_after:
            return True
        election, _ = self._plan_election(key, None)
        metros = (
            m for m in election.all_metros if self._failed_at.get(m, -math.inf) < failed_after
        )
        return election.can_decide(list(metros))

    def decide_locally(self, key: KeyAddress, claim: Claim, slot: ClaimSlot) -> Vote | None:
        """Return the vote for `claim`, if this metro is the only one that has to store it."""
        election, _ = self._plan_election(key, slot)
        votes = {self._metro: slot.build_vote(claim)}
        return election.find_result(votes) if len(election.first_metros) == 1 else None

    async def elect_new_claim(
        self, key: KeyAddress, claim: Claim, slot: ClaimSlot, replaced_id: str
    ) -> tuple[Vote | None, Claim | None]:
        """Propose `claim`, which this metro has written to `slot`.

        Return the decisive vote, if any, and the claim that should get its votes if it has not won.
        That may also be the only other, older claim, which may have won with votes that were lost.
        """
        election, version = self._plan_election(key, slot)
        votes = {self._metro: slot.build_vote(claim)}
        proposal = _Proposal(key.key_hash, claim, replaced_id, version)
        if result := await self._collect_votes(election, proposal, votes):
            return result, result.claim
        rival = election.find_only_rival(votes, claim)
        return None, rival if rival and rival.creation_order < claim.creation_order else None

    async def withdraw_claim(
        self, key: KeyAddress, claim: Claim, successor: Claim | None
    ) -> Vote | None:
        """Give a refused request's votes to `successor`, or free them. Return any decisive vote."""
        election, version = self._plan_election(key, None)
        proposal = _Proposal(key.key_hash, successor, claim.request_id, version)
        first_metros = list(dict.fromkeys((self._metro, *election.first_metros)))
        return await self._collect_votes(election._replace(first_metros=first_metros), proposal, {})

    async def elect_claim(self, key: KeyAddress, claim: Claim | None, replaced_id: str) -> Vote:
        """Return the decisive vote. `claim` is the one that this metro stores, if it is known."""
        election, version = self._plan_election(key, None)
        votes: dict[str, Vote] = {}
        proposal = _Proposal(key.key_hash, claim, replaced_id if claim else "", version)
        if result := await self._collect_votes(election, proposal, votes):
            return result
        claims = {vote.claim for vote in votes.values()} - {None}
        if not claim and len(claims) == 1:  # It may have won with a voter that is now down.
            return await self.elect_claim(key, claims.pop(), replaced_id)
        is_own_failure = self._metro in election.first_metros and self._metro not in votes
        raise RequestError(
            failures.JOURNAL_UNAVAILABLE if is_own_failure else failures.KEY_UNAVAILABLE
        )

    async def keep_links_open(self) -> None:
        """Spare a claim the handshake with a voter, and notice when a router is back."""
        while True:
            await asyncio.sleep(_LINK_CHECK_INTERVAL_S)
            if not (self._table.state and self._readiness.is_ready):
                continue
            for home_set in self._table.state.homes.sets.values():
                for metro in home_set.metros:
                    for address in self._rank_addresses(metro)[:1]:
                        self._peers.keep_link_open(address)

    def _plan_election(self, key: KeyAddress, slot: ClaimSlot | None) -> tuple[Election, int]:
        if not (state := slot.state if slot else self._table.state):
            raise RequestError(failures.JOURNAL_UNAVAILABLE)
        election = state.homes.plan_election(self._metro, key.key_hash, key.tenant, key.route)
        return election, state.homes.version

    async def _collect_votes(
        self, election: Election, proposal: _Proposal, votes: dict[str, Vote]
    ) -> Vote | None:
        """Add to `votes` until they decide. The calls that are then in progress continue."""
        replies: asyncio.Queue[tuple[str, Vote | None]] = asyncio.Queue()

        async def ask_metro(metro: str) -> None:
            replies.put_nowait((metro, await self._ask_metro(metro, proposal)))

        timeout_at = asyncio.get_running_loop().time() + _ELECTION_TIMEOUT_S
        for metros in (election.first_metros, election.all_metros):
            pending_metros = [metro for metro in metros if metro not in votes]
            for metro in pending_metros:
                self._runtime.spawn_task(ask_metro(metro))
            while not (result := election.find_result(votes)) and pending_metros:
                try:
                    async with asyncio.timeout_at(timeout_at):
                        metro, vote = await replies.get()
                except TimeoutError:
                    return None
                pending_metros.remove(metro)
                if vote:
                    votes[metro] = vote
            if result or not all(metro in votes for metro in metros):
                return result
        return None

    async def _ask_metro(self, metro: str, proposal: _Proposal) -> Vote | None:
        if metro == self._metro:
            with contextlib.suppress(RequestError):
                return await self._cast_vote(proposal)
            return None
        for address in self._rank_addresses(metro)[:_MAX_ROUTER_COUNT]:
            try:
                if not (self._peers.is_silent(address) or self._peers.has_dial_timed_out(address)):
                    vote = await self._peers.call(address, _VOTE, proposal)
                    self._addresses[metro] = address
                    self._failed_at.pop(metro, None)
                    return vote
            except (PeerUnavailableError, RequestError):
                self._addresses.pop(metro, None)
        self._failed_at[metro] = self._runtime.get_time()
        return None

    def _rank_addresses(self, metro: str) -> list[str]:
        addresses, is_unreachable = self._metros.list_addresses(metro), self._peers.is_unreachable
        preferred = self._addresses.get(metro)
        if addresses and (preferred not in addresses or is_unreachable(preferred)):
            self._runtime.rng.shuffle(addresses)
            preferred = self._addresses[metro] = min(addresses, key=is_unreachable)
        return sorted(addresses, key=lambda each: (each != preferred, is_unreachable(each)))

    async def _cast_vote(self, proposal: _Proposal) -> Vote:
        with contextlib.suppress(StoreUnavailableError):
            if self._membership.is_journal_available:
                return await self._table.cast_vote(*msgspec.structs.astuple(proposal))
        raise RequestError(failures.JOURNAL_UNAVAILABLE)
