"""What an operator can do to a group of replicas. A refusal is a `ConfigError`."""

import asyncio
import contextlib
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from pathlib import Path

import msgspec

from hearthline.config import ConfigError
from hearthline.replica import membership
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.consistency import ComparisonError, find_inconsistency
from hearthline.replica.group import Group
from hearthline.replica.rules import count_majority
from hearthline.replica.state import create_first_epoch
from hearthline.replica.supervisor import draw_entropy
from hearthline.store.interface import StoreUnavailableError
from hearthline.store.witness.messages import Phase, SupervisorStatus

BOOTSTRAP_TIMEOUT_S = 30.0
_LEADER_SEARCH_COUNT = 4
_LEADER_SEARCH_INTERVAL_S = 0.5
_POLL_INTERVAL_S = 0.05
_LOG_CHECK_TIMEOUT_S = 600.0
_LOG_CHECK_POLL_INTERVAL_S = 0.5


@dataclass(frozen=True, slots=True)
class GroupStatus:
    leader_name: str | None
    statuses: dict[str, SupervisorStatus | None]
    inconsistency: str | None
    """How the voters' data differ from each other, or from what a router has seen."""
    comparison_error: str | None
    """Why the data could not be compared, or how etcd's voters differ from the configuration."""
    replacement_names: Collection[str]
    """The replicas that have yet to take the vote of one that the configuration has dropped."""

    @property
    def is_healthy(self) -> bool:
        do_all_vote = all(item and item.phase is Phase.VOTER for item in self.statuses.values())
        error = self.inconsistency or self.comparison_error
        return bool(self.leader_name and do_all_vote and not error)

    def do_others_vote(self, excluded_names: Collection[str], own_name: str) -> bool:
        """Return whether the other replicas vote.

        Of `excluded_names`, only `own_name` and the pending replacements need not vote. The leader
        may be among them, so this does not need to find it. A majority of the supervisors must run,
        because a restarted replica waits for those.
        """
        running_names = {own_name, *(name for name, item in self.statuses.items() if item)}
        if len(running_names) < count_majority(len(self.statuses)):
            return False
        skipped_names = {own_name, *self.replacement_names}.intersection(excluded_names)
        others = (item for name, item in self.statuses.items() if name not in skipped_names)
        return all(item and item.phase is Phase.VOTER for item in others)


async def bootstrap_group(config: SupervisorConfig) -> None:
    """Create a new, empty journal. Every supervisor must be running, with an empty disk."""
    async with Group(config) as group:
        deadline = asyncio.get_running_loop().time() + BOOTSTRAP_TIMEOUT_S
        generation = 0
        for replica in config.replicas:
            while not (status := await group.fetch_supervisor_status(replica)):
                if asyncio.get_running_loop().time() > deadline:
                    address = replica.supervisor_address
                    raise ConfigError(
                        f"the supervisor of {replica.name} at {address} is unreachable"
                    )
                await asyncio.sleep(_POLL_INTERVAL_S)
            if not status.is_empty:
                raise ConfigError(f"{replica.name} has data, so the group is already bootstrapped")
            generation = max(generation, status.generation)
        body = msgspec.json.encode(create_first_epoch(generation, draw_entropy()))
        results = await asyncio.gather(
            *(group.send_command(replica, "bootstrap", body) for replica in config.replicas),
            return_exceptions=True,
        )
    if errors := [str(result) for result in results if isinstance(result, BaseException)]:
        raise ConfigError("; ".join(errors))


async def force_recovery(config: SupervisorConfig) -> str:
    """Start a new journal from replica `config.name`. Commits that it lacks are lost.

    Return a warning if it has lost entries of its own log too.
    """
    deadline = asyncio.get_running_loop().time() + _LOG_CHECK_TIMEOUT_S
    while True:
        description = await describe_group(config)
        if description.leader_name and not description.inconsistency:
            raise ConfigError(f"{description.leader_name} is the leader, so no recovery is needed")
        names = [s.name for s in description.statuses.values() if s and s.is_position_unchecked]
        if not names or description.inconsistency:
            break
        if asyncio.get_running_loop().time() > deadline:
            raise ConfigError(f"{names[0]} has not checked its log yet; wait for it, or stop it")
        await asyncio.sleep(_LOG_CHECK_POLL_INTERVAL_S)
    if (own := description.statuses[config.name]) and not description.inconsistency:
        indexes = await _fetch_candidate_indexes(config, own, description.statuses.values())
        own_index = indexes.get(config.name, (own.generation, 0, 0, True))
        if own_index < max(indexes.values(), default=own_index):
            best_name = max(indexes, key=indexes.__getitem__)
            best, advice = description.statuses[best_name], f"pass --name {best_name}"
            if own.position and best and not best.position:
                advice = (
                    f"stop it to lose the writes from index {own_index[2]} to "
                    f"{indexes[best_name][2]}, or to lose its damaged entries instead, {advice}"
                )
            raise ConfigError(f"{best_name} has a more advanced log; {advice}")
    async with Group(config) as group:
        return await group.send_command(config.own_replica, "force-recovery", b"{}")


