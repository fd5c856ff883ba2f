"""Calls to etcd's status, membership, compaction and alarm methods."""

import asyncio
from collections.abc import Mapping, Sequence
from typing import TypeVar

import msgspec

from hearthline.store.etcd.codec import (
    TRANSACT_PATH,
    Header,
    decode_batch,
    encode_batch,
    parse_response,
)
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.etcd.schema import DISARM_ACTION, SPACE_ALARM, Method, convert_message
from hearthline.store.interface import StoreUnavailableError

_T = TypeVar("_T")
CALL_TIMEOUT_S = 1.0
REWRITE_TIMEOUT_S = 300.0
_STATUS_TIMEOUT_S = 0.5


class MemberStatus(msgspec.Struct):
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
    member_id: int
    client_urls: Sequence[str] = ()
    is_learner: bool = False


class _Membership(msgspec.Struct):
    members: Sequence[Voter] = ()


class _Alarms(msgspec.Struct):
    alarms: Sequence[dict[str, int]] = ()


async def call_method(
    endpoint: Endpoint,
    method: Method,
    parameters: Mapping[str, object],
    response_type: type[_T],
    timeout_s: float = CALL_TIMEOUT_S,
) -> _T:
    """Call `method`. `parameters` and `response_type` have the field names of `schema`."""
    request = method.request_type(**parameters).SerializeToString()
    message = await endpoint.call(method.path, request, timeout_s)
    try:
        fields = convert_message(parse_response(endpoint.url, method, message))
        return msgspec.convert(fields, response_type)
    except msgspec.ValidationError as error:
        raise StoreUnavailableError(f"{endpoint.url}: not an etcd response: {error}") from error


async def commit_barrier(endpoint: Endpoint, timeout_s: float) -> Header:
    """Commit an entry that changes nothing. The member has then applied every earlier commit."""
    message = await endpoint.call(TRANSACT_PATH, encode_batch([]), timeout_s)
    return decode_batch(endpoint.url, message, [])[0]


async def commit_padding(endpoint: Endpoint, size_bytes: int) -> None:
    """Commit an entry of `size_bytes` that changes nothing: the delete of a nonexistent key."""
    request = Method.TRANSACT.request_type()
    request.success.add().delete.key = bytes(size_bytes)
    await endpoint.call(TRANSACT_PATH, request.SerializeToString(), CALL_TIMEOUT_S)


async def list_voters(endpoint: Endpoint, timeout_s: float) -> list[Voter]:
    membership = await call_method(endpoint, Method.LIST_MEMBERS, {}, _Membership, timeout_s)
    return [member for member in membership.members if not member.is_learner]


async def fetch_status(endpoint: Endpoint) -> MemberStatus | None:
    """Return None if the member does not respond."""
    try:
        return await call_method(endpoint, Method.STATUS, {}, MemberStatus, _STATUS_TIMEOUT_S)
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
    parameters = {"revision": revision, "is_physical": True}
    try:
        await call_method(endpoint, Method.COMPACT, parameters, object, timeout_s)
    except StoreUnavailableError as error:
        if "has been compacted" not in str(error):
            raise


async def defragment_file(endpoint: Endpoint) -> None:
    """Copy the member's live data to a new file, which has no free pages."""
    await call_method(endpoint, Method.DEFRAGMENT, {}, object, REWRITE_TIMEOUT_S)


async def clear_space_alarms(endpoints: Sequence[Endpoint]) -> None:
    """Shrink each member's file, one at a time because it blocks the member, and disarm."""
    for endpoint in endpoints:
        await defragment_file(endpoint)
    await disarm_space_alarms(endpoints[0])


async def disarm_space_alarms(endpoint: Endpoint) -> None:
    """Clear the space alarms. etcd raises one again at the next put that exceeds its quota."""
    response = await call_method(endpoint, Method.ALARM, {}, _Alarms)
    for alarm in response.alarms:
        if alarm.get("alarm") == SPACE_ALARM:
            parameters = {**alarm, "action": DISARM_ACTION}
            await call_method(endpoint, Method.ALARM, parameters, object)
