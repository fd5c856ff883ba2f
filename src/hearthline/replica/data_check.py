"""Compares this replica's database with the others'. etcd itself never verifies a stored value.

The supervisors hash the files. Only if those differ does etcd's own hash decide. A member applies
no write while it computes that, so the members are then asked one after another.
"""

import asyncio
import contextlib
import enum
import logging
import random
from collections.abc import Callable, Iterable, Mapping, Sequence

import msgspec

from hearthline.config import ConfigError
from hearthline.replica import database_scan, membership
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.consistency import (
    Digest,
    fetch_digest,
    fetch_file_digest,
    wait_while_responsive,
)
from hearthline.replica.group import Group
from hearthline.replica.rules import count_majority
from hearthline.replica.state import PeerReport
from hearthline.store.etcd.maintenance import fetch_status
from hearthline.store.interface import StoreFullError, StoreUnavailableError

_logger = logging.getLogger(__name__)
_MAX_FILE_ATTEMPT_COUNT = 3
_MAX_ATTEMPT_COUNT = 2
"""A compaction can overtake a comparison."""


class Verdict(enum.Enum):
    INTACT = enum.auto()
    """A majority of the replicas, or of the voters, has the same data."""
    DAMAGED = enum.auto()
    """A scan has found damage, or a majority of the replicas agree on other data."""
    DISPUTED = enum.auto()
    """Some replica has other data, and no majority has the same."""
    UNKNOWN = enum.auto()


