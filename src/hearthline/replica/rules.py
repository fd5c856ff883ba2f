"""Whether a replica's etcd may run. No I/O. docs/journal.md states the fault model.

Raft is correct if no disk forgets, so these rules only detect forgetting:

1. A stale disk never starts. Its replica rejoins as a new member, once there is a leader.
2. Any other disk is first compared with every witness. Only then does it add an incarnation, which
   a majority stores before etcd starts. In the other order, a stale disk could hide its rollback.
3. An absent replica may be the only witness of a rollback, and its etcd may still run. So a start
   without a leader advances the peer epoch, which that replica enters only if the histories agree.
4. etcd takes a damaged log for a shorter one. So before each start it replays the log in isolation,
   and must reach the index that it had synced.
5. No rejoin lowers etcd's quorum below a majority of the configured replicas.
6. No history shows a loss of the last moments. So only the most advanced majority holds an
   election, and none serves or overwrites another log if it is behind the routers' revision.
7. Routers that have lost power lack that revision's last 0.2 s. A start of all replicas then first
   waits for more than a bare majority, so that it includes two disks of each commit.
"""

import enum
from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass

from hearthline.replica.state import PeerReport, ReplicaState
from hearthline.store.witness.histories import get_generation, list_forks

WITNESS_TIMEOUT_S = 5.0
"""How long a start waits for every witness."""

ROUTER_QUORUM_TIMEOUT_S = 60.0
"""The time after which one router's answer replaces those of half of the routers' machines."""

POWER_LOSS_TIMEOUT_S = 30.0
"""How long a bare majority waits for a further replica, if the routers have lost power too."""

ELECTION_TIMEOUT_S = 15.0
"""How long a start waits for an election among a majority that is running or more advanced."""

ABSENT_STOP_TIMEOUT_S = 10.0
"""How long a planned stop waits for a replica that does not answer, and may be restarting."""

STOP_TIMEOUT_S = 60.0
"""How long it waits for one that answers but does not vote. systemd kills a unit after 90 s."""

MAX_FAILED_STARTS = 2


class Check(enum.Enum):
    """How far this supervisor process has checked its disk, which cannot roll back under it."""

    COMPARING = enum.auto()
    ANNOUNCED = enum.auto()
    VERIFIED = enum.auto()


class LogCheck(enum.Enum):
    """Whether etcd can replay its log up to `ReplicaState.durable_index`."""

    FIRST_PENDING = enum.auto()
    PENDING = enum.auto()
    """etcd has had a leader or has exited since the last check, or that check has failed."""
    PASSED = enum.auto()


@dataclass(frozen=True, slots=True, kw_only=True)
class View:
    """What one supervisor process has observed."""

    replica_count: int
    has_data: bool
    is_etcd_running: bool
    check: Check
    uptime_s: float
    failed_start_count: int
    """Runs of etcd since it was last a voter that failed because of its data."""
    reports: Mapping[str, PeerReport]
    """The reports of the other supervisors that answer now."""
    router_machines: Set[str]
    """The machines from which a router has sent its histories, and has forgotten none."""
    serving_names: Set[str]
    """The other replicas through which a write has just committed, which proves a leader."""
    revoked_serial_numbers: Set[int] = frozenset()
    authority_fingerprints: Set[str] = frozenset()
    """The fingerprints of the journal authorities that this process trusts."""
    machines_with_lost_writes: Set[str] = frozenset()
    """The machines from which a router has answered that it has lost its histories."""
    crashed_machines: Set[str] = frozenset()
    """The `router_machines` whose routers may have forgotten their last commits."""
    regression: str = ""
    """How the serving journal is behind a commit that a router has seen, if it is."""
    peer_address: str = ""
    log_check: LogCheck = LogCheck.PASSED
    log_end: tuple[int, int] = (0, 0)
    ready_s: float = 0.0
    """The time since this process announced its start, or etcd last stopped."""


@dataclass(frozen=True, slots=True)
class Wait:
    reason: str
    needs_router: bool = False


@dataclass(frozen=True, slots=True)
class Announce:
    """Add an incarnation, and advance the epoch in the same write if `needs_gate`."""

    needs_gate: bool


@dataclass(frozen=True, slots=True)
class AdvanceEpoch:
    pass


@dataclass(frozen=True, slots=True)
class CheckLog:
    pass


@dataclass(frozen=True, slots=True)
class Rejoin:
    """Leave the membership through replica `source`, set the data aside and join as a learner."""

    source: str
    reason: str
    should_archive: bool
    """Whether the data may hold commits that the group lacks."""


@dataclass(frozen=True, slots=True)
class Run:
    """Run etcd in the state's epoch."""


