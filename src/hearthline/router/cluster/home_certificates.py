"""Records the certificates with which homes link, so that their earlier ones stop working."""

import asyncio
import contextlib
import functools

from hearthline.journal.registry import Registry
from hearthline.journal.registry_client import RegistryClient
from hearthline.journal.state import JournalState
from hearthline.journal.store import StoreUnavailableError
from hearthline.protocol.link import Identity
from hearthline.router.fleet.fleet import Fleet
from hearthline.runtime import Runtime

_INTERVAL_S = 2.0


async def record_certificates(
    metro: str, runtime: Runtime, fleet: Fleet, registry: RegistryClient, state: JournalState
) -> None:
    while True:
        await asyncio.sleep(runtime.add_jitter(_INTERVAL_S))
        peers = (node.link.peer for node in fleet.nodes.values())
        unrecorded = [
            p for p in peers if p.metro == metro and registry.current.is_newer_certificate(p)
        ]
        if unrecorded and state.has_format_2:
            with contextlib.suppress(StoreUnavailableError):
                await registry.update(functools.partial(_record_peers, unrecorded))


def _record_peers(peers: list[Identity], registry: Registry) -> None:
    for peer in peers:
        registry.record_certificate(peer)
