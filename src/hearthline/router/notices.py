"""Calls that tell each router of the metro and its neighbours something about a home."""

import asyncio
import contextlib
from collections.abc import Sequence
from typing import Annotated, TypeVar

import msgspec

from hearthline.config import Name
from hearthline.protocol.errors import RequestError
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.requests.crash_causes import CrashCauses
from hearthline.router.requests.retries import MAX_STARTED_ATTEMPTS
from hearthline.router.rpc.methods import Method, PeerUnavailableError
from hearthline.router.rpc.peers import Peers
from hearthline.runtime import Runtime

_NOTICE_TIMEOUT_S = 2.0
_Notice = TypeVar("_Notice")


class _CrashNotice(msgspec.Struct, frozen=True):
    crashes: Annotated[list[tuple[Name, float]], msgspec.Meta(max_length=MAX_STARTED_ATTEMPTS)]
    """Each crash's home and age in seconds."""


_ANNOUNCE_CRASHES = Method[_CrashNotice, None](
    "announce_crashes", _CrashNotice, None, is_fleet_wide=True
)


def broadcast_notice(
    runtime: Runtime, fleet: Fleet, peers: Peers, method: Method[_Notice, None], notice: _Notice
) -> None:
    """Send `notice` once to each router. One that does not answer misses it."""

    async def send_notice(metro: str, address: str) -> None:
        with contextlib.suppress(PeerUnavailableError, RequestError, TimeoutError):
            async with asyncio.timeout(_NOTICE_TIMEOUT_S):
                await peers.call(address, method, notice, metro=metro)

    for metro, address in fleet.list_router_addresses():
        runtime.spawn_task(send_notice(metro, address))


def share_crash_causes(runtime: Runtime, fleet: Fleet, peers: Peers, causes: CrashCauses) -> None:
    """Make `causes` exchange its proven crashes with the other routers."""

    def announce(crashes: Sequence[tuple[str, float]]) -> None:
        now = runtime.get_wall_time()
        notice = _CrashNotice([(node_id, now - crashed_at) for node_id, crashed_at in crashes])
        broadcast_notice(runtime, fleet, peers, _ANNOUNCE_CRASHES, notice)

    async def handle_notice(notice: _CrashNotice) -> None:
        now = runtime.get_wall_time()
        causes.record_proven((node_id, now - age_s) for node_id, age_s in notice.crashes)

    causes.announce = announce
    peers.register_handler(_ANNOUNCE_CRASHES, handle_notice)
