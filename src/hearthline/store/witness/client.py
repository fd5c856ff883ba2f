"""A router as a witness: it stores the replicas' histories, and the latest commit that it saw."""

import asyncio
import contextlib
import logging
import os
import socket
import ssl
from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from hearthline.protocol.pki.trust import TrustStore
from hearthline.runtime import Runtime
from hearthline.store.interface import Store, StoreUnavailableError, Transaction
from hearthline.store.witness.commit_record import CommitRecord
from hearthline.store.witness.endpoint import SupervisorEndpoint
from hearthline.store.witness.histories import Histories, get_generation, merge_histories
from hearthline.store.witness.messages import (
    SUPERVISORS_KEY,
    TICK_INTERVAL_S,
    WITNESS_PATH,
    Phase,
    SupervisorStatus,
    WitnessRequest,
    WitnessResponse,
)
from hearthline.store.witness.state_file import CorruptStateError, StateFile

_logger = logging.getLogger(__name__)
_EXCHANGE_TIMEOUT_S = 2.0
_DISCOVERY_INTERVAL_S = 1.0
_TRUST_INTERVAL_S = 0.5
_MAX_CLUSTER_COUNT = 16


class _WitnessState(msgspec.Struct):
    journal_ids: tuple[str, ...] = ()
    """The etcd URLs and the fingerprints of the journal's authorities. Any one identifies it."""
    histories: Histories = ()
    supervisor_urls: tuple[str, ...] = ()
    clusters: tuple[tuple[int, int], ...] = ()
    """Pairs of a generation and its cluster ID."""
    cluster_id: int = 0
    revision: int = 0
    """The highest that this router has seen under `cluster_id`."""
    regression: str = ""
    has_forgotten: bool = False
    """True from a start without the latest state, until a voter has sent its histories."""
    trust_list: bytes = b""
    """The newest that a supervisor has sent, because a push can miss this machine."""


