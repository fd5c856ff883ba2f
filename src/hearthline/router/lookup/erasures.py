"""Copies each delete to the metro's other routers, so that a restore does not undo it.

A delete is confirmed once a majority of the routers that have a session has synced it. After a
restore, each router repeats the deletes in its logs, and until then the others query those logs.
"""

import asyncio
import logging

from hearthline.journal.erasure_log import Erasure
from hearthline.journal.outcomes import OutcomeStore
from hearthline.journal.records import Outcome
from hearthline.journal.sessions import Membership
from hearthline.router.rpc.methods import Method, PeerUnavailableError
from hearthline.router.rpc.peers import Peers
from hearthline.runtime import Runtime
from hearthline.store.interface import QueueTimeoutError, StoreFullError, StoreUnavailableError

_TIMEOUT_S = 10.0
"""Long enough for the session of a dead router to end, which lowers the majority."""
_RETRY_DELAY_S = 0.25

_ERASE = Method[Erasure | str, bool]("erase", Erasure | str, bool)
_logger = logging.getLogger(__name__)


class ErasureReplication:
    def __init__(
        self,
        link_address: str,
        journal: OutcomeStore,
        membership: Membership,
        peers: Peers,
        runtime: Runtime,
    ) -> None:
        self._link_address = link_address
        self._journal = journal
        self._logs = journal.erasure_logs
        self._membership = membership
        self._peers = peers
        self._runtime = runtime
        peers.register_handler(_ERASE, self._answer_peer)

    async def erase_outcome(self, outcome: Outcome) -> None:
        """After `StoreUnavailableError`, the journal may already hold the tombstone."""
        try:
            erasure = await self._journal.erase_outcome(outcome)
        except (QueueTimeoutError, StoreFullError):
            raise
        except (StoreUnavailableError, asyncio.CancelledError):
            # It may commit. No cluster has the ID 0, so the routers repeat it as after a restore.
            erasure = Erasure(outcome.info.request_id, outcome.info.tenant, cluster_id=0)
            self._runtime.spawn_task(self._replicate_erasure(erasure))
            raise
        await self._confirm_erasure(erasure)

    async def erase_missing_request(self, request_id: str, tenant: str) -> None:
        """Log the delete of a request that the journal lacks, but a later restore may return."""
        await self._confirm_erasure(Erasure(request_id, tenant, self._journal.state.cluster_id))

    async def _confirm_erasure(self, erasure: Erasure) -> None:
        timeout_at = self._runtime.get_time() + _TIMEOUT_S
        while (is_durable := await self._replicate_erasure(erasure)) is None:
            if self._runtime.get_time() >= timeout_at:
                break
            await asyncio.sleep(_RETRY_DELAY_S)
        if not is_durable:
            _logger.warning("delete was not synced by a majority of the routers")
            raise StoreUnavailableError("no majority of the routers has synced the delete")

    async def is_erased(self, request_id: str) -> bool:
        """Also query each router that has not finished repeating its deletes since a restore."""
        if self._logs.has_erasure(request_id):
            return True
        cluster_id = self._journal.state.cluster_id
        if cluster_id != self._journal.state.rejoined_cluster_id:
            raise StoreUnavailableError("a router with deletes to repeat may have no session yet")
        lookups = [
            self._invoke_peer(address, request_id)
            for address, cluster_ids in self._list_peers().items()
            if any(each != cluster_id for each in cluster_ids)
        ]
        if not lookups:
            return False
        answers = await asyncio.gather(*lookups)
        if None in answers and True not in answers:
            raise StoreUnavailableError("a router with deletes to repeat does not answer")
        return True in answers

    async def _answer_peer(self, argument: Erasure | str) -> bool:
        """Store an `Erasure`, or look up a request ID."""
        if isinstance(argument, str):
            is_due = self._journal.delivery_log.is_due(argument)
            return is_due or self._logs.has_erasure(argument)
        return await self._logs.copies.record_erasures([argument])

    def _list_peers(self) -> dict[str, tuple[int, ...]]:
        """Return `Member.erasure_cluster_ids` by link address."""
        peers: dict[str, tuple[int, ...]] = {}
        for member in self._membership.members.values():
            address, cluster_ids = member.link_address, member.erasure_cluster_ids
            if cluster_ids is not None and address != self._link_address:
                # A router that has just restarted has two sessions.
                peers[address] = peers.get(address, ()) + cluster_ids
        return peers

    async def _replicate_erasure(self, erasure: Erasure) -> bool | None:
        """Return whether a majority has synced it, or None if a retry may change that."""
        writes = [self._invoke_peer(address, erasure) for address in self._list_peers()]
        tasks = [self._runtime.spawn_task(each) for each in (self._record_own(erasure), *writes)]
        answers = []
        for task in asyncio.as_completed(tasks):
            answers.append(await task)
            if answers.count(True) > len(tasks) // 2:
                return True  # The remaining writes continue.
        return None if None in answers else False

    async def _record_own(self, erasure: Erasure) -> bool | None:
        try:
            async with asyncio.timeout(_TIMEOUT_S):
                return await self._logs.own.record_erasures([erasure])
        except TimeoutError:
            return None

    async def _invoke_peer(self, address: str, argument: Erasure | str) -> bool | None:
        """Return None if the peer does not answer."""
        try:
            async with asyncio.timeout(_TIMEOUT_S):
                return await self._peers.call(address, _ERASE, argument)
        except (PeerUnavailableError, TimeoutError):
            return None
