"""Records the certificates with which homes link, so that their earlier ones stop working."""

import asyncio
import contextlib
import functools
from collections.abc import Callable

from hearthline.journal.state import JournalState
from hearthline.protocol.link import Identity
from hearthline.registry.changes import Registry
from hearthline.registry.client import RegistryClient
from hearthline.router.fleet.fleet import Fleet
from hearthline.runtime import Runtime
from hearthline.store.interface import StoreUnavailableError

_INTERVAL_S = 2.0


async def record_certificates(
    metro: str,
    runtime: Runtime,
    fleet: Fleet,
    registry: RegistryClient,
    state: JournalState,
    is_verified: Callable[[], bool],
) -> None:
    while True:
        await asyncio.sleep(runtime.add_jitter(_INTERVAL_S))
        current = registry.current
        unrecorded = [
            peer
            for peer in (node.link.peer for node in fleet.nodes.values())
            if current.is_unrecorded_use(peer)
            or (peer.metro == metro and current.is_newer_certificate(peer))
        ]
        if unrecorded and state.has_format_2 and is_verified():
            with contextlib.suppress(StoreUnavailableError):
                await registry.update(functools.partial(_record_peers, metro, unrecorded))


def _record_peers(metro: str, peers: list[Identity], registry: Registry) -> None:
    for peer in peers:
        (registry.record_certificate if peer.metro == metro else registry.record_use)(peer)
