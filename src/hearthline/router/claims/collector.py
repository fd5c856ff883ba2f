"""Asks metros for their votes on one proposal, until those decide."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence

from hearthline.claims.election import Election
from hearthline.claims.records import Claim, Vote
from hearthline.runtime import Runtime

ELECTION_TIMEOUT_S = 1.5
HEDGE_DELAY_S = 0.2
"""If two voters have not decided within this time, the third is asked. A deadline shortens it."""
_MIN_HEDGE_DELAY_S = 0.02
_HEDGED_SHARE = 0.1
_HEDGE_GAIN = 0.1


class HedgeDelay:
    """Follows the time that `_HEDGED_SHARE` of the elections exceed, up to `HEDGE_DELAY_S`."""

    def __init__(self) -> None:
        self.delay_s = HEDGE_DELAY_S

    def record_election(self, duration_s: float) -> None:
        factor = 1 + _HEDGE_GAIN * ((duration_s > self.delay_s) - _HEDGED_SHARE)
        self.delay_s = min(max(_MIN_HEDGE_DELAY_S, factor * self.delay_s), HEDGE_DELAY_S)


class VoteCollector:
    """Closures would form a reference cycle here, and a router collects those only in a pause."""

    def __init__(
        self,
        runtime: Runtime,
        election: Election,
        claim: Claim | None,
        votes: dict[str, Vote],
        ask_metro: Callable[[str], Awaitable[Vote | None]],
    ) -> None:
        self._runtime = runtime
        self._election = election
        self._claim = claim
        self._votes = votes
        self._ask_metro = ask_metro
        self._asked_metros = set(votes)
        self._pending_metros = set[str]()
        self._loop = asyncio.get_running_loop()
        self._decision: asyncio.Future[Vote | None] = self._loop.create_future()
        self._timer: asyncio.TimerHandle

    async def collect_votes(self, needed_metros: Sequence[str], hedge_s: float) -> Vote | None:
        """Add to `votes` until they decide. The calls that are then in progress continue.

        The other `first_metros` are asked after `hedge_s`, or once a vote does not agree.
        """
        self._timer = self._loop.call_later(hedge_s, self._handle_hedge_timeout, hedge_s)
        self._ask_metros(needed_metros or self._election.first_metros)
        self._check_votes()
        try:
            return await self._decision
        finally:
            self._timer.cancel()
            del self._timer

    def _ask_metros(self, metros: Sequence[str]) -> None:
        for metro in metros:
            if metro not in self._asked_metros:
                self._asked_metros.add(metro)
                self._pending_metros.add(metro)
                self._runtime.spawn_task(self._collect_vote(metro))

    def _check_votes(self) -> None:
        election = self._election
        if not (result := election.find_result(self._votes)):
            if not self._pending_metros:
                self._ask_metros(election.first_metros)
            if all(metro in self._votes for metro in election.first_metros):
                self._ask_metros(election.all_metros)
        if result or not self._pending_metros:
            self._decision.set_result(result)

    async def _collect_vote(self, metro: str) -> None:
        vote = await self._ask_metro(metro)
        self._pending_metros.remove(metro)
        if self._decision.done():
            return
        if vote:
            self._votes[metro] = vote
        if not (vote and vote.is_reliable and vote.claim == self._claim):
            self._ask_metros(self._election.first_metros)
        self._check_votes()

    def _handle_hedge_timeout(self, hedge_s: float) -> None:
        self._timer = self._loop.call_later(ELECTION_TIMEOUT_S - hedge_s, self._handle_timeout)
        self._ask_metros(self._election.first_metros)

    def _handle_timeout(self) -> None:
        if not self._decision.done():
            self._decision.set_result(None)
