"""A replica's durable state, and each transition of it. No I/O."""

from collections.abc import Iterable, Set
from typing import NamedTuple, Self

import msgspec
from msgspec.structs import replace

from hearthline.store.witness.histories import (
    Histories,
    History,
    MemberKey,
    get_generation,
    list_forks,
    merge_histories,
)


class PeerEpoch(NamedTuple):
    """An authority for etcd's peer TLS. Only members of one epoch exchange Raft messages."""

    generation: int
    number: int
    secret: bytes


NO_EPOCH = PeerEpoch(0, 0, b"")
"""The epoch of a replica that has neither data nor a report from another."""

MAX_PEER_SERIAL_NUMBERS = 64


class Entropy(NamedTuple):
    """The inputs from which a transition creates new identifiers."""

    random_bytes: bytes
    wall_time_ms: int
    """Orders two identifiers whose creators did not know of each other."""

    @property
    def incarnation_id(self) -> int:
        return self.wall_time_ms << 24 | int.from_bytes(self.random_bytes[:3])

    def create_epoch(self, generation: int, previous_number: int = 0) -> PeerEpoch:
        number = max(previous_number + 1, self.wall_time_ms)
        return PeerEpoch(generation, number, self.random_bytes[3:])


class PeerReport(msgspec.Struct, frozen=True):
    """What a supervisor tells the others."""

    name: str
    histories: Histories
    epoch: PeerEpoch
    router_machines: frozenset[str]
    is_stale: bool
    should_rejoin: bool
    """Whether the sender's disk may vote, but should be replaced once the group can spare it."""
    is_voter: bool
    fsync_samples_s: tuple[float, ...] = ()
    peer_addresses: dict[str, str] = {}
    """The peer address of each replica, by name: as reported to the sender, or else configured."""
    has_voted: bool = False
    """Whether the sender's etcd has been a voter since its supervisor started."""
    is_private: bool = False
    """Whether the sender's etcd takes part in Raft, but has only its supervisor as a client."""
    is_isolated: bool = False
    """Whether the sender's etcd holds its addresses, but has yet to admit its peers."""
    has_file_digest: bool = False
    """Whether the sender serves `/file-digest`, which release 0.9.0 lacks."""
    is_recovering: bool = False
    """Whether an operator is forcing a recovery from the sender's disk."""
    is_stopping: bool = False
    """Whether the sender waits to stop until the others can spare it."""
    is_unconfirmed_copy: bool = False
    regression: str = ""
    is_candidate: bool = False
    """Whether the sender's etcd runs, or is about to start."""
    log_end: tuple[int, int] | None = None
    """The last term and index in the sender's log. None while etcd runs, or until it is read."""
    is_revision_checked: bool = False
    """Whether the sender's private etcd has committed, at the routers' revision or a later one."""
    write_duration_s: float = 0.0
    """The write time of the sender's state file.

    Unlike `fsync_samples_s`, it is known before an election.
    """
    last_write_duration_s: float = 0.0
    """That of its latest write, which shows a change sooner."""
    trusted_fingerprints: frozenset[str] = frozenset()
    """The journal authorities whose credentials get the secret of the epoch from the sender."""
    refused_snapshot_count: int = 0
    """The refusals since the sender's supervisor started.

    Each makes the others scan their databases.
    """


