"""The rule that decides which request holds an idempotency key.

Each metro stores at most one claim for a key, the first that it is given. It replaces that only
if the request was refused or has expired. The metro that runs a request stores its claim with its
record. A claim has won if either condition holds:

- In every ballot, a quorum of reliable voters stores it.
- Every metro stores it. That excludes any other request whose metro has its record, so it holds
  even if voters have lost their journals.

If the votes decide nothing, `plan_repair` finds the next proposal from the requests' outcomes.
tests/models/test_vote_claims_model.py checks both rules.
"""

import math
from collections.abc import Collection, Mapping, Sequence
from operator import attrgetter
from typing import NamedTuple

from hearthline.claims.records import Claim, Vote
from hearthline.journal.records import KeyStatus


class Ballot(NamedTuple):
    voters: Sequence[str]
    quorum: int


class Repair(NamedTuple):
    """A proposal that follows votes which have decided nothing."""

    claim: Claim | None
    replaced_ids: tuple[str, ...]
    has_won: bool = False
    """Whether `claim` is known to have won earlier, whatever the result of the proposal."""


class Election(NamedTuple):
    ballots: Sequence[Ballot]
    first_metros: Sequence[str]
    """The metros that get every proposal."""
    all_metros: Sequence[str]
    """The remaining ones are asked only if the first have not decided."""

    def find_result(self, votes: Mapping[str, Vote]) -> Vote | None:
        """Return the decisive vote, if `votes` suffice. It has no claim if no request has won."""
        for vote in votes.values():
            supporters = [metro for metro, each in votes.items() if each.claim == vote.claim]
            reliable_supporters = [metro for metro in supporters if votes[metro].is_reliable]
            if self._has_quorums(reliable_supporters) or self._has_all_metros(supporters):
                return max(map(votes.__getitem__, supporters), key=attrgetter("is_past_retention"))
        return None

    def select_needed_metros(self, own_metro: str, delays_s: Mapping[str, float]) -> Sequence[str]:
        """Return the `first_metros` that a new claim of `own_metro` goes to at once.

        The two voters with the least `delays_s` suffice, and with `own_metro` three journals still
        have the claim.
        """
        voters = self.first_metros
        is_plain = len(self.ballots) == 1 and len(voters) == 3 and own_metro not in voters
        return sorted(voters, key=delays_s.__getitem__)[:2] if is_plain else voters

    def estimate_delay_s(self, delays_s: Mapping[str, float]) -> float:
        """Return when each ballot has a quorum. A voter that `delays_s` lacks never votes."""
        return max(
            sorted(delays_s.get(voter, math.inf) for voter in ballot.voters)[ballot.quorum - 1]
            for ballot in self.ballots
        )

    def can_decide(self, available_metros: Collection[str]) -> bool:
        return self._has_quorums(available_metros) or self._has_all_metros(available_metros)

    def plan_repair(
        self, votes: Mapping[str, Vote], statuses: Mapping[Claim, KeyStatus | None]
    ) -> Repair:
        """Decide how to repair a key's `votes`.

        `statuses` has the claims whose requests have ended, with None if the request no longer
        exists.
        """
        old_claims = {vote.claim for vote in votes.values() if vote.is_past_retention}
        claims = {vote.claim for vote in votes.values() if vote.claim}
        void_claims = {
            claim
            for claim, status in statuses.items()
            if status is KeyStatus.REFUSED or (status is None and claim in old_claims)
        }
        replaced_ids = tuple(sorted(each.request_id for each in void_claims))
        candidates = sorted(claims - void_claims, key=attrgetter("creation_order"))
        if winners := [each for each in candidates if statuses.get(each) is KeyStatus.WON]:
            # Fewer votes may miss a request that has taken the key after this one's expiry.
            return Repair(winners[-1], replaced_ids, has_won=self._has_quorums(votes))
        is_final = all(each in statuses and each not in old_claims for each in candidates)
        if is_final and (tied := self._list_tied_claims(votes, candidates)):
            # None has won, and no vote can move otherwise before the oldest request expires.
            return Repair(tied[-1], (*replaced_ids, tied[0].request_id))
        return Repair(candidates[0] if candidates else None, replaced_ids)

    def is_undecidable(
        self, votes: Mapping[str, Vote], statuses: Mapping[Claim, KeyStatus | None]
    ) -> bool:
        """Return whether `votes`, which have decided nothing, stay so until a request expires.

        Each then names a request that has ended, and that may have been acknowledged.
        """
        claims = list({vote.claim: None for vote in votes.values() if vote.claim})
        return (
            self._has_all_metros(votes)
            and all(v.claim and statuses.get(v.claim) is KeyStatus.UNKNOWN for v in votes.values())
            and not self._list_tied_claims(votes, claims)
        )

    def _list_tied_claims(self, votes: Mapping[str, Vote], claims: Sequence[Claim]) -> list[Claim]:
        """Return three of `claims`, if each has one of the key's three reliable votes."""
        (voters, quorum), *other_ballots = self.ballots
        stored = {votes[m].claim for m in voters if m in votes and votes[m].is_reliable}
        tied = [each for each in claims if each in stored]
        return tied if len(tied) > quorum and not other_ballots else []

    def _has_quorums(self, metros: Collection[str]) -> bool:
        return all(sum(v in metros for v in each.voters) >= each.quorum for each in self.ballots)

    def _has_all_metros(self, metros: Collection[str]) -> bool:
        return bool(self.all_metros) and all(metro in metros for metro in self.all_metros)