Decision = Wait | Announce | AdvanceEpoch | CheckLog | Rejoin | Run


def count_majority(replica_count: int) -> int:
    return replica_count // 2 + 1


def decide_action(state: ReplicaState, view: View) -> Decision:
    """Decide what the supervisor does next. Every decision but `Run` stops a running etcd."""
    if recovering_names := [name for name, each in view.reports.items() if each.is_recovering]:
        return Wait(f"an operator is forcing a recovery from {recovering_names[0]}")
    stale_reason = state.stale_reason if view.has_data else "it is empty"
    source = _choose_source(state, view)
    if source and (reason := stale_reason or _find_rejoin_reason(state, view, source)):
        if address := _find_successor_address(state, view, source):
            return Wait(f"the replica at {address} has replaced this one; stop this service")
        is_replaced = state.generation < get_generation(state.histories)
        has_forked = state.has_forked or _is_gated(state, view.reports[source])
        return Rejoin(source, reason, view.has_data and (is_replaced or has_forked))
    if needs_log_check(state, view):
        return CheckLog()
    if stale_reason:
        requirement = (
            "a leader" if state.histories else "a leader, a restore or the first bootstrap"
        )
        return Wait(f"this disk needs {requirement}, because {stale_reason}")
    if view.regression and (state.regression or not view.is_etcd_running):
        # Raft would overwrite this log, which may be the only one with the missing commits.
        return Wait(f"this disk is kept for a forced recovery, because {view.regression}")
    if view.check is Check.COMPARING:
        return _decide_announcement(state, view, has_leader=bool(source))
    if view.check is Check.ANNOUNCED and not _is_incarnation_stored(state, view):
        return Wait("a majority of the supervisors has yet to store this start")
    if not view.revoked_serial_numbers.isdisjoint(state.peer_serial_numbers):
        return AdvanceEpoch()  # With the secret of this one, a revoked replica can reach etcd.
    retired = state.authority_fingerprints - view.authority_fingerprints
    # A replica that still trusts such an authority would give its holders the next secret too.
    if retired and all(retired.isdisjoint(r.trusted_fingerprints) for r in view.reports.values()):
        return AdvanceEpoch()
    if not source and _should_await_election(state, view):
        return Wait("a majority that is running or more advanced is electing a leader")
    return Run()


def needs_log_check(state: ReplicaState, view: View) -> bool:
    """Return whether the log must be checked before etcd starts.

    A stale disk is checked only without voters, as a candidate for a forced recovery.
    """
    if not view.has_data or view.is_etcd_running or view.log_check is LogCheck.PASSED:
        return False
    has_voters = any(report.is_voter for report in view.reports.values())
    return not state.stale_reason or (view.log_check is LogCheck.FIRST_PENDING and not has_voters)


def needs_revision_check(view: View) -> bool:
    """Return whether a start may form a majority with a disk that has lost its last moments.

    A member that served at once would let writes raise the revision, which hides that loss.
    """
    has_restarted_peer = any(not (r.has_voted or r.is_stale) for r in view.reports.values())
    return has_restarted_peer and not view.serving_names


def needs_leader_probe(state: ReplicaState, reports: Mapping[str, PeerReport]) -> bool:
    """Return whether `View.serving_names` can change the decision for a running etcd."""
    return state.has_forked or bool(list_gated_names(state, reports))


def list_gated_names(state: ReplicaState, reports: Mapping[str, PeerReport]) -> list[str]:
    """Return the replicas that a fork keeps in another epoch."""
    return [name for name, report in reports.items() if _is_gated(state, report)]


def should_remove_learner(name: str, state: ReplicaState, view: View) -> bool:
    """Return whether a rejoining replica removes the learner `name`. etcd allows one learner."""
    is_dead = name not in view.reports and view.uptime_s >= WITNESS_TIMEOUT_S
    return name == state.name or is_dead


def may_remove_voter(voter_count: int, replica_count: int) -> bool:
    """Return whether the others' quorum is still a majority of the configured replicas."""
    return count_majority(voter_count - 1) >= count_majority(replica_count)


def may_stop(
    name: str, reports: Sequence[PeerReport], replica_count: int, waited_s: float, absent_s: float
) -> bool:
    """Return whether the voter `name` ends its planned stop. `reports` are of those that answer.

    `absent_s` is the part of `waited_s` since a majority of the others last answered.
    Voters that wait to stop go in the order of their names. If all wait, the metro shuts down.
    """
    voters, majority = [each for each in reports if each.is_voter], count_majority(replica_count)
    if sum(not each.is_stopping or each.name > name for each in voters) >= majority:
        return True
    if all(each.is_stopping for each in reports):
        return True
    is_absent = len(reports) < majority and absent_s >= ABSENT_STOP_TIMEOUT_S
    return is_absent or waited_s >= STOP_TIMEOUT_S


