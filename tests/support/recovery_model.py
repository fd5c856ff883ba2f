"""The supervisor's production rules over `raft_model`, under seeded faults.

A run has several phases. Each kills, pauses and cuts links in one or both directions, and may empty
or roll back a minority of the disks. Then a bare majority must serve, and finally all must vote.
"""

import copy
import itertools
import random
from dataclasses import dataclass, field

from msgspec.structs import replace

from hearthline.replica import rules
from hearthline.replica.state import Entropy, ReplicaState, create_first_epoch
from hearthline.store.witness.histories import Histories, merge_histories
from tests.support.raft_model import Entry, Member, RaftDisk, RaftProcess

ROUND_S = 1.25
_REPORT_LIFETIME_ROUNDS = 2
_RECOVERY_ROUND_COUNT = 80


class LostWriteError(AssertionError):
    pass


@dataclass(eq=False)
class Router:
    name: str
    histories: Histories = ()
    is_up: bool = True


@dataclass
class SupervisorMemory:
    check: rules.Check = rules.Check.COMPARING
    uptime_s: float = 0.0
    failed_start_count: int = 0
    is_voter: bool = False
    log_check: rules.LogCheck = rules.LogCheck.FIRST_PENDING
    reports: dict = field(default_factory=dict)
    router_machines: set = field(default_factory=set)


@dataclass(eq=False)
class Replica:
    name: str
    state: ReplicaState
    disk: RaftDisk | None
    memory: SupervisorMemory = field(default_factory=SupervisorMemory)
    etcd: RaftProcess | None = None
    steps: object = None
    """The supervisor's control loop. Any fault can come between two of its steps."""
    is_up: bool = True
    snapshots: list = field(default_factory=list)
    is_damaged: bool = False
    can_start: bool = True
    """False while its disk is full, or its etcd fails for another passing reason."""
    forgotten_writes: set | None = None
    """Not None while the disk is a rolled-back copy."""

    @property
    def histories(self):
        return self.state.histories

    def stop_etcd(self):
        self.etcd, self.memory.is_voter = None, False

    def kill(self):
        self.memory, self.etcd, self.steps = SupervisorMemory(), None, None


