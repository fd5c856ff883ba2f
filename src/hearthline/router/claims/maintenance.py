"""Keeps a metro's table of claims usable: its copy of the key homes, its recovery and its size."""

import asyncio
import logging
import math
from collections.abc import Callable, Collection

from msgspec.structs import replace

from hearthline.claims.archive import SLICE_COUNT
from hearthline.claims.homes import HomesCopy, KeyHomes, read_homes, write_homes
from hearthline.claims.rebuild import ClaimRebuild
from hearthline.claims.records import MAX_LIFETIME_S, RUN_MARGIN_S
from hearthline.claims.settlements import keep_signed_settlements, sign_settlement
from hearthline.claims.sweep import SWEEP_DURATION_S, ClaimSweeper
from hearthline.claims.table import ClaimTable, TableState, decode_journal_time
from hearthline.jobs import JobRunner, process_items
from hearthline.journal.archive_position import JournalView, read_journal_view
from hearthline.journal.requests import RequestJournal
from hearthline.journal.sessions import Membership
from hearthline.objects.interface import ObjectStore
from hearthline.registry.log import RegistryLog
from hearthline.registry.publisher import RouterCredentials
from hearthline.registry.routing import Routing
from hearthline.runtime import Runtime
from hearthline.storage_errors import DamagedDataError
from hearthline.store import keys
from hearthline.store.interface import Result, Store, Transaction
from hearthline.store.values import encode_value

_CHECK_INTERVAL_S = 0.1
_SYNC_INTERVAL_S = 1.5
"""With its jitter, a corrupt state is found within about 2 s."""
_CONFLICT_DELAY_S = 2.0
_CHANGE_DURATION_S = 5.0
"""How long after a change of the table or the homes a metro syncs at each check."""

_logger = logging.getLogger(__name__)


