"""A metro's duties as the owner of a request.

Invariant: an idempotency key is created in one metro only. The creation is conditional on a
committed table by which this metro is the owner. Before it, each earlier owner by that table has
committed the table too, and has then denied holding the key.
"""

import asyncio
import contextlib

from msgspec.structs import replace

from hearthline.journal.records import IdempotencyClaim, Outcome
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.parameters import TARGET_FIRST_TOKEN_S
from hearthline.registry.routing import ForwardingTable
from hearthline.router import failures
from hearthline.router.admission.rate_limits import UNLIMITED_PERMIT, TenantPermit
from hearthline.router.admission.tenants import Tenants
from hearthline.router.metros.calls import (
    FindClaim,
    GetStatus,
    Invocation,
    Response,
    RouterStatus,
    Submit,
)
from hearthline.router.metros.load import LoadMeter
from hearthline.router.metros.metros import RemoteMetros, RemoteRouter
from hearthline.router.metros.table import TableReplica
from hearthline.router.placement.demand import MAX_SEARCH_S
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.idempotency import hash_idempotency_key
from hearthline.router.requests.interfaces import RequestHandle, Submission
from hearthline.router.rpc.methods import PeerUnavailableError
from hearthline.router.submission.local import LocalSubmitter
from hearthline.router.submission.repeats import is_same_body
from hearthline.store.interface import StoreUnavailableError

ANSWER_TIMEOUT_S = TARGET_FIRST_TOKEN_S - 0.01
"""From the arrival of an interactive request until another metro must have answered it."""
MAX_CALL_COUNT = 3
"""Limit on the routers that one submission, or one lookup in one metro, is sent to."""


