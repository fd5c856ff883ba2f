"""Changes to etcd's membership, each made through the leader by the replica that it concerns."""

import contextlib
from collections.abc import AsyncIterator, Sequence

import msgspec

from hearthline.journal.etcd.endpoint import Endpoint
from hearthline.journal.etcd.maintenance import call_method
from hearthline.journal.store import StoreUnavailableError
from hearthline.journal.supervisor.config import SupervisorConfig
from hearthline.journal.supervisor.decisions import Member, find_rejoin_blocker

_LOCK_KEY = b"\0membership-lock"
_LOCK_TTL_S = 5


class RejoinBlockedError(Exception):
    """Another replica's rejoin comes first. The message says which."""


class _Header(msgspec.Struct):
    cluster_id: int


class _AddResponse(msgspec.Struct):
    header: _Header
    member: Member


class _Response(msgspec.Struct):
    """The fields that this module reads from its other calls."""

    members: Sequence[Member] = ()
    succeeded: bool = False
    lease_id: int = msgspec.field(name="ID", default=0)


async def remove_own_member(leader: Endpoint, config: SupervisorConfig) -> None:
    """Remove this stopped replica's entry, if it has one.

    Taking the lock commits an entry without this replica, so a majority of the others then has
    every write that this replica acknowledged.
    """
    peer_url = config.format_url(config.own_replica.peer_address)
    async with _hold_lock(leader):
        members = (await call_method(leader, b"cluster/member/list", {}, _Response)).members
        own = next(
            (item for item in members if item.name == config.name or peer_url in item.peer_urls),
            None,
        )
        if blocker := find_rejoin_blocker(own, members, len(config.replicas)):
            raise RejoinBlockedError(blocker)
        if own:
            await call_method(leader, b"cluster/member/remove", {"ID": own.member_id}, object)


async def add_own_learner(leader: Endpoint, config: SupervisorConfig) -> tuple[int, int]:
    """Add this replica as a learner, and return its new member ID and the cluster ID."""
    peer_url = config.format_url(config.own_replica.peer_address)
    parameters = {"peerURLs": [peer_url], "isLearner": True}
    response = await call_method(leader, b"cluster/member/add", parameters, _AddResponse)
    return response.member.member_id, response.header.cluster_id


def map_voter_ids(members: Sequence[Member], config: SupervisorConfig) -> dict[str, int]:
    """Return each voter's ID by the name of the replica that has its peer URL."""
    names = {config.format_url(replica.peer_address): replica.name for replica in config.replicas}
    return {
        names.get(member.peer_urls[0], member.name): member.member_id
        for member in members
        if not member.is_learner
    }


async def promote_learner(leader: Endpoint, member_id: int) -> None:
    await call_method(leader, b"cluster/member/promote", {"ID": member_id}, object)


@contextlib.asynccontextmanager
async def _hold_lock(leader: Endpoint) -> AsyncIterator[None]:
    """Keep two replicas from both counting a full membership and both leaving it."""
    lease_id = (await call_method(leader, b"lease/grant", {"TTL": _LOCK_TTL_S}, _Response)).lease_id
    try:
        transaction = {
            "compare": [{"key": _LOCK_KEY, "target": "CREATE", "create_revision": 0}],
            "success": [{"request_put": {"key": _LOCK_KEY, "lease": lease_id}}],
        }
        if not (await call_method(leader, b"kv/txn", transaction, _Response)).succeeded:
            raise RejoinBlockedError("another replica is changing the membership")
        yield
    finally:
        with contextlib.suppress(StoreUnavailableError):  # The lease then expires by itself.
            await call_method(leader, b"kv/lease/revoke", {"ID": lease_id}, object)
