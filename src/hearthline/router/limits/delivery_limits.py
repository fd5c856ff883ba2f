"""Applies spend limits to the answers that no reservation covers. See journal/spend-limits.md.

Such an answer is delivered and billed only while the known costs are below its limits. Otherwise it
stays stored and unbilled. Whatever is unknown counts in favour of the delivery.
"""

import asyncio
import contextlib

from hearthline.billing.bills import RESUME_HOLD_S, Bill, compute_unreserved_cost
from hearthline.journal.archive_position import open_archive
from hearthline.journal.outcomes import MAX_OPEN_BILL_S
from hearthline.journal.queue import StoredBill
from hearthline.journal.records import Mode, Outcome, RequestInfo
from hearthline.objects.interface import ObjectStore
from hearthline.protocol.errors import RequestError
from hearthline.protocol.request_ids import parse_creation_time, parse_metro, parse_request_id
from hearthline.router import failures
from hearthline.router.limits.holder import LeaseHolder
from hearthline.router.limits.quotas import Quota, Quotas, list_reserved_quotas
from hearthline.router.limits.spend_coordinator import ADMIT_COST, UnreservedCost
from hearthline.router.metros.first_routers import FirstRouterMethod, FirstRouters
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.rpc.methods import PeerUnavailableError
from hearthline.storage_errors import StorageError
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Store, Transaction

_FETCH_TIMEOUT_S = 5.0
"""Allows for the first poll of an idle limit's costs."""
_OUTCOME_TIMEOUT_S = 1.0
_READ_UNRESERVED_COST = FirstRouterMethod[tuple[str, str], int](
    "read_unreserved_cost", tuple[str, str], int, is_stateless=True
)
"""Takes the tenant and the request's ID."""


class DeliveryLimits:
    def __init__(
        self,
        dependencies: Dependencies,
        store: Store,
        objects: ObjectStore,
        quotas: Quotas,
        first_routers: FirstRouters,
        holder: LeaseHolder,
    ) -> None:
        self._get_wall_time = dependencies.runtime.get_wall_time
        self._journal = dependencies.journal
        self._store = store
        self._objects = objects
        self._quotas = quotas
        self._first_routers = first_routers
        self._holder = holder
        first_routers.register_handler(_READ_UNRESERVED_COST, self._answer_unreserved_cost)

    async def admit_delivery(self, outcome: Outcome) -> None:
        info = outcome.info
        if not (self._may_be_unreserved(outcome) and self._list_quotas(info)):
            return
        with _ignore_outages():
            async with asyncio.timeout(_FETCH_TIMEOUT_S):
                metro, request = parse_metro(info.request_id) or "", (info.tenant, info.request_id)
                cost = await self._first_routers.call(metro, _READ_UNRESERVED_COST, request)
                if cost and (reached := await self._admit_cost(info, cost)):
                    kind = reached[0].get_scope_kind(info.key_id)
                    raise RequestError(failures.describe_withheld_answer(kind, info.request_id))

    async def admit_outcome(self, info: RequestInfo, cost: int, reservation_id: int) -> bool:
        """Return whether a completion that has outgrown its reservation may be billed `cost`."""
        with _ignore_outages():
            async with asyncio.timeout(_OUTCOME_TIMEOUT_S):
                return not await self._admit_cost(info, cost, reservation_id)
        return True

    def _may_be_unreserved(self, outcome: Outcome) -> bool:
        """Return False for the answers whose bills need not be read to tell."""
        info = outcome.info
        if outcome.is_withheld or outcome.failure or not info.rates:
            return outcome.is_withheld
        is_late = self._get_wall_time() > outcome.finished_at + RESUME_HOLD_S
        return is_late and info.mode is Mode.STREAMING and not info.idempotency_hash

    def _list_quotas(self, info: RequestInfo) -> list[Quota]:
        quotas = list_reserved_quotas(info)
        return [each for each in quotas if self._quotas.get_limit(each) is not None]

    async def _admit_cost(
        self, info: RequestInfo, cost: int, reservation_id: int | None = None
    ) -> list[Quota]:
        """Return the limits that are reached. Without any, `cost` counts against all of them."""
        request = UnreservedCost(info.request_id, self._list_quotas(info), cost, reservation_id)
        metro = self._holder.select_spend_coordinator(info.tenant)
        return await self._first_routers.call(metro, ADMIT_COST, request)

    async def _answer_unreserved_cost(self, request: tuple[str, str], _: str) -> int:
        tenant, request_id = request
        with contextlib.suppress(StorageError):
            if parse_request_id(request_id, tenant) and (bill := await self._read_bill(*request)):
                return compute_unreserved_cost(bill)
        return 0

    async def _read_bill(self, tenant: str, request_id: str) -> Bill | None:
        """Return None for a bill that is paid in full."""
        read = Transaction(reads=[keys.BILL + request_id.encode()], is_bulk=True, tenant=tenant)
        if entries := (await self._store.transact(read)).entries:
            stored = decode_entry(entries[0], StoredBill)
            return stored.bill if stored else None
        age_s = self._get_wall_time() - (parse_creation_time(request_id) or 0)
        if age_s < min(self._journal.retention.outcome_s, MAX_OPEN_BILL_S):
            return None
        archive, _ = await open_archive(self._store, self._objects)
        return await archive.closed_bills.find_bill(request_id)


def _ignore_outages() -> contextlib.suppress:
    """Routers of release 0.9.0, which lack these methods, also count as unavailable."""
    return contextlib.suppress(PeerUnavailableError, TimeoutError)
