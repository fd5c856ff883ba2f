"""Anti-entropy between the registries of metros, so a change reaches one that missed its command.

The first router of a metro sends the digests of its shards to a router of each other metro in turn,
and merges the entries of the shards that differ. Both journals must have format 2.
"""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Mapping, Sequence
from typing import Annotated

import msgspec

from hearthline.journal.registry_client import RegistryClient
from hearthline.journal.registry_entries import SHARD_COUNT, RegistryEntry
from hearthline.journal.sessions import Membership
from hearthline.journal.store import StoreUnavailableError
from hearthline.protocol.errors import ProtocolError
from hearthline.router.cluster.peers import Peers
from hearthline.runtime import Runtime

_INTERVAL_S = 2.0
_ENTRIES_PER_REPLY = 500
"""A reply ends with the shard that reaches this count."""

_logger = logging.getLogger(__name__)


class _Digests(msgspec.Struct):
    start_index: Annotated[int, msgspec.Meta(ge=0)]
    digests: Annotated[list[int], msgspec.Meta(min_length=SHARD_COUNT)]


class _Differences(msgspec.Struct):
    entries: list[RegistryEntry]
    next_index: int


class RegistryReplication:
    def __init__(
        self, registry: RegistryClient, membership: Membership, peers: Peers, runtime: Runtime
    ) -> None:
        self.metro_addresses: Mapping[str, Sequence[str]] = {}
        self._registry = registry
        self._membership = membership
        self._peers = peers
        self._runtime = runtime
        peers.answer_pull = self.answer_pull

    async def run(self) -> None:
        rng, membership = self._runtime.rng, self._membership
        for index in itertools.count(rng.randrange(SHARD_COUNT)):
            await asyncio.sleep(self._runtime.add_jitter(_INTERVAL_S))
            metros = list(self.metro_addresses)
            if metros and membership.is_first_member and membership.journal_state.has_format_2:
                metro = metros[index % len(metros)]
                with contextlib.suppress(StoreUnavailableError):
                    await self._pull_entries(metro, rng.choice(self.metro_addresses[metro]))

    def answer_pull(self, body: bytes) -> bytes | None:
        if not self._membership.journal_state.has_format_2:
            return None
        try:
            request = msgspec.msgpack.decode(body, type=_Digests)
        except msgspec.DecodeError as error:
            raise ProtocolError(f"invalid registry digests: {error}") from error
        cache, reply = self._registry.cache, _Differences([], request.start_index)
        while (index := reply.next_index) < SHARD_COUNT and len(reply.entries) < _ENTRIES_PER_REPLY:
            if cache.digests[index] != request.digests[index]:
                reply.entries += (e for e in cache.shards[index].values() if e.is_replicated)
            reply.next_index += 1
        return msgspec.msgpack.encode(reply)

    async def _pull_entries(self, metro: str, address: str) -> None:
        cache, index = self._registry.cache, 0
        while index < SHARD_COUNT:
            body = msgspec.msgpack.encode(_Digests(index, cache.digests))
            if not (answer := await self._peers.pull_registry(address, body)):
                return
            try:
                reply = msgspec.msgpack.decode(answer, type=_Differences)
            except msgspec.DecodeError as error:
                _logger.error(
                    "invalid registry entries", extra={"metro": metro, "error": str(error)}
                )
                return
            if entry_count := sum(map(cache.merge_remote, reply.entries)):
                await self._registry.write_missing_entries()
                _logger.info("registry replicated", extra={"metro": metro, "entries": entry_count})
            index = max(index + 1, reply.next_index)
