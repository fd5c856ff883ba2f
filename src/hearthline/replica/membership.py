"""Changes to etcd's membership, each made by the replica that it concerns.

etcd has no conditional change, but allows only one learner. So a replica removes a voter only while
it is that learner, and two cannot both count on the same spare voter. A paused learner can lose
that role before its removal arrives, so every rejoin removes the voter that was retired first.
"""

import asyncio
import ipaddress
from collections.abc import Callable, Sequence
from urllib.parse import urlsplit

import msgspec

from hearthline.replica.config import SupervisorConfig
from hearthline.replica.etcd_process import format_membership_flags, format_peer_url
from hearthline.replica.group import REQUEST_TIMEOUT_S, Group
from hearthline.replica.rules import may_remove_voter
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.etcd.maintenance import (
    MemberStatus,
    call_method,
    commit_barrier,
    fetch_status,
)
from hearthline.store.etcd.schema import Method
from hearthline.store.interface import StoreUnavailableError

_CATCH_UP_DELAY_S = 0.05
_PENDING_NUMBER = 0xFF
"""The `retirement_number` of a voter that is still choosing one, as in the bakery algorithm."""


class _Member(msgspec.Struct, frozen=True):
    member_id: int
    peer_urls: Sequence[str]
    name: str = ""
    """Empty until the member has started."""
    is_learner: bool = False

    @property
    def retirement_number(self) -> int:
        """Rises with each voter that gives up its URL, and so counts as down. 0 for any other."""
        url = urlsplit(self.peer_urls[0])
        return ipaddress.IPv4Address(url.hostname).packed[1] if url.port == 0 else 0

    def get_replica_name(self, config: SupervisorConfig) -> str:
        if self.retirement_number:
            return f"retired-{self.member_id:x}"
        names = {replica.peer_address: replica.name for replica in config.replicas}
        return names.get(urlsplit(self.peer_urls[0]).netloc) or self.name or f"{self.member_id:x}"


class _Membership(msgspec.Struct):
    members: Sequence[_Member] = ()


async def list_members(voter: Endpoint) -> Sequence[_Member]:
    return await _call_cluster(voter, Method.LIST_MEMBERS, REQUEST_TIMEOUT_S)


def describe_mismatch(members: Sequence[_Member], config: SupervisorConfig) -> str | None:
    """Return which voters `config` does not list, if any."""
    if not (unlisted := _list_unlisted_voters(members, config)):
        return None
    names = ", ".join(member.get_replica_name(config) for member in unlisted)
    return (
        f"etcd has voters that `replicas` does not list: {names}. They are removed once every "
        "replica votes; start each with the same `replicas`"
    )


def list_pending_replacements(members: Sequence[_Member], config: SupervisorConfig) -> set[str]:
    """Return the replicas that are no voters yet, if etcd still has a voter that they replace.

    Otherwise return those without any member, as after a restore. The others are rejoining.
    """
    names = {replica.name for replica in config.replicas}
    if all(member.retirement_number for member in _list_unlisted_voters(members, config)):
        return names.difference(*((each.name, each.get_replica_name(config)) for each in members))
    voter_names = {member.get_replica_name(config) for member in members if not member.is_learner}
    return names - voter_names


async def remove_unlisted_voter(
    voter: Endpoint, config: SupervisorConfig, timeout_s: float
) -> None:
    """Remove one voter that `config` does not list, if all that it lists are voters too."""
    members = await list_members(voter)
    names = {member.get_replica_name(config) for member in members if not member.is_learner}
    if names >= {replica.name for replica in config.replicas}:
        for member in _list_unlisted_voters(members, config)[:1]:
            await _call_cluster(voter, Method.REMOVE_MEMBER, timeout_s, member_id=member.member_id)


async def prepare_join(
    voter: Endpoint,
    config: SupervisorConfig,
    should_remove_learner: Callable[[str], bool],
    timeout_s: float,
) -> None:
    """Free the learner's slot, or raise `StoreUnavailableError` if a replica is using it."""
    for member in await list_members(voter):
        if member.is_learner:
            if not should_remove_learner(name := member.get_replica_name(config)):
                raise StoreUnavailableError(f"{name} is rejoining, and etcd allows one learner")
            await _call_cluster(voter, Method.REMOVE_MEMBER, timeout_s, member_id=member.member_id)


async def check_not_replaced(voter: Endpoint, config: SupervisorConfig) -> None:
    """Raise `StoreUnavailableError` if a rejoin would remove a voter with another name."""
    for member in _list_replaced_members(await list_members(voter), config):
        if (name := member.get_replica_name(config)) != config.name != member.name:
            raise StoreUnavailableError(
                f"{name} has replaced this one; stop this service, or empty its data_directory"
            )


async def has_own_member(voter: Endpoint, config: SupervisorConfig) -> bool:
    members = await list_members(voter)
    return any(member.get_replica_name(config) == config.name for member in members)


