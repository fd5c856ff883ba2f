"""The rule that decides which request holds an idempotency key.

Each metro stores at most one claim for a key, the first that it is given. It replaces that only
if the request was refused or has expired. The metro that runs a request stores its claim with its
record. A claim has won if either condition holds:

- In every ballot, a quorum of reliable voters stores it.
- Every metro stores it. That excludes any other request whose metro has its record, so it holds
  even if voters have lost their journals.
"""

from collections.abc import Collection, Mapping, Sequence
from operator import attrgetter
from typing import NamedTuple

from hearthline.claims.records import Claim, Vote


class Ballot(NamedTuple):
    voters: Sequence[str]
    quorum: int


class Election(NamedTuple):
    ballots: Sequence[Ballot]
    first_metros: Sequence[str]
    """Those that get every proposal."""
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

    def can_decide(self, available_metros: Collection[str]) -> bool:
        return self._has_quorums(available_metros) or self._has_all_metros(available_metros)

    def find_only_rival(self, votes: Mapping[str, Vote], claim: Claim | None) -> Claim | None:
        """Return the one claim other than `claim` that any metro stores, if all have answered."""
        rivals = {vote.claim for vote in votes.values()} - {claim, None}
        return rivals.pop() if len(rivals) == 1 and self._has_all_metros(votes) else None

    def _has_quorums(self, metros: Collection[str]) -> bool:
        return all(sum(v in metros for v in each.voters) >= each.quorum for each in self.ballots)

    def _has_all_metros(self, metros: Collection[str]) -> bool:
        return bool(self.all_metros) and all(metro in metros for metro in self.all_metros)