class Owner:
    def __init__(
        self,
        metro: str,
        dependencies: Dependencies,
        tenants: Tenants,
        replica: TableReplica,
        metros: RemoteMetros,
        local: LocalSubmitter,
    ) -> None:
        self._metro = metro
        self._dependencies = dependencies
        self._tenants = tenants
        self._replica = replica
        self._metros = metros
        self._local = local
        self._repeats = local.repeats
        self._clock_id = int.from_bytes(dependencies.runtime.generate_secret(7))
        self.load_meter = LoadMeter()

    async def answer_invocation(self, invocation: Invocation) -> Response:
        replica = self._replica
        replica.merge_table(invocation.table)
        try:
            match invocation.operation:
                case Submit(submission, clock_id):
                    if clock_id != self._clock_id:
                        raise RequestError(failures.NOT_READY)
                    response = await self._accept_submission(submission)
                case FindClaim(idempotency_hash):
                    response = await self._read_claim(idempotency_hash, invocation.table_digest)
                case GetStatus(settled_ids):
                    if settled_ids and invocation.table_digest == replica.digest:
                        replica.record_settlements(settled_ids)
                    response = Response(status=self._get_status())
        except RequestError as error:
            response = Response(failure=error.failure)
        table = None if replica.digest == invocation.table_digest else replica.table
        now = self._dependencies.runtime.get_time()
        return replace(
            response,
            clock_id=self._clock_id,
            sent_at=now,
            table_digest=replica.digest,
            table=table,
            load=self.load_meter.compute_load(now),
        )

    async def submit_request(self, submission: Submission, permit: TenantPermit) -> RequestHandle:
        """Run a request in this metro."""
        is_keyed = submission.idempotency_key is not None
        submit = self._submit_keyed if is_keyed else self._local.submit
        if submission.is_flex:
            return await submit(submission, permit)
        meter, get_time = self.load_meter, self._dependencies.runtime.get_time
        started_at = get_time()
        try:
            handle = await submit(submission, permit)
        except RequestError as error:
            meter.record_refusal(submission.model, error.failure, get_time())
            raise
        except asyncio.CancelledError:
            meter.record_answer(get_time() - started_at, get_time())
            raise
        meter.record_acceptance(submission.model, (now := get_time()) - started_at, now)
        return handle

    async def find_repeat(self, submission: Submission) -> RequestHandle | None:
        """Return a handle of the request with this idempotency key and body hash, or None."""
        try:
            claim = await self._find_claim(submission)
        except RequestError as error:
            raise self._repeats.create_refusal(error.failure, submission.tenant) from None
        if not claim or not is_same_body(claim, submission):
            return None
        return await self._repeats.open_repeat(submission, claim)

    async def find_refused_repeat(self, submission: Submission) -> RequestHandle | None:
        """Act as `find_repeat`, within the lookup budget and the time for a refusal."""
        now = self._dependencies.runtime.get_time()
        claim, timeout_s = None, submission.received_at + MAX_SEARCH_S - now
        if timeout_s > 0 and self._repeats.lookup_budget.take_budget():
            with contextlib.suppress(RequestError, TimeoutError):
                async with asyncio.timeout(timeout_s):
                    claim = await self._find_claim(submission)
        return await self._repeats.open_repeat(submission, claim) if claim else None

    async def _find_claim(self, submission: Submission) -> IdempotencyClaim | None:
        """Look for the submission's idempotency key in every metro that may hold it."""
        tenant, route, metros = submission.tenant, submission.route, [self._metro]
        if table := self._replica.table:
            metros = self._list_earlier_owners(table, submission)
            metros.append(table.current.rank_metros(tenant, route)[0])
            # The client's reference may name any metro.
            metros = [
                metro
                for metro in metros
                if (self._metros.is_configured(metro) or metro in table.current.weights)
                and metro not in table.current.lost_metros
            ]
        return await self._find_earlier_claim(submission, metros)

    async def find_own_repeat(self, submission: Submission) -> RequestHandle | None:
        """Look for this metro's keys if the table does not name it, as an owner may not ask."""
        table = self._replica.table
        if not table or self._metro in table.current.weights:
            return None
        if self._replica.settled_ids.get(self._metro, "") >= min(table.routings):
            return None
        claim = await self._find_earlier_claim(submission, [self._metro])
        return await self._repeats.open_repeat(submission, claim) if claim else None

    def _list_earlier_owners(self, table: ForwardingTable, submission: Submission) -> list[str]:
        settled_ids = self._replica.settled_ids
        owners = table.list_earlier_owners(submission.tenant, submission.route, settled_ids)
        return sorted({*owners, *self._metros.list_ready_joining_metros()})

    async def _submit_keyed(self, submission: Submission, permit: TenantPermit) -> RequestHandle:
        """Create or repeat a request with an idempotency key, or raise `TABLE_CHANGED`."""
        condition = await self._commit_table()
        tenant, route, table = submission.tenant, submission.route, self._replica.table
        if table:
            if table.current.rank_metros(tenant, route)[0] != self._metro:
                raise RequestError(failures.TABLE_CHANGED)
            owners = self._list_earlier_owners(table, submission)
            if owners and (claim := await self._find_earlier_claim(submission, owners)):
                return await self._repeats.open_repeat(submission, claim)
        return await self._local.submit(submission, permit, [condition])

    async def _accept_submission(self, submission: Submission) -> Response:
        """A forwarded submission is never forwarded again."""
        if submission.key_hash:
            self._tenants.check_forwarded_key(submission.key_hash, submission.tenant)
        due_s = max(TARGET_FIRST_TOKEN_S, (submission.deadline_ms or 0) / 1000)
        if (
            self._dependencies.runtime.get_time() > submission.received_at + due_s
            and not submission.is_flex
        ):
            raise RequestError(failures.ROUTER_STALLED)
        # A keyed request never changes metro, so its forwarder has no other to choose.
        submission = replace(submission, needs_confirmation=submission.idempotency_key is None)
        handle = await self.submit_request(submission, UNLIMITED_PERMIT)
        return Response(
            info=handle.info,
            has_outcome=isinstance(handle.state, Outcome),
            is_repeat=handle.is_repeat,
        )

    async def _read_claim(self, idempotency_hash: bytes, table_digest: bytes) -> Response:
        await self._commit_table()
        if self._replica.digest != table_digest:
            raise RequestError(failures.TABLE_CHANGED)
        try:
            return Response(claim=await self._dependencies.journal.read_claim(idempotency_hash))
        except StoreUnavailableError:
            raise RequestError(failures.JOURNAL_UNAVAILABLE) from None

    async def _commit_table(self) -> tuple[bytes, int]:
        try:
            return await self._replica.commit_table()
        except StoreUnavailableError:
            raise RequestError(failures.JOURNAL_UNAVAILABLE) from None

    async def _find_earlier_claim(
        self, submission: Submission, owners: list[str]
    ) -> IdempotencyClaim | None:
        lookup = FindClaim(
            hash_idempotency_key(submission.tenant, submission.idempotency_key or "")
        )
        results = await asyncio.gather(*(self._ask_metro(metro, lookup) for metro in owners))
        for result in results:
            if isinstance(result, IdempotencyClaim):
                return result
        for result in results:
            if isinstance(result, Failure):
                raise RequestError(result)
        return None

    async def _ask_metro(self, metro: str, lookup: FindClaim) -> IdempotencyClaim | Failure | None:
        if metro == self._metro:
            try:
                return await self._dependencies.journal.read_claim(lookup.idempotency_hash)
            except StoreUnavailableError:
                return failures.JOURNAL_UNAVAILABLE
        get_time = self._dependencies.runtime.get_time
        self._metros.used_at = get_time()  # Only a poll ends the exclusion of a failed router.
        timeout_at = get_time() + TARGET_FIRST_TOKEN_S
        tried: list[RemoteRouter] = []
        while len(tried) < MAX_CALL_COUNT and (
            router := self._metros.select_router(metro, None, tried)
        ):
            tried.append(router)
            try:
                async with asyncio.timeout(timeout_at - get_time()):
                    response = await self._metros.invoke(router, lookup)
            except PeerUnavailableError:
                continue
            except TimeoutError:
                break
            return response.failure or response.claim
        return failures.describe_unavailable_metro(metro)

    def _get_status(self) -> RouterStatus:
        members = self._dependencies.membership.members.values()
        return RouterStatus(
            self._dependencies.readiness.is_ready,
            self._local.list_served_models(),
            sorted({member.link_address for member in members}),
            self._replica.settled_ids.get(self._metro, ""),
        )