async def _fetch_candidate_indexes(
    config: SupervisorConfig, own: SupervisorStatus, statuses: Iterable[SupervisorStatus | None]
) -> dict[str, tuple[int, int, int, bool]]:
    """Return by name the generation, a term, an index, and whether the database is intact.

    Replicas that stay in different epochs have forked, and then the operator chooses.
    The logs' ends decide, as in an election. If one is unknown, the commit indexes do, which can
    be 0.4 s old. Those are in order whatever their terms, which a damaged log overstates.
    """
    peers = [each for each in statuses if each and each.epoch_number == own.epoch_number]
    positions = {e.name: position for e in peers if (position := e.position or e.damaged_position)}
    log_ends = {name: (0, index) for name, (_, index) in positions.items()}
    with contextlib.suppress(ConfigError, msgspec.ValidationError):
        async with Group(config) as group:
            log_ends = {
                name: msgspec.json.decode(
                    await group.send_command(config.get_replica(name), "log-end", b"{}"),
                    type=tuple[int, int],
                )
                for name in positions
            }
    return {
        each.name: (each.generation, *log_ends[each.name], bool(each.position))
        for each in peers
        if each.name in positions
    }


async def restore_group(config: SupervisorConfig, backup_path: Path, may_replace: bool) -> None:
    """Start a new journal from a backup, on replica `config.name`. The others then rejoin."""
    if not may_replace:
        await check_group_is_empty(config)
    with backup_path.open("rb") as backup:
        async with Group(config) as group:
            await group.send_command(config.own_replica, "restore", backup)


async def check_group_is_empty(config: SupervisorConfig) -> None:
    async with Group(config) as group:
        for replica in config.replicas:
            status = await group.fetch_supervisor_status(replica)
            if not (status and status.is_empty):
                raise ConfigError(
                    f"{replica.name} {'has data' if status else 'is unreachable'}; pass "
                    "--accept-data-loss to discard every write since the backup"
                )


async def find_leader(config: SupervisorConfig) -> str | None:
    async with Group(config) as group:
        leader = await group.find_leader()
    return leader[0] if leader else None


async def describe_group(config: SupervisorConfig) -> GroupStatus:
    async with Group(config) as group:
        for _ in range(_LEADER_SEARCH_COUNT):
            leader, responses = await asyncio.gather(
                group.find_leader(),
                asyncio.gather(*map(group.fetch_supervisor_status, config.replicas)),
            )
            present = [status for status in responses if status]
            # If all have just committed, a search without a result met an election or a slow reply.
            if leader or sum(each.phase is Phase.VOTER for each in present) < len(responses):
                break
            await asyncio.sleep(_LEADER_SEARCH_INTERVAL_S)
        inconsistency = next((status.regression for status in present if status.regression), None)
        comparison_error = None
        if leader and not inconsistency:
            voter_names = [status.name for status in present if status.phase is Phase.VOTER]
            try:
                inconsistency = await find_inconsistency(group, voter_names)
            except ComparisonError as error:
                comparison_error = str(error)
        mismatch, replacement_names = await _find_unlisted_voters(config, group, present)
    statuses = dict(zip((replica.name for replica in config.replicas), responses, strict=True))
    leader_name, comparison_error = leader[0] if leader else None, comparison_error or mismatch
    return GroupStatus(leader_name, statuses, inconsistency, comparison_error, replacement_names)


async def _find_unlisted_voters(
    config: SupervisorConfig, group: Group, statuses: list[SupervisorStatus]
) -> tuple[str | None, Collection[str]]:
    """Return a description of the unlisted voters, and the names of their pending replacements.

    Any voter is asked, because the leader itself can be unlisted.
    """
    if not (name := next((each.name for each in statuses if each.phase is Phase.VOTER), None)):
        return None, ()
    try:
        members = await membership.list_members(group.get_endpoint(name))
    except StoreUnavailableError as error:
        return f"cannot list etcd's members: {error}", ()
    replacement_names = membership.list_pending_replacements(members, config)
    return membership.describe_mismatch(members, config), replacement_names
