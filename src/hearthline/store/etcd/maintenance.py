"""Calls to etcd's status, membership, compaction and alarm methods."""

import asyncio
from collections.abc import Mapping, Sequence
from typing import TypeVar

import msgspec

from hearthline.store.etcd.codec import Header, encode_batch
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.interface import StoreUnavailableError

_T = TypeVar("_T")
CALL_TIMEOUT_S = 1.0
REWRITE_TIMEOUT_S = 300.0
_STATUS_TIMEOUT_S = 0.5


class MemberStatus(msgspec.Struct, rename="camel"):
    """One member's local state. A response says nothing about a majority."""

    header: Header
    leader: int = 0
    db_size_in_use: int = 0
    raft_term: int = 0
    raft_index: int = 0
    raft_applied_index: int = 0
    is_learner: bool = False
    errors: Sequence[str] = ()

    @property
    def is_leader(self) -> bool:
        return self.leader == self.header.member_id

    @property
    def has_space_alarm(self) -> bool:
        return any("NOSPACE" in error for error in self.errors)


class Voter(msgspec.Struct):
    member_id: int = msgspec.field(name="ID")
    client_urls: Sequence[str] = msgspec.field(name="clientURLs", default=())
    is_learner: bool = msgspec.field(name="isLearner", default=False)


class _Membership(msgspec.Struct):
    members: Sequence[Voter] = ()


class _Response(msgspec.Struct):
    header: Header


class _Alarms(msgspec.Struct):
    alarms: Sequence[dict[str, str]] = ()


async def call_method(
    endpoint: Endpoint,
    method: bytes,
    parameters: Mapping[str, object] | msgspec.Raw,
    response_type: type[_T],
    timeout_s: float = CALL_TIMEOUT_S,
) -> _T:
    body = await endpoint.call(method, msgspec.json.encode(parameters), timeout_s)
    try:
        return msgspec.json.decode(body, type=response_type, strict=False)
    except msgspec.DecodeError as error:
        raise StoreUnavailableError(f"{endpoint.url}: not an etcd response: {error}") from error


async def commit_barrier(endpoint: Endpoint, timeout_s: float) -> Header:
    """Commit an entry that changes nothing. The member has then applied every earlier commit."""
    parameters = msgspec.Raw(encode_batch([]))
    return (await call_method(endpoint, b"kv/txn", parameters, _Response, timeout_s)).header


async def list_voters(endpoint: Endpoint, timeout_s: float) -> list[Voter]:
    membership = await call_method(endpoint, b"cluster/member/list", {}, _Membership, timeout_s)
    return [member for member in membership.members if not member.is_learner]


async def fetch_status(endpoint: Endpoint) -> MemberStatus | None:
    """Return None if the member does not respond."""
    try:
        return await call_method(
            endpoint, b"maintenance/status", {}, MemberStatus, _STATUS_TIMEOUT_S
        )
    except StoreUnavailableError:
        return None


async def fetch_statuses(endpoints: Sequence[Endpoint]) -> dict[Endpoint, MemberStatus]:
    """Return the status of each member that responds."""
    statuses = await asyncio.gather(*map(fetch_status, endpoints))
    return {
        endpoint: status for endpoint, status in zip(endpoints, statuses, strict=True) if status
    }


async def compact_history(endpoint: Endpoint, revision: int, timeout_s: float) -> None:
    """Discard the history before `revision`, and wait until `endpoint`'s member has done so."""
    parameters = {"revision": revision, "physical": True}
    try:
        await call_method(endpoint, b"kv/compaction", parameters, object, timeout_s)
    except StoreUnavailableError as error:
        if "has been compacted" not in str(error):
            raise


async def defragment_file(endpoint: Endpoint) -> None:
    """Copy the member's live data to a new file, which has no free pages."""
    await call_method(endpoint, b"maintenance/defragment", {}, object, REWRITE_TIMEOUT_S)


async def clear_space_alarms(endpoints: Sequence[Endpoint]) -> None:
    """Shrink each member's file, one at a time because it blocks the member, and disarm."""
    for endpoint in endpoints:
        await defragment_file(endpoint)
    await disarm_space_alarms(endpoints[0])


async def disarm_space_alarms(endpoint: Endpoint) -> None:
    """etcd raises the alarm again at the next put that exceeds its quota."""
    response = await call_method(endpoint, b"maintenance/alarm", {"action": "GET"}, _Alarms)
    for alarm in response.alarms:
        if alarm["alarm"] == "NOSPACE":
            parameters = {**alarm, "action": "DEACTIVATE"}
            await call_method(endpoint, b"maintenance/alarm", parameters, object)