async def add_learner(
    voter: Endpoint, config: SupervisorConfig, peer_url: str, timeout_s: float
) -> tuple[int, list[str]]:
    """Replace this replica's member. Return the join index, and the flags for the first start.

    A leader silently drops a change until it has finished with the previous one, which can be after
    that one's response. A commit in between waits for that.
    """
    for member in _list_replaced_members(await list_members(voter), config):
        members = await _retire_member(voter, member, _PENDING_NUMBER, timeout_s)
        numbers = {0, *(each.retirement_number for each in members)} - {_PENDING_NUMBER}
        await commit_barrier(voter, timeout_s)
        await _retire_member(voter, member, min(1 + max(numbers), _PENDING_NUMBER - 1), timeout_s)
        await commit_barrier(voter, timeout_s)
    members = await _call_cluster(
        voter, Method.ADD_MEMBER, timeout_s, peer_urls=[peer_url], is_learner=True
    )
    while retired := _find_next_removal(members, config):  # An earlier rejoin can have left one.
        await commit_barrier(voter, timeout_s)
        members = await _call_cluster(
            voter, Method.REMOVE_MEMBER, timeout_s, member_id=retired.member_id
        )
    status = await call_method(voter, Method.STATUS, {}, MemberStatus, timeout_s)
    peer_urls = {member.get_replica_name(config): member.peer_urls[0] for member in members}
    return status.raft_index, format_membership_flags("existing", peer_urls)


async def update_peer_url(voter: Endpoint, member_id: int, peer_url: str, timeout_s: float) -> None:
    """List the member under `peer_url`, if its disk has moved there from another address."""
    for member in await list_members(voter):
        if member.member_id == member_id and peer_url not in member.peer_urls:
            await _call_cluster(
                voter, Method.UPDATE_MEMBER, timeout_s, member_id=member_id, peer_urls=[peer_url]
            )


async def promote_if_caught_up(group: Group, name: str) -> None:
    """Promote only at the leader's commit index: etcd itself accepts 90% of the log."""
    if not (leader := await group.find_leader()):
        return
    leader_name, leader_status = leader
    timeout_s = group.get_write_timeout_s()
    deadline = asyncio.get_running_loop().time() + timeout_s
    while asyncio.get_running_loop().time() < deadline:
        own = await fetch_status(group.get_endpoint(name))
        if own and own.raft_applied_index >= leader_status.raft_index:
            endpoint = group.get_endpoint(leader_name)
            await _call_cluster(
                endpoint, Method.PROMOTE_MEMBER, timeout_s, member_id=own.header.member_id
            )
            return
        await asyncio.sleep(_CATCH_UP_DELAY_S)


async def _retire_member(
    voter: Endpoint, member: _Member, number: int, timeout_s: float
) -> Sequence[_Member]:
    host = ipaddress.IPv4Address(127 << 24 | number << 16 | member.member_id & 0xFFFF)
    retired_url = format_peer_url(f"{host}:0")  # Unique, and nothing listens on port 0.
    return await _call_cluster(
        voter, Method.UPDATE_MEMBER, timeout_s, member_id=member.member_id, peer_urls=[retired_url]
    )


def _list_replaced_members(members: Sequence[_Member], config: SupervisorConfig) -> list[_Member]:
    """Return this replica's members. Under a new name, return the voter that it will remove."""
    own_members = [
        member
        for member in members
        if member.get_replica_name(config) == config.name
        or (member.retirement_number == _PENDING_NUMBER and member.name == config.name)
    ]
    predecessors = _list_removable_voters(members, config)[:1]
    return own_members or [member for member in predecessors if not member.retirement_number]


def _find_next_removal(members: Sequence[_Member], config: SupervisorConfig) -> _Member | None:
    """Return the voter that was retired first, if that order is final and it can be spared."""
    if any(member.retirement_number == _PENDING_NUMBER for member in members):
        return None
    return next((m for m in _list_removable_voters(members, config) if m.retirement_number), None)


def _list_removable_voters(members: Sequence[_Member], config: SupervisorConfig) -> list[_Member]:
    voter_count = sum(not member.is_learner for member in members)
    is_redundant = may_remove_voter(voter_count, len(config.replicas))
    return _list_unlisted_voters(members, config) if is_redundant else []


def _list_unlisted_voters(members: Sequence[_Member], config: SupervisorConfig) -> list[_Member]:
    """Return the voters that `config` does not list.

    A delayed removal must name the same member as a later one, so the order is stable.
    """
    names = {replica.name for replica in config.replicas}
    unlisted = (m for m in members if not m.is_learner and m.get_replica_name(config) not in names)
    return sorted(unlisted, key=lambda each: (each.retirement_number or 0x100, each.member_id))


async def _call_cluster(
    voter: Endpoint, method: Method, timeout_s: float, **parameters: object
) -> Sequence[_Member]:
    return (await call_method(voter, method, parameters, _Membership, timeout_s)).members
