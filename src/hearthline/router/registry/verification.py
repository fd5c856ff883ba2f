"""Keeps a router from serving by the registry of a new or restored journal.

Such a registry may lack keys and revocations that other routers and metros have. The first routers
to read it collect those, and then store the journal's cluster ID, which spares later ones the wait.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Sequence

from hearthline.journal.checked_store import CheckedStore
from hearthline.journal.generation import is_restored
from hearthline.journal.sessions import SESSION_TIMEOUT_S, Member, Membership, read_members
from hearthline.registry.changes import RegistryError
from hearthline.registry.client import RegistryClient
from hearthline.registry.log import encode_verification
from hearthline.router.config import RouterConfig
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.registry.replication import RegistryReplication
from hearthline.router.rpc.methods import PeerUnavailableError
from hearthline.store import keys
from hearthline.store.interface import Store, StoreUnavailableError, Transaction

_REJOIN_DELAY_S = SESSION_TIMEOUT_S
"""For running routers to reach the journal, write back their copies and start sessions."""
_CATCH_UP_TIMEOUT_S = 1.0
"""Shorter than a router's start, so that an unreachable metro does not delay that."""
_CATCH_UP_METRO_COUNT = 2
"""So that the cost of a router's start does not grow with the fleet."""
_RETRY_DELAY_S = 0.25
_ADDRESSES_PER_METRO = 3


class RegistryVerification:
    def __init__(
        self,
        config: RouterConfig,
        store: Store,
        registry: RegistryClient,
        replication: RegistryReplication,
        membership: Membership,
        fleet: Fleet,
        get_time: Callable[[], float],
    ) -> None:
        self.listeners: list[Callable[[], None]] = []
        """Called whenever `is_verified` becomes True."""
        self._metro = config.metro
        self._link_address = config.advertised_link_address or config.link_address
        self._store = CheckedStore(store, membership.journal_state)
        self._unchecked_store = store
        self._registry = registry
        self._replication = replication
        self._membership = membership
        self._fleet = fleet
        self._get_time = get_time
        self._verified_cluster_id: int | None = None
        self._is_format_uncertain = False
        """Whether other metros may still show that a restore has undone the switch to format 2."""

    @property
    def is_verified(self) -> bool:
        return self._registry.is_loaded and self._registry.cluster_id == self._verified_cluster_id

    async def run(self) -> None:
        while True:
            await self._registry.has_new_cluster.wait()
            self._registry.has_new_cluster.clear()
            cluster_id = self._registry.cluster_id
            while self._registry.cluster_id == cluster_id:
                with contextlib.suppress(StoreUnavailableError):
                    if await self._verify_registry(cluster_id):
                        break
                await asyncio.sleep(_RETRY_DELAY_S)

    async def _verify_registry(self, cluster_id: int) -> bool:
        """Return whether the journal has the record of the verification."""
        if self.is_verified:
            await self._restore_format()
            if self._registry.cache.unwritten or self._is_format_uncertain:
                return False
            write = Transaction(puts=[encode_verification(cluster_id)], is_quota_exempt=True)
            await self._store.transact(write)
            return True
        is_recorded, state = self._registry.has_verification, self._membership.journal_state
        if is_recorded:  # The whole metro may have been down while the others changed.
            state.rejoined_cluster_id = cluster_id
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_CATCH_UP_TIMEOUT_S):
                    await self._pull_from_other_metros(_CATCH_UP_METRO_COUNT)
        else:
            self._is_format_uncertain = await self._has_started_on_format_1_backup()
            members = await read_members(self._store)
            await asyncio.gather(self._pull_from_own_metro(members), self._pull_from_other_metros())
            await self._registry.refresh()  # Routers that did not answer may have written back.
            if await self._restore_format():
                return False  # The next pass can pull entries.
        self._verified_cluster_id = state.rejoined_cluster_id = cluster_id
        if cluster_id == self._registry.cluster_id:
            for listener in self.listeners:
                listener()
        return is_recorded

    async def _has_started_on_format_1_backup(self) -> bool:
        """A router that ran before the restore knows the format, and `RegistryClient` keeps it."""
        if self._membership.journal_state.has_format_2 or self._verified_cluster_id is not None:
            return False
        read = Transaction(reads=[keys.GENERATION])
        return is_restored(await self._unchecked_store.transact(read))

    async def _restore_format(self) -> bool:
        """Follow another metro to format 2. Return whether an uncertain format has become 2."""
        if not self._is_format_uncertain:
            return False
        state, replication = self._membership.journal_state, self._replication
        queries = [
            replication.query_format_version(addresses, _ADDRESSES_PER_METRO)
            for addresses in replication.metro_addresses.values()
        ]
        versions = await asyncio.gather(*queries)
        if 2 in versions:
            with contextlib.suppress(RegistryError):  # A router of release 0.6.0 has a session.
                await self._registry.upgrade_format()
        has_format_1_member = any(m.format_version == 1 for m in self._membership.members.values())
        is_decided = 2 in versions or state.has_format_2 or has_format_1_member
        self._is_format_uncertain = None in versions and not is_decided
        return state.has_format_2

    async def _pull_from_own_metro(self, members: dict[str, Member]) -> None:
        """A backup holds the sessions of its time, and a running router may be slow to rejoin."""
        await asyncio.sleep(self._registry.cluster_seen_at + _REJOIN_DELAY_S - self._get_time())
        addresses = {each.link_address for each in (members | self._membership.members).values()}
        addresses.discard(self._link_address)
        await asyncio.gather(*(self._pull_entries(self._metro, [a]) for a in sorted(addresses)))

    async def _pull_from_other_metros(self, max_metro_count: int | None = None) -> None:
        """Try each metro. A router that has neither a valid key nor a home needs an answer."""
        for start_index in itertools.count(0, _ADDRESSES_PER_METRO):
            indexes = range(start_index, start_index + _ADDRESSES_PER_METRO)
            # Those that follow this metro's name come first, which spreads the load.
            metros = sorted(
                self._replication.metro_addresses.items(),
                key=lambda item: (item[0] < self._metro, item[0]),
            )
            pulls = [
                self._pull_entries(metro, [addresses[i % len(addresses)] for i in indexes])
                for metro, addresses in metros[:max_metro_count]
            ]
            has_copy = not pulls or any(await asyncio.gather(*pulls))
            api_keys = self._registry.current.api_keys.values()
            if has_copy or self._fleet.nodes or not all(key.is_revoked for key in api_keys):
                return
            await asyncio.sleep(_RETRY_DELAY_S)

    async def _pull_entries(self, metro: str, addresses: Sequence[str]) -> bool:
        """Return whether one of `addresses` answered. Format 1 is not replicated."""
        if not self._membership.journal_state.has_format_2:
            return True
        for address in dict.fromkeys(addresses):
            with contextlib.suppress(PeerUnavailableError):
                await self._replication.pull_entries(metro, address)
                return True
        return False