class ClaimMaintenance:
    """Follows the key homes, rebuilds a recovered table of claims, and sweeps it.

    Every router reads the table's state. The first member of the metro does the rest.
    """

    def __init__(
        self,
        metro: str,
        runtime: Runtime,
        membership: Membership,
        journal: RequestJournal,
        store: Store,
        objects: ObjectStore,
        table: ClaimTable,
        registry_log: RegistryLog,
        credentials: RouterCredentials,
        get_routing: Callable[[], Routing | None],
        list_known_metros: Callable[[], Collection[str]],
    ) -> None:
        self._metro = metro
        self._runtime = runtime
        self._membership = membership
        self._journal = journal
        self._store = store
        self._objects = objects
        self._table = table
        self._registry_log = registry_log
        self._credentials = credentials
        self._get_routing = get_routing
        self._list_known_metros = list_known_metros
        self._rebuild: ClaimRebuild | None = None
        self._next_settlement_at = -math.inf
        self._sweep_step_s = SWEEP_DURATION_S / SLICE_COUNT
        self._next_step = -SLICE_COUNT
        self._homes_copy = HomesCopy(objects, metro)
        self._sweeper = ClaimSweeper(store, objects, runtime)

    async def follow_homes(self, jobs: JobRunner) -> None:
        changed = asyncio.Event()
        async with asyncio.TaskGroup() as group:
            group.create_task(self._watch_changes(changed))
            await jobs.run_job(
                "key_homes",
                self._sync_state,
                _SYNC_INTERVAL_S,
                is_assigned=lambda: self._membership.session_id,
                wakeup=changed,
            )

    async def sweep_claims(self, jobs: JobRunner) -> None:
        await jobs.run_job("claim_sweep", self._sweep_due_slices, self._sweep_step_s)

    async def _watch_changes(self, changed: asyncio.Event) -> None:
        get_time, changed_at = self._runtime.get_time, -math.inf
        seen: object = None
        while True:
            cluster_id = self._membership.journal_state.cluster_id
            if (current := (self._table.state, self._get_routing(), cluster_id)) != seen:
                seen, changed_at = current, get_time()
            if get_time() < changed_at + _CHANGE_DURATION_S:
                changed.set()
            await asyncio.sleep(_CHECK_INTERVAL_S)

    async def _sweep_due_slices(self) -> None:
        """Journal time selects the slices, so that a new first member continues the sweep."""
        due_step = int(self._membership.journal_state.time_s / self._sweep_step_s)
        start_step, self._next_step = self._next_step, due_step
        if due_step - start_step < SLICE_COUNT and self._is_in_charge and self._is_table_complete:
            slices = (step % SLICE_COUNT for step in range(start_step, due_step))
            await process_items(slices, self._sweeper.sweep_slice, concurrency=1)

    @property
    def _is_in_charge(self) -> bool:
        return self._membership.is_first_member and self._membership.is_journal_available

    @property
    def _is_table_complete(self) -> bool:
        state = self._table.state
        return state is not None and state.cluster_id == self._membership.journal_state.cluster_id

    async def _sync_state(self) -> None:
        """Publish what this metro knows, and then make one step towards the published value."""
        result = await self._table.read_state()
        is_accepted = result.cluster_id == self._membership.journal_state.cluster_id
        if not (self._is_in_charge and is_accepted):
            return
        state, time_s = self._table.state, decode_journal_time(result)
        if not (homes := await self._publish_homes(state, result.cluster_id, time_s)):
            return
        homes = replace(homes, settlement_proofs={})
        is_corrupt = not state and result.find_entry(keys.CLAIM_STATE)
        is_first_journal = homes.first_cluster_ids[self._metro] == result.cluster_id
        view = await read_journal_view(self._store)
        if not state:
            cluster_id = result.cluster_id if is_first_journal and not is_corrupt else 0
            # No claim is written without a state, so any that exists precedes `homes`.
            expiry_s = await self._sweeper.find_latest_expiry() if cluster_id else None
            updated = TableState(homes, cluster_id, settled_journal_s=expiry_s)
        elif state.cluster_id != result.cluster_id:
            await self._rebuild_claims(result, view)
            time_s = decode_journal_time(await self._table.read_state())
            updated = TableState(homes, result.cluster_id, time_s + MAX_LIFETIME_S)
        elif state.homes.version != homes.version:
            updated = replace(
                state,
                homes=homes,
                settled_journal_s=None,
                has_run_margin=True,
                settled_version=state.get_settled_version(time_s),
            )
        else:
            updated = replace(await self._remove_run_margin(state, time_s), homes=homes)
        routing = self._get_routing()
        if routing and homes.is_final_for(routing) and not homes.independent_metros:
            updated = replace(updated, final_routing_version=routing.version)
        if updated != state:
            result = await self._write_state(updated, result)
            state = self._table.state
        if state and state.settled_journal_s is None and state.cluster_id == result.cluster_id:
            # This must not wait for the next pass, because every claim until then counts as old.
            # A later restore may return claims that a recovered journal lacks.
            expiry_s = max(await self._sweeper.find_latest_expiry(), state.reliable_journal_s)
            await self._write_state(replace(state, settled_journal_s=expiry_s), result)
        await self._homes_copy.save_homes(homes)

    async def _remove_run_margin(self, state: TableState, time_s: float) -> TableState:
        """Return `state` with an earlier settlement time, if that is safe.

        Once the journal has no unfinished request, the earlier ones end with their retention.
        """
        expiry_s = state.settled_journal_s or 0.0
        settled_s = max(
            expiry_s - RUN_MARGIN_S,
            time_s + self._journal.retention.outcome_s,
            state.reliable_journal_s,
        )
        if not state.has_run_margin or settled_s >= expiry_s:
            return state
        async for records in self._journal.scan_records(self._metro, self._runtime.get_wall_time()):
            if records:
                return state
        return replace(state, settled_journal_s=settled_s, has_run_margin=False)

    async def _publish_homes(
        self, state: TableState | None, cluster_id: int, time_s: float
    ) -> KeyHomes | None:
        """Return the stored value, or None if a conflict kept this metro's journal or table out.

        Every metro settles every version, so that write yields to the others after a conflict.
        """
        try:
            stored, object_version = await read_homes(self._objects, self._runtime)
        except DamagedDataError:
            await self._homes_copy.repair_homes()
            return None
        routing = self._get_routing()
        homes, registry = stored, self._registry_log.current
        if state and stored.routing_version > (routing.version if routing else 0):
            # The signed table must confirm the voters, since any metro can write them.
            if not await self._is_version_forged(stored.routing_version):
                return None
            homes = replace(stored, routing_version=0)
        if state:
            homes = homes.keep_permanent_fields(state.predict_homes(routing), routing)
            homes = keep_signed_settlements(homes, state.homes, registry)
        homes = homes.register_journal(self._metro, cluster_id)
        homes = homes.apply_routing(routing, [self._metro, *self._list_known_metros()])
        is_usable = homes.settle_metro(self._metro, 0) == stored
        if is_usable and self._runtime.get_time() < self._next_settlement_at:
            return stored
        is_current = state and state.cluster_id == cluster_id
        version = state.get_settled_version(time_s) if state and is_current else 0
        homes = homes.settle_metro(self._metro, version)
        homes = sign_settlement(homes, self._metro, self._credentials.key, registry)
        if homes == stored or await write_homes(self._objects, homes, object_version):
            return homes
        delay_s = self._runtime.add_jitter(_CONFLICT_DELAY_S)
        self._next_settlement_at = self._runtime.get_time() + delay_s
        return stored if is_usable else None

    async def _is_version_forged(self, routing_version: int) -> bool:
        """A correct metro takes the version from the log, so a later read of that has it too."""
        await (log := self._registry_log).refresh()
        routing = log.current.routing
        return bool(routing and routing.version < routing_version and not log.position.is_disputed)

    async def _write_state(self, state: TableState, read: Result) -> Result:
        """Replace the state that `read` has, and return a new read."""
        condition = keys.CLAIM_STATE, read.get_revision(keys.CLAIM_STATE)
        puts = [(keys.CLAIM_STATE, encode_value(state))]
        await self._store.transact(Transaction([condition], puts, is_quota_exempt=True))
        return await self._table.read_state()

    async def _rebuild_claims(self, read: Result, view: JournalView) -> None:
        """Restore the claims of a recovered journal.

        The archiver's fence must exist, so that the log has all that earlier journals wrote.
        """
        position = view.require_position()
        if not self._rebuild or self._rebuild.cluster_id != view.cluster_id:
            _logger.warning("rebuilding the idempotency claims of a recovered journal")
            self._rebuild = ClaimRebuild(
                self._store, self._objects, self._journal, self._table, self._sweeper, position
            )
        await self._rebuild.run(read.get_revision(keys.CLAIM_STATE))
        self._rebuild = None
