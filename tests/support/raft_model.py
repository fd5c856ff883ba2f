"""Raft as etcd runs it, reduced to what decides whether a rolled-back disk loses a write.

Membership takes effect when it commits. Entries up to a follower's commit index are never compared,
and a follower exits if the leader counts on entries that it lacks. There are no snapshots.
"""

from dataclasses import dataclass, field
from typing import NamedTuple


class Member(NamedTuple):
    name: str
    serial_number: int


class Entry(NamedTuple):
    term: int
    write_id: int
    voters: frozenset[Member]
    learners: frozenset[Member] = frozenset()
    removed: frozenset[Member] = frozenset()


class Message(NamedTuple):
    sender: Member
    receiver: Member
    term: int
    kind: str
    arguments: tuple


@dataclass
class RaftDisk:
    member: Member
    log: tuple[Entry, ...]
    term: int = 0
    vote: Member | None = None
    commit_index: int = 0


@dataclass
class RaftProcess:
    disk: RaftDisk
    epoch: object
    outbox: list[Message] = field(default_factory=list)
    leader: Member | None = None
    has_exited: bool = False
    _votes: set[Member] = field(default_factory=set)
    _match_indexes: dict[Member, int] = field(default_factory=dict)
    _next_indexes: dict[Member, int] = field(default_factory=dict)

    @property
    def is_leader(self):
        return self.leader == self.disk.member

    @property
    def membership(self):
        return self.disk.log[self.disk.commit_index]

    def has_committed(self, entry):
        return entry in self.disk.log[: self.disk.commit_index + 1]

    def start_election(self):
        disk = self.disk
        if disk.member in self.membership.voters:
            disk.term, disk.vote, self.leader = disk.term + 1, disk.member, None
            self._votes = {disk.member}
        for voter in sorted(self.membership.voters - {disk.member}):
            kind = "vote_request" if disk.member in self.membership.voters else "hello"
            self._send(voter, kind, (disk.log[-1].term, len(disk.log)))

    def propose(self, write_id, **membership):
        """Return the new entry, or None if an earlier change of the membership is uncommitted."""
        disk = self.disk
        is_settled = self.membership.term == disk.term and self.membership[2:] == disk.log[-1][2:]
        if membership and not is_settled:
            return None
        disk.log += (disk.log[-1]._replace(term=disk.term, write_id=write_id, **membership),)
        self.send_appends()
        return disk.log[-1]

    def send_appends(self):
        for member in sorted(self.membership.voters | self.membership.learners):
            if member != self.disk.member:
                self._send_append(member)

    def receive(self, message):
        if message.sender in self.membership.removed:
            self.outbox.append(Message(self.disk.member, message.sender, 0, "removed", ()))
        elif message.kind == "removed":
            self.has_exited = True
        elif message.kind != "hello":
            if message.term > self.disk.term:
                self.disk.term, self.disk.vote = message.term, None
                self.leader, self._votes = None, set()
            if message.term == self.disk.term:
                getattr(self, f"_handle_{message.kind}")(message.sender, *message.arguments)
            elif message.kind == "append":
                self._send(message.sender, "rejection", 0)

    def _send(self, receiver, kind, *arguments):
        self.outbox.append(Message(self.disk.member, receiver, self.disk.term, kind, arguments))

    def _send_append(self, member):
        log, commit_index = self.disk.log, self.disk.commit_index
        index = self._next_indexes.get(member, len(log) - 1)
        required_index = min(self._match_indexes.get(member, 0), commit_index)
        previous = index - 1, log[index - 1].term
        self._send(member, "append", previous, log[index:], commit_index, required_index)

    def _handle_vote_request(self, sender, position):
        disk = self.disk
        if disk.vote in (None, sender) and position >= (disk.log[-1].term, len(disk.log)):
            disk.vote = sender
            self._send(sender, "vote")

    def _handle_vote(self, sender):
        if self._votes and not self.leader:
            self._votes.add(sender)
            if 2 * len(self._votes & self.membership.voters) > len(self.membership.voters):
                self.leader, self._match_indexes, self._next_indexes = self.disk.member, {}, {}
                self.propose(write_id=0)

    def _handle_append(self, sender, previous, entries, commit_index, required_index):
        disk, (index, term), self.leader = self.disk, previous, sender
        if required_index >= len(disk.log):
            self.has_exited = True
        elif index < disk.commit_index:
            self._send(sender, "confirmation", disk.commit_index)
        elif index >= len(disk.log) or disk.log[index].term != term:
            self._send(sender, "rejection", disk.commit_index)
        else:
            for position, entry in enumerate(entries, index + 1):
                if position >= len(disk.log) or disk.log[position].term != entry.term:
                    disk.log = disk.log[:position] + entries[position - index - 1 :]
                    break
            disk.commit_index = max(disk.commit_index, min(commit_index, index + len(entries)))
            if entries:
                self._send(sender, "confirmation", index + len(entries))

    def _handle_rejection(self, sender, commit_index):
        if self.is_leader:
            next_index = self._next_indexes.get(sender, len(self.disk.log))
            self._next_indexes[sender] = max(1, min(commit_index + 1, next_index - 1))
            self._send_append(sender)

    def _handle_confirmation(self, sender, index):
        if not self.is_leader:
            return
        disk, matches = self.disk, self._match_indexes
        matches[sender], matches[disk.member] = (
            max(matches.get(sender, 0), index),
            len(disk.log) - 1,
        )
        self._next_indexes[sender] = min(matches[sender] + 1, len(disk.log))
        indexes = sorted((matches.get(voter, 0) for voter in self.membership.voters), reverse=True)
        quorum_index = min(indexes[len(indexes) // 2], len(disk.log) - 1)
        if quorum_index > disk.commit_index and disk.log[quorum_index].term == disk.term:
            disk.commit_index = quorum_index
            self.has_exited = disk.member in self.membership.removed
            self.send_appends()