class RecoveryModel:
    """With `allows_absent_witness`, a rolled-back disk that lacks no acknowledged write also starts
    while its witnesses, which include every absent replica, are unreachable.

    With `has_disk_faults`, logs also lose their ends, and etcd fails to start for whole phases."""

    def __init__(self, seed, replica_count, allows_absent_witness=False, has_disk_faults=False):
        self._has_disk_faults = has_disk_faults
        self._retired = set()
        self._rng = random.Random(seed)
        self._allows_absent_witness = allows_absent_witness
        self._serial_numbers = itertools.count(1)
        self._round_index = 0
        self._cut_links = set()
        self._absent = []
        self._messages = []
        self._acknowledged = {}
        """The log index of each entry."""
        members = [Member(name, 0) for name in "abcde"[:replica_count]]
        log, epoch = (Entry(0, 0, frozenset(members)),), create_first_epoch(0, self._draw_entropy())
        self._replicas = {
            member.name: Replica(
                member.name,
                ReplicaState(member.name).start_generation(epoch, self._draw_entropy()),
                RaftDisk(member, log),
            )
            for member in members
        }
        self._routers = [Router("x"), Router("y")]
        self._nodes = [*self._replicas.values(), *self._routers]

    def run(self):
        """Raise `LostWriteError`, or `AssertionError` if the group does not recover."""
        self._wait_for_recovery(self._nodes)
        for _ in range(self._rng.randint(2, 10)):
            self._inject_faults()
            for _ in range(self._rng.choice((1, 3, 6, 12, 12, 12))):
                self._run_round()
        intact = [replica for replica in self._replicas.values() if not replica.is_damaged]
        if not self._allows_absent_witness:
            majority = self._rng.sample(intact, rules.count_majority(len(self._replicas)))
            self._wait_for_recovery([*majority, self._rng.choice(self._routers)])
        if self._wait_for_recovery(self._nodes):
            for replica in self._replicas.values():
                self._check_log(replica)

    def _inject_faults(self):
        rng, replicas = self._rng, list(self._replicas.values())
        for replica in replicas:
            if replica.forgotten_writes is None:
                replica.snapshots.append((replica.state, copy.copy(replica.disk)))
        absent = rng.sample(replicas, rng.choice((0, 1, *[len(replicas) // 2] * 4, len(replicas))))
        # The dangerous case: two majorities in a row have only a rolled-back disk in common.
        present = [replica for replica in replicas if replica not in self._absent]
        if present and rng.random() < 0.6:
            absent = rng.sample(present, len(replicas) // 2)
        common = [replica for replica in present if replica not in absent]
        router_count = sum(router not in self._absent for router in self._routers)
        absent += rng.sample(self._routers, rng.choice((0, 0, 1, 2, *[router_count] * 4)))
        links = list(itertools.permutations(self._nodes, 2))
        self._cut_links = set(rng.sample(links, rng.choice((0, 0, 0, 1, 4))))
        for node in self._nodes:
            fault = rng.choice(("kill", "pause", "pause", "in", "out")) if node in absent else ""
            node.is_up = fault not in ("kill", "pause")
            if fault in ("in", "out"):
                self._cut_links |= {link for link in links if link[fault == "in"] is node}
            if node in replicas and (fault == "kill" or rng.random() < 0.1):
                node.kill()
        self._absent, self._messages = absent, self._messages[: rng.choice((0, 5, 1000))]
        if rng.random() < (0.3 if router_count else 0.7):
            self._replace_disk(rng.choice([*replicas, *common * 6]))
        for replica in replicas if self._has_disk_faults else ():
            replica.can_start = rng.random() < 0.85
            if not replica.can_start:
                replica.stop_etcd()

    def _truncate_log(self, replica):
        """etcd takes a damaged block for the end of its log. The history is unchanged."""
        length = self._rng.randint(1, replica.state.durable_index)
        replica.kill()
        replica.disk.log, replica.is_damaged = replica.disk.log[:length], True
        replica.disk.commit_index = min(replica.disk.commit_index, length - 1)

    def _replace_disk(self, replica):
        damaged_count = sum(r.is_damaged or r is replica for r in self._replicas.values())
        if 2 * damaged_count > len(self._replicas):
            return
        has_log = replica.disk and replica.state.durable_index
        if self._has_disk_faults and has_log and self._rng.random() < 0.5:
            self._truncate_log(replica)
            return
        if self._rng.random() < 0.2 or len(replica.snapshots) < 2:
            self._erase_disk(replica)
            return
        snapshot = self._rng.choice([*replica.snapshots, *replica.snapshots[-2:-1] * 6])
        known_writes = {
            *(replica.disk.log if replica.disk else ()),
            *(replica.forgotten_writes or ()),
        }
        replica.kill()
        replica.state, replica.disk, replica.is_damaged = snapshot[0], copy.copy(snapshot[1]), True
        replica.forgotten_writes = known_writes - set(replica.disk.log if replica.disk else ())

    def _erase_disk(self, replica):
        replica.forgotten_writes = {*(replica.forgotten_writes or ()), *self._acknowledged}
        replica.kill()
        replica.state, replica.disk, replica.is_damaged = ReplicaState(replica.name), None, True

    def _is_within_fault_model(self, replica):
        """A rolled-back disk's supervisor runs only in the rounds in which this holds."""
        own = replica.state.history
        is_decided = replica.state.stale_reason or replica.memory.check is not rules.Check.COMPARING
        if replica.forgotten_writes is None or not replica.disk or is_decided:
            return True
        witnesses = [
            node
            for node in self._nodes
            for history in node.histories
            if history.member.name == replica.name
            and (history.member, history.incarnations) > (own.member, own.incarnations)
        ]
        if replica.state.has_forked or any(self._can_send(node, replica) for node in witnesses):
            return True
        absent = [r for r in self._replicas.values() if not self._can_send(r, replica)]
        return (
            self._allows_absent_witness
            and not replica.forgotten_writes & self._acknowledged.keys()
            and bool(absent)
            and all(other in witnesses for other in absent)
        )

    def _wait_for_recovery(self, present):
        """Return False for a fork that leaves no branch a majority, which needs an operator."""
        self._cut_links = set()
        for node in self._nodes:
            node.is_up = node in present
        for replica in self._replicas.values():
            replica.can_start = True
        replicas = [replica for replica in self._replicas.values() if replica.is_up]
        for _ in range(_RECOVERY_ROUND_COUNT):
            for replica in replicas:
                if not self._is_within_fault_model(replica):
                    self._erase_disk(replica)
            write_count = len(self._acknowledged)
            self._run_round()
            do_all_vote = all(replica.memory.is_voter for replica in replicas)
            if len(self._acknowledged) > write_count and do_all_vote:  # noqa: SIM102
                if all(self._commit_through(replica) for replica in replicas):
                    return True
        is_forked = any(rules.list_gated_names(r.state, self._get_reports(r)) for r in replicas)
        has_leader = any(self._commit_through(replica) for replica in replicas)
        assert self._allows_absent_witness and is_forked and not has_leader, "no recovery"
        return False

    def _run_round(self):
        self._round_index += 1
        for replica in self._replicas.values():
            if replica.is_up and replica.etcd:
                replica.state = replica.state.add_tick()
                if replica.memory.is_voter:
                    replica.state = replace(replica.state, durable_index=replica.disk.commit_index)
        for node, replica in itertools.product(self._nodes, self._replicas.values()):
            is_due = self._round_index % 2 or self._rng.random() < 0.3
            if is_due and node is not replica and self._can_send(node, replica):
                self._deliver_histories(node, replica)
        for replica in self._rng.sample(list(self._replicas.values()), len(self._replicas)):
            if replica.is_up and self._is_within_fault_model(replica):
                replica.memory.uptime_s += ROUND_S
                replica.steps = replica.steps or self._supervise(replica)
                next(replica.steps)
                self._run_raft_timers(replica)
            elif not self._is_within_fault_model(replica):
                replica.kill()

    def _can_send(self, sender, receiver):
        return sender.is_up and receiver.is_up and (sender, receiver) not in self._cut_links

    def _deliver_histories(self, sender, replica):
        memory = replica.memory
        is_verified = memory.check is rules.Check.VERIFIED
        if isinstance(sender, Replica):
            report = sender.state.build_report(sender.memory.is_voter)
            replica.state = replica.state.receive_report(report, is_verified)
            memory.reports[sender.name] = report, self._round_index
            return
        memory.router_machines.add(sender.name)
        state = replica.state.receive_histories(sender.histories, is_verified)
        replica.state = replace(state, router_machines=state.router_machines | {sender.name})
        if self._can_send(replica, sender):
            sender.histories = merge_histories(sender.histories, state.histories)

    def _run_raft_timers(self, replica):
        if not replica.etcd:
            return
        if replica.etcd.is_leader:
            has_client = any(self._can_send(replica, router) for router in self._routers)
            if (entry := self._commit_through(replica)) and has_client:
                self._check_log(replica)
                copy_count = sum(entry in r.disk.log for r in self._replicas.values() if r.disk)
                if copy_count < rules.count_majority(len(self._replicas)):
                    raise LostWriteError(f"a write is acknowledged from {copy_count} disks")
                self._acknowledged[entry] = replica.disk.log.index(entry)
        elif self._find_leader(replica):
            # A follower confirms everything up to its commit index, and serves reads from it.
            log = replica.disk.log[: replica.disk.commit_index + 1]
            if any(i < len(log) and log[i] != entry for entry, i in self._acknowledged.items()):
                raise LostWriteError(
                    f"{replica.name} has committed another entry at a write's index"
                )
        elif self._rng.random() < 0.6:
            replica.etcd.start_election()
            self._deliver_messages()

    def _check_log(self, replica):
        if lost := self._acknowledged.keys() - set(replica.disk.log):
            raise LostWriteError(f"{replica.name} lacks {len(lost)} acknowledged writes")

    def _find_leader(self, replica):
        leader = replica.etcd and replica.etcd.leader and self._replicas[replica.etcd.leader.name]
        is_leading = leader and leader.etcd and leader.etcd.is_leader
        is_connected = is_leading and leader.etcd.epoch == replica.etcd.epoch
        return leader if is_connected and self._can_send(leader, replica) else None

    def _commit_through(self, replica, change_membership=None):
        """Return the entry if `replica` has seen it commit. It may commit in any case."""
        if not (leader := self._find_leader(replica)) or not self._can_send(replica, leader):
            return None
        changes = change_membership(leader.etcd.membership) if change_membership else {}
        entry = leader.etcd.propose(next(self._serial_numbers), **changes)
        self._deliver_messages()
        return entry if replica.etcd and replica.etcd.has_committed(entry) else None

    def _deliver_messages(self):
        """A paused receiver gets its messages when it resumes, and any message may be delayed."""
        queue, self._messages = self._messages, []
        while True:
            for replica in self._replicas.values():
                if replica.etcd and replica.etcd.outbox:
                    queue += [(replica.etcd.epoch, message) for message in replica.etcd.outbox]
                    replica.etcd.outbox = []
            if not queue:
                return
            epoch, message = item = queue.pop(0)
            sender, receiver = (self._replicas[member.name] for member in message[:2])
            etcd = receiver.etcd
            if (sender, receiver) in self._cut_links or not etcd or etcd.epoch != epoch:
                continue
            if not receiver.is_up or self._rng.random() < 0.03:
                self._messages.append(item)
            elif etcd.disk.member == message.receiver:
                etcd.receive(message)
                if etcd.has_exited:
                    receiver.memory.failed_start_count += 1
                    receiver.stop_etcd()

    def _supervise(self, replica):
        memory = replica.memory
        while True:
            serving_names = self._probe_members(replica)
            if self._rng.random() < 0.2:
                yield
            view = self._observe(replica, serving_names)
            decision = rules.decide_action(replica.state, view)
            if decision == rules.CheckLog() and replica.can_start:
                self._replay_log(replica)
                view = self._observe(replica, serving_names)
                decision = rules.decide_action(replica.state, view)
            if replica.etcd and (decision, replica.etcd.epoch) != (
                rules.Run(),
                replica.state.epoch,
            ):
                replica.stop_etcd()
            elif isinstance(decision, rules.Announce):
                replica.state = replica.state.add_incarnation(self._draw_entropy())
                memory.check = rules.Check.ANNOUNCED
                if decision.needs_gate:
                    replica.state = replica.state.advance_epoch(self._draw_entropy())
            elif not replica.can_start:
                pass
            elif isinstance(decision, rules.Rejoin):
                yield from self._rejoin(replica, decision, view)
            elif decision == rules.Run():
                memory.check = rules.Check.VERIFIED
                if not replica.etcd:
                    memory.log_check = rules.LogCheck.PENDING
                    replica.etcd = RaftProcess(replica.disk, replica.state.epoch)
                    replica.state = replica.state.add_tick()
                self._advance_to_voter(replica)
            yield

    def _replay_log(self, replica):
        is_complete = replica.disk.commit_index >= replica.state.durable_index
        replica.memory.log_check = rules.LogCheck.PASSED if is_complete else rules.LogCheck.PENDING
        replica.memory.failed_start_count += not is_complete

    def _probe_members(self, replica):
        if replica.etcd and not rules.needs_leader_probe(replica.state, self._get_reports(replica)):
            return set()
        return {
            name
            for name, other in self._replicas.items()
            if other is not replica
            and self._can_send(replica, other)
            and self._can_send(other, replica)
            and self._commit_through(other)
        }

    def _get_reports(self, replica):
        oldest = self._round_index - _REPORT_LIFETIME_ROUNDS
        return {
            name: report for name, (report, at) in replica.memory.reports.items() if at > oldest
        }

    def _observe(self, replica, serving_names):
        memory = replica.memory
        return rules.View(
            replica_count=len(self._replicas),
            has_data=bool(replica.disk),
            is_etcd_running=bool(replica.etcd),
            check=memory.check,
            uptime_s=memory.uptime_s,
            failed_start_count=memory.failed_start_count,
            reports=self._get_reports(replica),
            router_machines=memory.router_machines,
            serving_names=serving_names,
            log_check=memory.log_check,
        )

    def _rejoin(self, replica, decision, view):
        source, member = self._replicas[decision.source], Member(replica.name, self._round_index)

        assert replica.is_damaged or self._allows_absent_witness, "an intact disk rejoins"
        replica.is_damaged = True

        def remove_learners(entry):
            members = {
                item
                for item in entry.learners
                if rules.should_remove_learner(item.name, replica.state, view)
            }
            return {"learners": entry.learners - members, "removed": entry.removed | members}

        def add_learner(entry):
            if entry.learners:
                return {}
            self._retired |= {item for item in entry.voters if item.name == member.name}
            return {"learners": frozenset([member])}

        def remove_voter(entry):
            members = set(sorted(entry.voters & self._retired)[:1])
            return {"voters": entry.voters - members, "removed": entry.removed | members}

        if not self._commit_through(source, remove_learners):
            return
        yield
        entry = self._commit_through(source, add_learner)
        if not entry or member not in entry.learners:
            return
        may_remove = rules.may_remove_voter(len(entry.voters), len(self._replicas))
        if may_remove and not self._commit_through(source, remove_voter):
            return
        replica.state, replica.disk = replica.state.mark_stale(decision.reason), None
        log = source.disk.log
        yield
        report, entropy = view.reports[decision.source], self._draw_entropy()
        replica.state = replica.state.join_group(len(log), report, entropy)
        replica.disk, replica.forgotten_writes = RaftDisk(member, log[:1]), None
        replica.etcd = RaftProcess(replica.disk, replica.state.epoch)
        replica.memory.check, replica.memory.failed_start_count = rules.Check.VERIFIED, 0

    def _advance_to_voter(self, replica):
        member = replica.disk.member

        def promote_learner(entry):
            promoted = entry.learners & {member}
            return {"voters": entry.voters | promoted, "learners": entry.learners - promoted}

        if replica.memory.is_voter:
            return
        leader = self._find_leader(replica)
        if leader and member in leader.etcd.membership.removed:
            replica.stop_etcd()
        elif member in replica.etcd.membership.learners:
            self._commit_through(replica, promote_learner)
        elif member in replica.etcd.membership.voters and self._commit_through(replica):
            replica.memory.is_voter, replica.memory.failed_start_count = True, 0
            replica.state = replace(replica.state, is_learner=False)
            replica.is_damaged = replica.forgotten_writes is not None

    def _draw_entropy(self):
        return Entropy(self._rng.randbytes(8), next(self._serial_numbers))
