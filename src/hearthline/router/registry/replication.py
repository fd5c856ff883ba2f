"""Anti-entropy between the registries of metros, so a change reaches one that missed its command.

The first router of a metro sends the digests of its shards to a router of each other metro in turn,
and merges the entries of the shards that differ. Both journals must have format 2. The forwarding
table has its own merge, so it travels beside the entries.
"""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Mapping, Sequence
from typing import Annotated

import msgspec

from hearthline.journal.sessions import Membership
from hearthline.registry.client import RegistryClient
from hearthline.registry.entries import SHARD_COUNT, RegistryEntry
from hearthline.registry.routing import ForwardingTable
from hearthline.router.metros.metros import RemoteMetros
from hearthline.router.metros.table import TableReplica
from hearthline.router.rpc.methods import Method, PeerUnavailableError
from hearthline.router.rpc.peers import Peers
from hearthline.runtime import Runtime
from hearthline.store.interface import StoreUnavailableError

_INTERVAL_S = 2.0
_ENTRIES_PER_REPLY = 500
"""A reply ends with the shard that reaches this count."""
_BYTES_PER_REPLY = 1 << 20
"""A reply ends with the entry that reaches this size. An oversized frame would close the link."""
_FORMAT_1_ANSWER = b"\x01"
"""To a pull of no shard. The caller takes an empty answer for a lost one."""

_logger = logging.getLogger(__name__)


class _Digests(msgspec.Struct):
    start_index: Annotated[int, msgspec.Meta(ge=0)]
    digests: Annotated[list[int], msgspec.Meta(min_length=SHARD_COUNT)]
    start_offset: Annotated[int, msgspec.Meta(ge=0)] = 0
    """The entries of the shard `start_index` that earlier replies had."""
    table_digest: bytes = b""


class _Differences(msgspec.Struct):
    entries: list[RegistryEntry]
    next_index: int
    next_offset: int = 0
    table: ForwardingTable | None = None
    """Sent if it differs from the caller's."""
    settled_ids: dict[str, str] = {}


_PULL = Method[bytes, bytes]("pull_registry", bytes, bytes)


class RegistryReplication:
    def __init__(
        self,
        registry: RegistryClient,
        replica: TableReplica,
        membership: Membership,
        peers: Peers,
        metros: RemoteMetros,
        runtime: Runtime,
    ) -> None:
        self.metro_addresses: Mapping[str, Sequence[str]] = {}
        self._registry = registry
        self._replica = replica
        self._membership = membership
        self._peers = peers
        self._metros = metros
        self._runtime = runtime
        peers.register_handler(_PULL, self.answer_pull)

    async def run(self) -> None:
        rng, membership = self._runtime.rng, self._membership
        for index in itertools.count(rng.randrange(SHARD_COUNT)):
            await asyncio.sleep(self._runtime.add_jitter(_INTERVAL_S))
            metros = list(self.metro_addresses)
            if metros and membership.is_first_member and membership.journal_state.has_format_2:
                metro = metros[index % len(metros)]
                with contextlib.suppress(PeerUnavailableError):
                    await self.pull_entries(metro, rng.choice(self._metros.list_addresses(metro)))

    async def answer_pull(self, payload: bytes) -> bytes:
        request = msgspec.msgpack.decode(payload, type=_Digests)
        state = self._membership.journal_state
        if state.format_version == 1 and request.start_index == SHARD_COUNT:
            return _FORMAT_1_ANSWER
        if not state.has_format_2:  # The format is also unknown until the registry has been read.
            raise PeerUnavailableError
        reply, replica = self._list_differences(request), self._replica
        reply.table = None if request.table_digest == replica.digest else replica.table
        reply.settled_ids = replica.settled_ids
        return msgspec.msgpack.encode(reply)

    def _list_differences(self, request: _Digests) -> _Differences:
        cache, byte_count = self._registry.cache, 0
        entries: list[RegistryEntry] = []
        for index in range(request.start_index, SHARD_COUNT):
            if len(entries) >= _ENTRIES_PER_REPLY:
                return _Differences(entries, index)
            if cache.digests[index] == request.digests[index]:
                continue
            start = request.start_offset if index == request.start_index else 0
            shard = [entry for entry in cache.shards[index].values() if entry.is_replicated]
            for offset, entry in enumerate(shard[start:], start):
                if byte_count >= _BYTES_PER_REPLY:
                    return _Differences(entries, index, offset)
                entries.append(entry)
                byte_count += len(entry.value)
        return _Differences(entries, SHARD_COUNT)

    async def query_format_version(self, addresses: Sequence[str], max_tries: int) -> int | None:
        """Pull no shard from one of a metro's `addresses`. Return None if none answers."""
        body = msgspec.msgpack.encode(_Digests(SHARD_COUNT, self._registry.cache.digests))
        for address in self._runtime.rng.sample(addresses, min(max_tries, len(addresses))):
            with contextlib.suppress(PeerUnavailableError):
                answer = await self._peers.call(address, _PULL, body)
                return 1 if answer == _FORMAT_1_ANSWER else 2
        return None

    async def pull_entries(self, metro: str, address: str) -> None:
        cache, index, offset = self._registry.cache, 0, 0
        while index < SHARD_COUNT:
            body = msgspec.msgpack.encode(
                _Digests(index, cache.digests, offset, self._replica.digest)
            )
            answer = await self._peers.call(address, _PULL, body)
            try:
                reply = msgspec.msgpack.decode(answer, type=_Differences)
            except msgspec.DecodeError as error:
                _logger.error(
                    "invalid registry entries", extra={"metro": metro, "error": str(error)}
                )
                return
            self._replica.merge_table(reply.table)
            self._replica.record_settlements(reply.settled_ids)
            if entry_count := sum(map(cache.merge_remote, reply.entries)):
                # The copy has the entries in any case, and the follower repeats the write.
                with contextlib.suppress(StoreUnavailableError):
                    await self._registry.write_missing_entries()
                _logger.info("registry replicated", extra={"metro": metro, "entries": entry_count})
            index, offset = max((index, offset + 1), (reply.next_index, reply.next_offset))
