"""Calls that tell each router of the metro and its neighbours something about a home."""

import asyncio
import contextlib
from typing import TypeVar

from hearthline.protocol.errors import RequestError
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.rpc.methods import Method, PeerUnavailableError
from hearthline.router.rpc.peers import Peers
from hearthline.runtime import Runtime

_NOTICE_TIMEOUT_S = 2.0
_Notice = TypeVar("_Notice")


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
