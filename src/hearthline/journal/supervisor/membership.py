"""Changes to etcd's membership, each made by the replica that it concerns."""

import asyncio
from collections.abc import Callable, Sequence
from urllib.parse import urlsplit

import msgspec

from hearthline.journal.etcd.endpoint import Endpoint
from hearthline.journal.etcd.maintenance import MemberStatus, call_method, fetch_status
from hearthline.journal.supervisor.config import SupervisorConfig
from hearthline.journal.supervisor.etcd_process import format_membership_flags
from hearthline.journal.supervisor.group import REQUEST_TIMEOUT_S, Group

_CATCH_UP_DELAY_S = 0.05


class _Member(msgspec.Struct, frozen=True):
    member_id: int = msgspec.field(name="ID")
    peer_urls: Sequence[str] = msgspec.field(name="peerURLs")
    name: str = ""
    """Empty until the member has started."""
    is_learner: bool = msgspec.field(name="isLearner", default=False)

    def get_replica_name(self, config: SupervisorConfig) -> str:
        names = {replica.peer_address: replica.name for replica in config.replicas}
        return names.get(urlsplit(self.peer_urls[0]).netloc) or self.name or f"{self.member_id:x}"


class _Membership(msgspec.Struct):
    members: Sequence[_Member] = ()


async def remove_members(
    voter: Endpoint, config: SupervisorConfig, should_remove: Callable[[str, bool], bool]
) -> None:
    """Remove each member for whose replica name and learner flag `should_remove` is true."""
    for member in await _call_cluster(voter, b"list"):
        if should_remove(member.get_replica_name(config), member.is_learner):
            await _call_cluster(voter, b"remove", ID=member.member_id)


async def has_own_member(voter: Endpoint, config: SupervisorConfig) -> bool:
    members = await _call_cluster(voter, b"list")
    return any(member.get_replica_name(config) == config.name for member in members)


async def add_learner(
    voter: Endpoint, config: SupervisorConfig, peer_url: str
) -> tuple[int, list[str]]:
    """Return the new member's join index, and the flags for its first start."""
    members = await _call_cluster(voter, b"add", peerURLs=[peer_url], isLearner=True)
    status = await call_method(voter, b"maintenance/status", {}, MemberStatus)
    peer_urls = {member.get_replica_name(config): member.peer_urls[0] for member in members}
    return status.raft_index, format_membership_flags("existing", peer_urls)


async def update_peer_url(voter: Endpoint, member_id: int, peer_url: str) -> None:
    """List the member under `peer_url`, if its disk has moved there from another address."""
    for member in await _call_cluster(voter, b"list"):
        if member.member_id == member_id and peer_url not in member.peer_urls:
            await _call_cluster(voter, b"update", ID=member_id, peerURLs=[peer_url])


async def promote_if_caught_up(group: Group, name: str) -> None:
    """Promote only at the leader's commit index: etcd itself accepts 90% of the log."""
    if not (leader := await group.find_leader()):
        return
    leader_name, leader_status = leader
    deadline = asyncio.get_running_loop().time() + REQUEST_TIMEOUT_S
    while asyncio.get_running_loop().time() < deadline:
        own = await fetch_status(group.get_endpoint(name))
        if own and own.raft_applied_index >= leader_status.raft_index:
            endpoint = group.get_endpoint(leader_name)
            await _call_cluster(endpoint, b"promote", ID=own.header.member_id)
            return
        await asyncio.sleep(_CATCH_UP_DELAY_S)


async def _call_cluster(voter: Endpoint, action: bytes, **parameters: object) -> Sequence[_Member]:
    method = b"cluster/member/" + action
    return (await call_method(voter, method, parameters, _Membership, REQUEST_TIMEOUT_S)).members
