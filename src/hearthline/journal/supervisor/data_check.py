"""Compares this replica's database with the others'. etcd itself never verifies a stored value.

A member applies no write while it hashes its data, so the members are asked one after another.
"""

import enum
import random
from collections.abc import Callable, Iterable, Mapping

import msgspec

from hearthline.config import ConfigError
from hearthline.journal.etcd.maintenance import fetch_status
from hearthline.journal.store import StoreUnavailableError
from hearthline.journal.supervisor import membership
from hearthline.journal.supervisor.config import SupervisorConfig
from hearthline.journal.supervisor.consistency import Digest, fetch_digest, wait_while_responsive
from hearthline.journal.supervisor.group import Group
from hearthline.journal.supervisor.rules import count_majority
from hearthline.journal.supervisor.state import PeerReport

_MAX_ATTEMPT_COUNT = 2
"""A compaction can overtake a comparison."""


class Verdict(enum.Enum):
    INTACT = enum.auto()
    """Another replica has the same data, or there is no other voter."""
    DAMAGED = enum.auto()
    """A majority of the replicas agree on other data."""
    DISPUTED = enum.auto()
    """Some replica has other data, and none has the same."""
    UNKNOWN = enum.auto()


class DataCheck:
    def __init__(
        self,
        config: SupervisorConfig,
        group: Group,
        get_reports: Callable[[], Mapping[str, PeerReport]] = dict,
    ) -> None:
        self._config, self._group, self._get_reports = config, group, get_reports

    async def check_own_data(self) -> Verdict:
        """A compaction can disturb one hash, so `DAMAGED` takes two comparisons."""
        verdict = await self._compare_with_others()
        return await self._compare_with_others() if verdict is Verdict.DAMAGED else verdict

    async def check_source(self, source_name: str, other_names: Iterable[str]) -> None:
        """Raise `StoreUnavailableError` unless the data of `source_name` may be copied.

        That needs equal data on one of the replicas `other_names`, if any of them serves.
        """
        results = {}
        for name in await self._group.probe_members(set(other_names) - {source_name}):
            for _ in range(_MAX_ATTEMPT_COUNT):
                results[name] = await self._compare_pair(source_name, name)
                if results[name]:
                    return
        if differing_names := [name for name in results if results[name] is False]:
            names = ", ".join(differing_names)
            raise StoreUnavailableError(f"the data of {source_name} and of {names} differ")
        if results:
            raise StoreUnavailableError(f"cannot compare the data of {source_name} with another's")

    async def _compare_with_others(self) -> Verdict:
        own_name, differing_names = self._config.name, []
        try:
            members = await membership.list_members(self._group.get_endpoint(own_name))
        except StoreUnavailableError:
            return Verdict.UNKNOWN
        if sum(not member.is_learner for member in members) == 1:
            return Verdict.INTACT
        for name in self._list_other_names():
            if is_equal := await self._compare_pair(own_name, name):
                return Verdict.INTACT
            if is_equal is False:
                differing_names.append(name)
        majority = count_majority(len(self._config.replicas))
        for index, name in enumerate(
            differing_names[: max(0, len(differing_names) - majority + 1)]
        ):
            results = [await self._compare_pair(name, n) for n in differing_names[index + 1 :]]
            if 1 + results.count(True) >= majority:
                return Verdict.DAMAGED
        return Verdict.DISPUTED if differing_names else Verdict.UNKNOWN

    def _list_other_names(self) -> list[str]:
        """In random order, except that those which are likely to respond come first."""
        names, reports = [each.name for each in self._config.other_replicas], self._get_reports()
        likely_names = {name for name, each in reports.items() if each.is_voter or each.is_private}
        return sorted(names, key=lambda name: (name not in likely_names, random.random()))

    async def _compare_pair(self, first_name: str, second_name: str) -> bool | None:
        """Return whether the two replicas have the same data, or None if that is unknown."""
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

    async def _fetch_digest(self, name: str, revision: int) -> Digest:
        if not ((report := self._get_reports().get(name)) and report.is_private):
            endpoint = self._group.get_endpoint(name)
            if not ((status := await fetch_status(endpoint)) and status.leader):
                raise StoreUnavailableError(f"{name} has no leader")
            return await fetch_digest(self._config, self._group, name, revision)

        async def is_reporting() -> bool:
            return name in self._get_reports()

        call = self._group.send_command(self._config.get_replica(name), "digest", b"%d" % revision)
        response = await wait_while_responsive(call, is_reporting, f"the supervisor of {name}")
        return msgspec.json.decode(response, type=Digest)