class DataCheck:
    """Scans and hashes this replica's database, and decides whether it is damaged."""

    def __init__(
        self,
        config: SupervisorConfig,
        group: Group,
        get_reports: Callable[[], Mapping[str, PeerReport]] = dict,
    ) -> None:
        self._config, self._group, self._get_reports = config, group, get_reports

    async def scan_own_data(self) -> Verdict:
        """Scan this replica's database for damaged values.

        Damage that every voter shares has no intact copy, so it counts against none of them.
        """
        own_name = self._config.name
        endpoint = self._group.get_endpoint(own_name)
        try:
            if not (damage := await database_scan.scan_member(self._config, endpoint)):
                return Verdict.INTACT
            for name in () if await self._is_sole_voter() else self._list_other_names():
                if not await self._compare_pair_with_retry(own_name, name):
                    return Verdict.DAMAGED
            await database_scan.repair_damage(endpoint, damage)
        except StoreFullError:
            return Verdict.INTACT  # Only a router clears a space alarm, so the member must serve.
        except StoreUnavailableError as error:
            _logger.warning("cannot scan the database", extra={"error": str(error)})
        return Verdict.UNKNOWN

    async def check_own_data(self) -> Verdict:
        """Compare this replica's hash with the others'.

        A compaction can disturb one hash, so `DAMAGED` takes two comparisons.
        """
        verdict = await self._compare_with_others()
        return await self._compare_with_others() if verdict is Verdict.DAMAGED else verdict

    async def check_source(self, source_name: str, other_names: Iterable[str]) -> bool:
        """Raise `StoreUnavailableError` unless the data of `source_name` may be copied.

        That needs equal data on a majority, if any of the replicas `other_names` serves. Whoever
        receives the copy also scans it. Return whether the data were compared.
        """
        results, candidate_names = {}, set(other_names) - {source_name}
        if serving_names := await self._group.probe_members(candidate_names):
            majority = await self._count_majority(source_name)
            for name in (*serving_names, *candidate_names.difference(serving_names)):
                results[name] = await self._compare_pair_with_retry(source_name, name)
                if 1 + sum(map(bool, results.values())) >= majority:
                    return True
        if differing_names := [name for name in results if results[name] is False]:
            names = ", ".join(differing_names)
            raise StoreUnavailableError(f"the data of {source_name} and of {names} differ")
        if results:
            raise StoreUnavailableError(f"cannot compare the data of {source_name} with another's")
        return False

    async def is_majority_behind(self, cluster_id: int, revision: int) -> bool:
        """Return whether a majority is below `revision` after a commit, given that this one is."""
        behind_count = 1
        for name in self._list_other_names():
            with contextlib.suppress(ConfigError, StoreUnavailableError):
                digest = await self._fetch_digest(name, 0)
                behind_count += digest.cluster_id == cluster_id and digest.revision < revision
            if behind_count >= count_majority(len(self._config.replicas)):
                return True
        return False

    async def is_equal_to_all(self) -> bool:
        """Return whether every other replica has the same data."""
        for name in reversed(self._list_other_names()):
            if not await self._compare_pair(self._config.name, name):
                return False
        return True

    async def _is_sole_voter(self) -> bool:
        return await self._count_voters(self._config.name) == 1

    async def _count_voters(self, name: str) -> int:
        members = await membership.list_members(self._group.get_endpoint(name))
        return sum(not member.is_learner for member in members)

    async def _count_majority(self, name: str) -> int:
        """Return the size of a majority of the voters.

        After a restore, etcd has fewer voters than there are replicas.
        """
        return count_majority(min(await self._count_voters(name), len(self._config.replicas)))

    async def _compare_with_others(self) -> Verdict:
        equal_count, differing_names = 1, []
        majority = count_majority(len(self._config.replicas))
        try:
            if await self._is_sole_voter():
                return Verdict.INTACT
            for name in self._list_other_names():
                is_equal = await self._compare_pair(self._config.name, name)
                if (equal_count := equal_count + bool(is_equal)) >= majority:
                    return Verdict.INTACT
                if is_equal is False:
                    differing_names.append(name)
            if not differing_names:
                is_majority = equal_count >= await self._count_majority(self._config.name)
                return Verdict.INTACT if is_majority else Verdict.UNKNOWN
            while len(differing_names) >= majority:
                name, *differing_names = differing_names
                names = [name, *[n for n in differing_names if await self._compare_pair(name, n)]]
                if len(names) >= majority and self._is_authoritative(names):
                    return Verdict.DAMAGED
        except StoreUnavailableError:
            return Verdict.UNKNOWN
        return Verdict.DISPUTED

    def _is_authoritative(self, names: Sequence[str]) -> bool:
        """Return whether the equal data of the replicas `names` may replace this replica's.

        A copy shares the damage of its source, so two of them must be independent.
        """
        reports = self._get_reports()
        present = [reports[name] for name in names if name in reports]
        independent_count = sum(not each.is_unconfirmed_copy for each in present)
        return independent_count >= 2 and any(each.is_voter for each in present)

    def _list_other_names(self) -> list[str]:
        """Return the other replicas in random order, with those likely to respond first."""
        names, reports = [each.name for each in self._config.other_replicas], self._get_reports()
        likely_names = {name for name, each in reports.items() if each.is_voter or each.is_private}
        return sorted(names, key=lambda name: (name not in likely_names, random.random()))

    async def _compare_pair_with_retry(self, first_name: str, second_name: str) -> bool | None:
        for _ in range(_MAX_ATTEMPT_COUNT):
            if is_equal := await self._compare_pair(first_name, second_name):
                break
        return is_equal

    async def _compare_pair(self, first_name: str, second_name: str) -> bool | None:
        """Return whether the two replicas have the same data, or None if that is unknown."""
        if await self._has_equal_files(first_name, second_name):
            return True
        try:
            revision = (await self._fetch_digest(first_name, 0)).revision
            second = await self._fetch_digest(second_name, revision)
            first = await self._fetch_digest(first_name, revision)
        except (ConfigError, StoreUnavailableError):
            return None
        if first.cluster_id != second.cluster_id:
            return None
        # Each barrier follows the previous one in the log, so equal replicas' revisions rise.
        if not revision <= second.revision <= first.revision:
            return False
        if first.compact_revision != second.compact_revision:
            return None
        return first.hash == second.hash

    async def _has_equal_files(self, first_name: str, second_name: str) -> bool:
        """Compare the files' hashes, which delays no commit. False proves no difference."""
        names = first_name, second_name
        for _ in range(_MAX_FILE_ATTEMPT_COUNT):
            if not all(map(self._can_hash_file, names)):
                break
            with contextlib.suppress(ConfigError, StoreUnavailableError):
                revision = (await self._fetch_digest(first_name, 0)).revision
                first, second = await asyncio.gather(
                    *(self._fetch_digest(name, revision, is_of_file=True) for name in names)
                )
                if first.compact_revision == second.compact_revision <= revision:
                    if (last_revision := first.revision) < second.revision:
                        last_revision = (await self._fetch_digest(first_name, 0)).revision
                    is_equal = (first.cluster_id, first.hash) == (second.cluster_id, second.hash)
                    return is_equal and revision <= second.revision <= last_revision
        return False

    def _can_hash_file(self, name: str) -> bool:
        if not (report := self._get_reports().get(name)):
            return name == self._config.name
        return report.has_file_digest and (report.is_voter or report.is_private)

    async def _fetch_digest(self, name: str, revision: int, *, is_of_file: bool = False) -> Digest:
        report = self._get_reports().get(name)
        if report and report.is_isolated:
            raise StoreUnavailableError(f"{name} has yet to admit its peers")
        if is_of_file and name == self._config.name:
            return await fetch_file_digest(self._config, self._group, revision)
        if not (is_of_file or (report and report.is_private)):
            endpoint = self._group.get_endpoint(name)
            if not ((status := await fetch_status(endpoint)) and status.leader):
                raise StoreUnavailableError(f"{name} has no leader")
            return await fetch_digest(self._group, name, revision)

        async def is_reporting() -> bool:
            return name in self._get_reports()

        path = "file-digest" if is_of_file else "digest"
        call = self._group.send_command(self._config.get_replica(name), path, b"%d" % revision)
        response = await wait_while_responsive(call, is_reporting, f"the supervisor of {name}")
        return msgspec.json.decode(response, type=Digest)