class Witness:
    """Exchanges histories with the replicas' supervisors, and checks commits for a rollback.

    Without `state_path`, or while that cannot be written, the state is only in memory.
    """

    def __init__(
        self,
        state_path: Path | None = None,
        journal_ids: Sequence[str] = (),
        trust: TrustStore | None = None,
        is_router: bool = False,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        """Blocks while it reads `state_path`. A start of a replica can wait only for a router."""
        self.trust = trust
        self._is_router = is_router
        self.statuses: dict[str, SupervisorStatus] = {}
        """The status of each supervisor that answered its latest request, by URL."""
        self.is_durable = False
        self.refusal = ""
        """Why the router must commit nothing, if it must not."""
        self._file = StateFile(state_path, _WitnessState) if state_path else None
        state = _read_state(self._file) if self._file else None
        # The generation of another journal could make every disk of this one stale.
        if not state or set(state.journal_ids).isdisjoint(journal_ids):
            state = _WitnessState(has_forgotten=True)
        self._record = CommitRecord(state_path.with_suffix(".commit")) if state_path else None
        if self._record and self._record.commit[0] == state.cluster_id:
            state.revision = max(state.revision, self._record.commit[1])
        self._merge_trust_list(state.trust_list)
        self._state = replace(state, journal_ids=tuple(journal_ids))
        self._replaced_cluster_ids = self._list_replaced_cluster_ids()
        self._machine = socket.gethostname()
        self._runtime = Runtime()
        self._ssl_context = ssl_context
        self._endpoints: dict[str, SupervisorEndpoint] = {}

    @property
    def replica_count(self) -> int:
        return len(self._state.supervisor_urls)

    @property
    def histories(self) -> Histories:
        return self._state.histories

    @property
    def regression(self) -> str:
        """The regression that this router has found, or one that keeps a replica from serving."""
        regressions = (status.regression for status in self.statuses.values())
        return self._state.regression or max(regressions, default="")

    def get_last_commit(self) -> tuple[int, int]:
        """Return the cluster ID and revision of the latest commit seen."""
        return self._state.cluster_id, self._state.revision

    def check_commit(self, cluster_id: int, revision: int, earlier: tuple[int, int]) -> None:
        """Record a commit, or raise `StoreUnavailableError` if its cluster has lost commits.

        `earlier` is the result of `get_last_commit` from before the commit was requested. Later
        writes hide a regression, so it stays in force until the cluster ID changes.
        """
        state = self._state
        if cluster_id in self._replaced_cluster_ids:
            raise StoreUnavailableError(f"etcd cluster {cluster_id:x} was replaced by a newer one")
        if cluster_id != state.cluster_id:
            state.cluster_id, state.revision, state.regression = cluster_id, 0, ""
        elif cluster_id == earlier[0] and revision < earlier[1] and not state.regression:
            state.regression = f"the journal went back from revision {earlier[1]} to {revision}"
            _logger.error("the journal has lost commits", extra={"error": state.regression})
        if state.regression:
            raise StoreUnavailableError(f"{state.regression}; see `hearthline journal status`")
        state.revision = max(state.revision, revision)
        if self._record:
            self._record.write_commit(cluster_id, state.revision)

    async def close(self) -> None:
        """Record that no further commit follows, which a reboot then leaves certain."""
        if self._record:
            await asyncio.to_thread(self._record.close)

    def has_slow_disk(self, member_id: int) -> bool:
        return any(s.has_slow_disk for s in self.statuses.values() if s.member_id == member_id)

    async def run(self, store: Store, etcd_urls: Sequence[str]) -> None:
        """Exchange histories with the supervisors until cancelled."""
        loops = [self._discover_supervisors(store, etcd_urls), self._poll_supervisors()]
        if self._file:
            loops.append(self._save_changes(self._file))
        if self.trust:
            loops.append(_follow_trust_file(self.trust))
        try:
            await asyncio.gather(*map(self._runtime.spawn_task, loops))
        finally:
            self.statuses, self.is_durable = {}, False
            await self._runtime.cancel_tasks()
            for endpoint in self._endpoints.values():
                endpoint.close()

    async def _poll_supervisors(self) -> None:
        """Poll the supervisors until cancelled.

        Each supervisor relays all histories, so those that answer are asked in turn.
        """
        exchanges: dict[str, asyncio.Task[None]] = {}
        """The latest for each URL, oldest first."""
        while True:
            urls = self._state.supervisor_urls
            self.statuses = {url: status for url, status in self.statuses.items() if url in urls}
            exchanges = {url: task for url, task in exchanges.items() if url in urls}
            answering = [url for url in exchanges if url in self.statuses and exchanges[url].done()]
            for url in (*answering[:1], *(url for url in urls if url not in self.statuses)):
                if url not in exchanges or exchanges[url].done():
                    exchanges.pop(url, None)
                    exchanges[url] = self._runtime.spawn_task(self._exchange(url))
            await asyncio.sleep(TICK_INTERVAL_S)

    async def _discover_supervisors(self, store: Store, etcd_urls: Sequence[str]) -> None:
        while True:
            if not self.statuses:
                try:
                    read = Transaction(reads=[SUPERVISORS_KEY])
                    for entry in (await store.transact(read)).entries:
                        urls = entry.value.decode(errors="replace").split()
                        self._state.supervisor_urls = tuple(urls)
                except StoreUnavailableError:
                    # A supervisor that waits for a router answers at the address of its etcd too.
                    await asyncio.gather(*(self._exchange(url) for url in etcd_urls))
            await asyncio.sleep(_DISCOVERY_INTERVAL_S)

    async def _exchange(self, url: str) -> None:
        state = self._state
        request = WitnessRequest(
            self._machine,
            state.histories,
            "" if state.cluster_id in self._replaced_cluster_ids else state.regression,
            self._is_router,
            state.has_forgotten,
            self.trust.version if self.trust else None,
            self.get_last_commit(),
            bool(self._record and not self._record.is_current),
        )
        try:
            if not (endpoint := self._endpoints.get(url)):
                is_revoked = self.trust.is_revoked if self.trust else None
                endpoint = SupervisorEndpoint(url, WITNESS_PATH, self._ssl_context, is_revoked)
                self._endpoints[url] = endpoint
            body = await endpoint.post_json(msgspec.json.encode(request), _EXCHANGE_TIMEOUT_S)
            response = msgspec.json.decode(body, type=WitnessResponse)
        except (StoreUnavailableError, ValueError):
            self.statuses.pop(url, None)
            return
        status = self.statuses[url] = response.status
        state.histories = merge_histories(state.histories, response.histories)
        state.supervisor_urls = response.supervisor_urls
        state.has_forgotten &= status.phase is not Phase.VOTER
        if self._merge_trust_list(response.trust_list):
            state.trust_list = response.trust_list
        if status.cluster_id:
            clusters = {*state.clusters, (status.generation, status.cluster_id)}
            state.clusters = tuple(sorted(clusters)[-_MAX_CLUSTER_COUNT:])
        self._replaced_cluster_ids = self._list_replaced_cluster_ids()

    def _merge_trust_list(self, content: bytes) -> bool:
        """Return whether `content` is a valid list, and newer than the current one."""
        try:
            return bool(content and self.trust and self.trust.merge_list(content))
        except ValueError:
            return False

    def _list_replaced_cluster_ids(self) -> list[int]:
        latest = get_generation(self._state.histories)
        return [
            cluster_id for generation, cluster_id in self._state.clusters if generation < latest
        ]

    async def _save_changes(self, file: StateFile[_WitnessState]) -> None:
        saved, has_failed = None, False
        with contextlib.closing(file):
            while True:
                if (state := replace(self._state)) != saved:
                    try:
                        await asyncio.to_thread(file.write_value, state)
                        saved, has_failed = state, False
                    except OSError as error:
                        if not has_failed:
                            message = "cannot write to journal.witness_directory"
                            _logger.warning(message, extra={"error": str(error)})
                        has_failed = True
                        # A later start must not take the outdated file for all that it knew.
                        with contextlib.suppress(OSError):
                            await asyncio.to_thread(file.delete)
                    is_outdated = has_failed and await asyncio.to_thread(os.path.exists, file.path)
                    self.refusal = f"cannot write or delete {file.path}" if is_outdated else ""
                    self.is_durable = not has_failed
                await asyncio.sleep(TICK_INTERVAL_S)


async def _follow_trust_file(trust: TrustStore) -> None:
    while True:
        await asyncio.sleep(_TRUST_INTERVAL_S)
        trust.reload_file()


def _read_state(file: StateFile[_WitnessState]) -> _WitnessState | None:
    """Return the stored state, or None if it is unusable.

    A router starts even without its state. The first write reports a lasting failure.
    """
    with contextlib.suppress(OSError):
        try:
            state = file.read_value()
        except CorruptStateError as error:
            _logger.warning("discarding the witness state", extra={"error": str(error)})
            file.delete()
            return None
        if state:
            try:
                file.write_value(state)
            except OSError:  # Then the previous run may not have saved its state either.
                state.has_forgotten = True
        return state
    return None