def _find_successor_address(state: ReplicaState, view: View, source: str) -> str | None:
    """Return the address of a machine that has taken over this replica's name from this one."""
    address = view.reports[source].peer_addresses.get(state.name)
    is_elsewhere = view.has_data and state.is_superseded and address != view.peer_address
    return address if is_elsewhere else None


def _choose_source(state: ReplicaState, view: View) -> str | None:
    """Return a serving replica of the latest generation, whose epoch is known."""
    for name in sorted(view.serving_names):
        report = view.reports.get(name)
        if (
            report
            and not report.is_stale
            and report.epoch.generation == get_generation(state.histories)
        ):
            return name
    return None


def _find_rejoin_reason(state: ReplicaState, view: View, source: str) -> str | None:
    """Return why a disk that is not stale is replaced, given that the group has a leader."""
    if _is_gated(state, view.reports[source]):
        return "the group has continued from a rolled-back disk without it"
    if view.failed_start_count >= MAX_FAILED_STARTS:
        return "etcd does not start from it"
    if state.is_learner and not view.is_etcd_running:
        # A new etcd takes its member ID from any peer. With an outdated one, a restart hangs.
        return "its previous rejoin was interrupted"
    if (
        state.has_forked
        and _do_others_vote(view)
        and not any(r.should_rejoin for name, r in view.reports.items() if name < state.name)
    ):
        return "it ran after a rollback"
    return None


def _decide_announcement(state: ReplicaState, view: View, has_leader: bool) -> Wait | Announce:
    present_count = 1 + len(view.reports)
    if present_count < count_majority(view.replica_count):
        return Wait(f"{present_count} of {view.replica_count} replicas are reachable")
    machines = state.router_machines.union(*(r.router_machines for r in view.reports.values()))
    answered = set(view.router_machines)
    if any(report.has_voted for report in view.reports.values()):
        # That supervisor still has in memory what it witnessed together with these routers.
        answered |= view.machines_with_lost_writes
    elif sum(not r.is_stale for r in view.reports.values()) < count_majority(view.replica_count):
        answered -= view.crashed_machines if view.uptime_s < POWER_LOSS_TIMEOUT_S else set()
    silent = sorted(machines - answered)
    is_replica_silent = present_count < view.replica_count
    needs_gate = is_replica_silent and not has_leader
    is_router_silent = not view.machines_with_lost_writes >= set(silent)
    if (is_router_silent or is_replica_silent) and view.uptime_s < WITNESS_TIMEOUT_S:
        return Wait("comparing this disk with every replica and router")
    is_overdue = answered and view.uptime_s >= ROUTER_QUORUM_TIMEOUT_S
    if needs_gate and 2 * len(silent) > len(machines) and not is_overdue:
        reason = f"a start needs every replica, or the routers on {', '.join(silent)}"
        if not view.machines_with_lost_writes.isdisjoint(silent):
            reason += " with the histories that were in their witness_directory"
        if not view.crashed_machines.isdisjoint(silent):
            reason = (
                f"the routers on {', '.join(silent)} are silent or have lost power, so a start "
                f"waits up to {POWER_LOSS_TIMEOUT_S:.0f} s for one more replica"
            )
        return Wait(reason, needs_router=True)
    return Announce(needs_gate)


def _should_await_election(state: ReplicaState, view: View) -> bool:
    """Return whether this replica's start must wait for an election.

    In a bare majority, the longest log wins. A further voter lets a shorter one overwrite it.
    """
    if view.is_etcd_running or view.ready_s >= ELECTION_TIMEOUT_S:
        return False
    if any(report.is_revision_checked for report in view.reports.values()):
        return False
    preceding_count = sum(
        not report.log_end or (report.log_end, name) > (view.log_end, state.name)
        for name, report in view.reports.items()
        if report.is_candidate and not _is_gated(state, report)
    )
    return preceding_count >= count_majority(view.replica_count)


def _is_incarnation_stored(state: ReplicaState, view: View) -> bool:
    own = state.history
    stored_count = sum(
        copy.incarnation_count == own.incarnation_count and copy.is_prefix_of(own)
        for report in view.reports.values()
        for copy in report.histories
        if own
    )
    return 1 + stored_count >= count_majority(view.replica_count)


def _is_gated(state: ReplicaState, report: PeerReport) -> bool:
    return report.epoch != state.epoch and bool(list_forks(state.histories, report.histories))


def _do_others_vote(view: View) -> bool:
    return sum(report.is_voter for report in view.reports.values()) == view.replica_count - 1
