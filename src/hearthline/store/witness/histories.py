"""A replica's history, which shows whether its disk was rolled back. No I/O.

A replica syncs each change to its history before it tells a witness. So every copy of the history
of an intact disk is a prefix of the history on that disk.
"""

from collections.abc import Iterable
from typing import NamedTuple, Self

import msgspec
from msgspec.structs import replace

MAX_INCARNATIONS = 64
"""Older ones are dropped. A copy that ends among the dropped ones counts as a prefix."""

MAX_MEMBERS_PER_NAME = 4


class Incarnation(NamedTuple):
    """One run of a supervisor."""

    unique_id: int
    """Random in its low bits, and ordered by wall time."""
    tick_count: int


class MemberKey(NamedTuple):
    """Identifies one etcd member. Of two with the same `name`, the greater replaces the other."""

    generation: int
    """Rises with each bootstrap, restore and forced recovery."""
    join_index: int
    """The Raft index at which the member joined."""
    name: str


class History(msgspec.Struct, frozen=True, array_like=True):
    member: MemberKey
    incarnations: tuple[Incarnation, ...] = ()
    dropped_count: int = 0

    @property
    def incarnation_count(self) -> int:
        return self.dropped_count + len(self.incarnations)

    def add_incarnation(self, unique_id: int) -> Self:
        incarnations = (*self.incarnations, Incarnation(unique_id, 0))[-MAX_INCARNATIONS:]
        dropped_count = self.incarnation_count + 1 - len(incarnations)
        return replace(self, incarnations=incarnations, dropped_count=dropped_count)

    def add_tick(self) -> Self:
        *earlier, (unique_id, tick_count) = self.incarnations
        return replace(self, incarnations=(*earlier, Incarnation(unique_id, tick_count + 1)))

    def is_prefix_of(self, other: "History") -> bool:
        """Return whether `other` equals or extends this history.

        An ID has only one past, so the last incarnation decides.
        """
        if self.member != other.member or self.incarnation_count > other.incarnation_count:
            return False
        if (index := self.incarnation_count - 1 - other.dropped_count) < 0:
            return True
        last, counterpart = self.incarnations[-1], other.incarnations[index]
        return last.unique_id == counterpart.unique_id and last.tick_count <= counterpart.tick_count

    def has_run_after(self, other: "History") -> bool:
        """Return whether this is the one of two forks on which etcd ran last."""
        last_id = other.incarnations[-1].unique_id
        return any(item.tick_count and item.unique_id > last_id for item in self.incarnations)


Histories = tuple[History, ...]
"""What one witness stores: the latest members' histories, all of one generation, in key order."""


def get_generation(histories: Iterable[History]) -> int:
    return max((history.member.generation for history in histories), default=0)


def merge_histories(stored: Iterable[History], received: Iterable[History]) -> Histories:
    """Return the longest history of each member.

    Only an extension replaces a history, so `stored` wins where the two have forked.
    """
    merged = {history.member: history for history in stored}
    for history in received:
        if merged.get(history.member, history).is_prefix_of(history):
            merged[history.member] = history
    generation = get_generation(merged.values())
    members = sorted(member for member in merged if member.generation == generation)
    return tuple(
        merged[member]
        for index, member in enumerate(members)
        if sum(later.name == member.name for later in members[index:]) <= MAX_MEMBERS_PER_NAME
    )


def list_forks(first: Iterable[History], second: Iterable[History]) -> list[History]:
    """Return the histories in `second` that neither extend nor precede their copy in `first`."""
    copies = {history.member: history for history in first}
    return [
        history
        for history in second
        if (copy := copies.get(history.member))
        and not (copy.is_prefix_of(history) or history.is_prefix_of(copy))
    ]