class ReplicaState(msgspec.Struct, frozen=True):
    """What a supervisor stores about its disk and its group.

    Each transition returns a new value.
    """

    name: str
    history: History | None = None
    """None for an empty disk."""
    witnessed: Histories = ()
    epoch: PeerEpoch = NO_EPOCH
    router_machines: frozenset[str] = frozenset()
    """The machines whose routers have recently asked for this replica's history."""
    peer_serial_numbers: tuple[int, ...] = ()
    """The latest credentials to whose holders this replica has sent the secret of an epoch."""
    stale_reason: str = ""
    """Why etcd must never again start from this disk."""
    has_forked: bool = False
    """Whether etcd ran from this disk after a rollback that no witness had reported."""
    is_learner: bool = False
    position: tuple[int, int] | None = None
    """The Raft term and commit index that etcd last reported as a voter."""
    durable_index: int = 0
    """A commit index that etcd has synced to its log, so that an intact log replays up to it."""
    authority_fingerprints: frozenset[str] = frozenset()
    """The journal authorities whose credentials could obtain the secret of `epoch`."""
    is_unconfirmed_copy: bool = False
    """Whether the database came from a leader's snapshot, and has not equalled all others since."""
    regression: str = ""
    """How a majority of this generation lacked a commit that a router had seen, if it did."""
    damaged_position: tuple[int, int] | None = None
    """What `position` was when the database was found damaged."""

    @property
    def histories(self) -> Histories:
        """Every history that this replica knows. Of its own, that is the disk's or an extension.

        Reporting only a rolled-back prefix would hide a fork from those who enter this epoch.
        """
        return merge_histories([self.history] if self.history else [], self.witnessed)

    @property
    def generation(self) -> int:
        """The generation of the data on this disk."""
        return self.history.member.generation if self.history else 0

    @property
    def current_regression(self) -> str:
        """A restore or a forced recovery ends a regression."""
        is_current = self.regression and self.generation == get_generation(self.histories)
        return self.regression if is_current else ""

    @property
    def is_superseded(self) -> bool:
        """Whether another disk has joined under this name since this one did."""
        own = self.history
        members = (h.member for h in self.witnessed if h.member.name == self.name)
        return own is not None and any(member > own.member for member in members)

    def build_report(self, is_voter: bool, fsync_samples_s: Iterable[float] = ()) -> PeerReport:
        return PeerReport(
            self.name,
            self.histories,
            self.epoch,
            self.router_machines,
            bool(self.stale_reason),
            self.has_forked,
            is_voter,
            tuple(fsync_samples_s),
            is_unconfirmed_copy=self.is_unconfirmed_copy,
            regression=self.current_regression,
        )

    def receive_histories(self, histories: Histories, is_verified: bool) -> Self:
        """Compare this disk with a witness's `histories`, and store them.

        `is_verified` means that this supervisor process has already allowed etcd to start.
        """
        state = replace(self, witnessed=merge_histories(self.witnessed, histories))
        own = self.history
        copies = [history for history in histories if history.member.name == self.name]
        if get_generation(histories) > self.generation:
            return state.mark_stale("a restore or a forced recovery has replaced its journal")
        if any(not own or copy.member > own.member for copy in copies):
            return state.mark_stale("a later disk has joined under its name")
        if not own or all(copy.is_prefix_of(own) for copy in copies if copy.member == own.member):
            return state
        forks = list_forks([own], copies)
        if is_verified or any(map(own.has_run_after, forks)):
            return replace(state, has_forked=True)
        return replace(state, has_forked=self.has_forked or bool(forks)).mark_stale(
            "it was rolled back"
        )

    def receive_report(self, report: PeerReport, is_verified: bool) -> Self:
        """Merge `report`, and enter the sender's epoch if it is later and no history has forked."""
        state = self.receive_histories(report.histories, is_verified)
        if report.regression and get_generation(report.histories) == state.generation:
            state = state.mark_regressed(report.regression)
        forks = list_forks(state.histories, report.histories)
        if report.epoch > state.epoch and not forks:
            return replace(state, epoch=report.epoch)
        if report.epoch != state.epoch or not forks:
            return state
        # Inside one epoch, a fork ends when its replica has rejoined. That replica's version wins.
        members = [h.member for h in state.histories if h.member.name == report.name]
        ended = [history for history in forks if history.member in members[:-1]]
        return replace(state, witnessed=merge_histories(ended, state.witnessed))

    def mark_stale(self, reason: str) -> Self:
        return replace(self, stale_reason=self.stale_reason or reason)

    def mark_regressed(self, regression: str) -> Self:
        return replace(self, regression=self.regression or regression)

    def mark_damaged(self, reason: str) -> Self:
        """Mark the disk as stale and damaged.

        `has_forked` archives the data, in case the others' is damaged too.
        """
        state, position = self.mark_stale(reason), self.position or self.damaged_position
        return replace(state, position=None, damaged_position=position, has_forked=True)

    def add_tick(self) -> Self:
        return replace(self, history=self.history and self.history.add_tick())

    def add_incarnation(self, entropy: Entropy) -> Self:
        history = self.history and self.history.add_incarnation(entropy.incarnation_id)
        return replace(self, history=history)

    def advance_epoch(self, entropy: Entropy) -> Self:
        return replace(self, epoch=entropy.create_epoch(self.generation, self.epoch.number))

    def add_peer(self, serial_number: int) -> Self:
        if serial_number in self.peer_serial_numbers:
            return self
        serial_numbers = (*self.peer_serial_numbers, serial_number)[-MAX_PEER_SERIAL_NUMBERS:]
        return replace(self, peer_serial_numbers=serial_numbers)

    def remove_peers(self, serial_numbers: Set[int]) -> Self:
        remaining = (each for each in self.peer_serial_numbers if each not in serial_numbers)
        return replace(self, peer_serial_numbers=tuple(remaining))

    def join_group(self, join_index: int, source: PeerReport, entropy: Entropy) -> "ReplicaState":
        """Return the state of a new learner."""
        witnessed = merge_histories(source.histories, self.histories)
        # A branch of the log that the group has lost can have a later join.
        lower_bounds = (h.member.join_index + 1 for h in witnessed if h.member.name == self.name)
        epoch = source.epoch
        history = History(MemberKey(epoch.generation, max([join_index, *lower_bounds]), self.name))
        state = self._start_member(history, epoch, entropy)
        return replace(state, witnessed=witnessed, is_learner=True)

    def start_generation(self, epoch: PeerEpoch, entropy: Entropy) -> "ReplicaState":
        """Return the state of an initial member of a new etcd cluster."""
        history = History(MemberKey(epoch.generation, 0, self.name))
        return self._start_member(history, epoch, entropy)

    def _start_member(self, history: History, epoch: PeerEpoch, entropy: Entropy) -> "ReplicaState":
        return ReplicaState(
            self.name,
            history,
            (),
            epoch,
            self.router_machines,
            self.peer_serial_numbers,
            authority_fingerprints=self.authority_fingerprints,
        ).add_incarnation(entropy)


def create_first_epoch(latest_generation: int, entropy: Entropy) -> PeerEpoch:
    """Return the first epoch of a generation that replaces `latest_generation`."""
    return entropy.create_epoch(max(latest_generation + 1, entropy.wall_time_ms))
