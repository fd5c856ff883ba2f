"""Applies the limits to this router's clients. One router of the metro decides for each tenant.

Otherwise each router would admit a whole burst. If neither that router nor its standby answers,
this one becomes a holder itself. So it does for a tenant with too many requests for one holder.
"""

import asyncio
import collections
import contextlib
import math
from collections import OrderedDict
from collections.abc import Awaitable, Callable

import msgspec

from hearthline.billing.spend import Reservation
from hearthline.billing.usage import OutcomeSummary
from hearthline.journal.records import Record, Work
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.parameters import TARGET_FIRST_TOKEN_S
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.state import KEY_ID_LENGTH
from hearthline.router import failures
from hearthline.router.limits.holder import (
    Decision,
    LeaseHolder,
    RateStatus,
    build_status,
)
from hearthline.router.limits.quotas import Charge, Quota, Quotas, Unit, restore_charge
from hearthline.router.rendezvous import rank_by_hash
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.interfaces import RequestHandle, Submission
from hearthline.router.requests.recount import count_marker_tokens
from hearthline.router.rpc.methods import Method, PeerUnavailableError
from hearthline.router.rpc.peers import Peers
from hearthline.router.submission.repeats import Repeats

_TIMEOUTS_S = (0.1, 0.04)
"""The timeouts of the holder and its standby. Together they are below `TARGET_BUSY_REPLY_S`."""
_LEASE_POLL_INTERVAL_S = 0.08
"""For a request that needs the next lease. Its whole wait can exceed `FIRST_LEASE_TIMEOUT_S`."""
_MAX_HOLDER_RATE_PER_S = 1500
"""A tenant's admitted requests that one holder decides, which takes a fifth of its core."""
_RATE_INTERVAL_S = 5
"""The rate is a mean over this time, because a new holder lacks the use in an earlier burst."""
_OWN_DECISIONS_S = 15.0
"""How long a router decides by itself after its share of that rate was exceeded."""
_MAX_BLOCK_S = 0.2
_MAX_STATUS_COUNT = 20_000
_COST_TIMEOUT_S = 2.0
_MAX_PROMPT_RATIO = 2
"""A tokenizer's count over the estimate, which has at least a token for every four bytes."""
_DECIDE = Method[tuple[Charge, int, int], Decision](
    "decide_request", tuple[Charge, int, int], Decision
)
_REFUND = Method[tuple[Charge, int], None]("refund_request", tuple[Charge, int], None)
_SET_COST = Method[tuple[Reservation, int | None, int], None](
    "set_cost", tuple[Reservation, int | None, int], None, is_fleet_wide=True
)


class _Block(msgspec.Struct, gc=False):
    """Lets this router refuse a tenant from the headers, without a call to the holder."""

    failure: Failure
    ends_at: float
    refused_count: int = 0


class TenantLimits:
    """Asks a tenant's holder to admit each submission, and builds the `x-ratelimit` headers."""

    def __init__(
        self,
        link_address: str,
        dependencies: Dependencies,
        peers: Peers,
        quotas: Quotas,
        holder: LeaseHolder,
        repeats: Repeats,
    ) -> None:
        self.is_limited = quotas.is_limited
        self._link_address = link_address
        self._dependencies = dependencies
        self._runtime = dependencies.runtime
        self._peers = peers
        self._quotas = quotas
        self._holder = holder
        self._repeats = repeats
        self._blocks: dict[str, _Block] = {}
        """The current block of each tenant."""
        self._statuses = OrderedDict[str, tuple[dict[str, RateStatus], float]]()
        """The statuses of each API key's last request at this router, and their time, by key hash.
        """
        self._admission_counts, self._counted_interval = collections.Counter[str](), 0
        self._own_decision_ends: dict[str, float] = {}
        """The time until which this router is a holder of each tenant with a high rate."""
        peers.register_handler(_DECIDE, self._answer_decision)
        peers.register_handler(_REFUND, self._answer_refund)
        peers.register_handler(_SET_COST, self._answer_cost)
        dependencies.usage_listeners.append(self._correct_request)

    def check_headers(self, tenant: str, now: float) -> Failure | None:
        if not ((block := self._blocks.get(tenant)) and now < block.ends_at):
            return None
        block.refused_count += 1
        delay_ms = (block.failure.retry_after_ms or 0) + self._runtime.rng.randrange(200)
        return msgspec.structs.replace(block.failure, retry_after_ms=delay_ms)

    def build_headers(self, tenant: str, api_key: str) -> dict[str, str]:
        """Return OpenAI's rate limit headers."""
        if not self.is_limited(tenant):
            return {}
        statuses, decided_at = self._statuses.get(hash_secret(api_key), ({}, 0.0))
        age_s, headers = self._runtime.get_time() - decided_at, {}
        for name, unit in (("requests", Unit.REQUESTS_PER_S), ("tokens", Unit.TOKENS_PER_MINUTE)):
            status = statuses.get(name)
            if not status and (limit := self._quotas.get_limit(Quota(tenant, unit))):
                status = build_status(unit, limit, 0, -math.inf)
            if status:
                reset_ms = math.ceil(1000 * max(0.0, status.reset_s - age_s))
                headers[f"x-ratelimit-limit-{name}"] = str(status.per_minute)
                remaining = status.remaining if reset_ms else status.capacity
                headers[f"x-ratelimit-remaining-{name}"] = str(remaining)
                headers[f"x-ratelimit-reset-{name}"] = f"{reset_ms}ms"
        return headers

    async def submit(
        self, submission: Submission, submit: Callable[[Submission], Awaitable[RequestHandle]]
    ) -> RequestHandle:
        """Call `submit` if the limits allow it. A refusal and a repeat use none of them."""
        charge, key_hash = self._build_charge(submission), submission.key.key_hash
        if not self._quotas.list_limits(charge):
            self._statuses.pop(key_hash, None)
            return await submit(submission)
        max_output_tokens = submission.prompt.features.limit_tokens(1 << 31)
        address, decision = await self._request_decision(charge, max_output_tokens)
        while decision.failure and decision.is_lease_due and self._can_wait(submission):
            await asyncio.sleep(_LEASE_POLL_INTERVAL_S)
            address, decision = await self._request_decision(charge, max_output_tokens)
        if not charge.is_batch:
            self._remember_decision(submission, decision)
        if decision.failure:
            return await self._open_repeat(submission, decision.failure)
        self._count_admission(charge.tenant)
        submission = msgspec.structs.replace(
            submission, reserved_tokens=decision.output_tokens, reservation=decision.reservation
        )
        try:
            handle = await submit(submission)
        except RequestError:
            self._start_refund(address, charge, decision)
            raise
        except asyncio.CancelledError:
            if decision.reservation and submission.idempotency_key is None:
                self._report_cost(decision.reservation, None)
            raise
        if handle.is_repeat:
            self._start_refund(address, charge, decision)
        return handle

    def _count_admission(self, tenant: str) -> None:
        now = self._runtime.get_time()
        if (interval := int(now // _RATE_INTERVAL_S)) != self._counted_interval:
            self._admission_counts.clear()
            self._counted_interval = interval
            self._own_decision_ends = {k: e for k, e in self._own_decision_ends.items() if e > now}
        self._admission_counts[tenant] += 1
        router_count = len(self._dependencies.membership.members)
        rate_per_s = self._admission_counts[tenant] * router_count / _RATE_INTERVAL_S
        if (
            rate_per_s > _MAX_HOLDER_RATE_PER_S
            and (self._quotas.get_limit(Quota(tenant, Unit.REQUESTS_PER_S)) or math.inf)
            > _MAX_HOLDER_RATE_PER_S
        ):
            self._own_decision_ends[tenant] = now + _OWN_DECISIONS_S

    def _can_wait(self, submission: Submission) -> bool:
        """Return whether most of the time for its first token, and for a refusal, still remains."""
        waited_s = submission.waited_s + self._runtime.get_time() - submission.received_at
        deadline_s = min(TARGET_FIRST_TOKEN_S, (submission.deadline_ms or math.inf) / 1000)
        return not submission.batch_id and waited_s + _LEASE_POLL_INTERVAL_S < deadline_s / 2

    def _build_charge(self, submission: Submission) -> Charge:
        dependencies = self._dependencies
        key_hash = dependencies.tenants.get_billed_hash(submission.key, submission.batch_id)
        prompt, catalogue = submission.prompt, dependencies.catalogue
        return Charge(
            submission.tenant,
            dependencies.tenants.get_project_id(key_hash),
            key_hash[:KEY_ID_LENGTH],
            submission.model,
            prompt.token_count,
            submission.rates or catalogue.get_rates(submission.model, submission.is_flex),
            submission.is_flex,
            bool(submission.batch_id),
            _MAX_PROMPT_RATIO * prompt.token_count + count_marker_tokens(prompt),
        )

    def _correct_request(self, work: Work, record: Record, summary: OutcomeSummary) -> None:
        if reserved_tokens := work.info.reserved_tokens:
            self._holder.correct_request(restore_charge(work), reserved_tokens, summary.total)
        if record.reservation:
            cost = summary.compute_max_cost() - summary.compute_excess_cost()
            self._report_cost(record.reservation, cost, summary.total.completion_tokens)

    def _report_cost(
        self, reservation: Reservation, cost: int | None, token_count: int = 0
    ) -> None:
        """Tell the holder of `reservation`. If that fails, a settlement replaces it."""
        if reservation.holder_address == self._link_address:
            self._holder.set_cost(reservation, cost, token_count)
        else:
            self._runtime.spawn_task(self._send_cost(reservation, cost, token_count))

    async def _send_cost(
        self, reservation: Reservation, cost: int | None, token_count: int
    ) -> None:
        with contextlib.suppress(PeerUnavailableError, RequestError, TimeoutError):
            async with asyncio.timeout(_COST_TIMEOUT_S):
                address, metro = reservation.holder_address, reservation.holder_metro
                await self._peers.call(
                    address, _SET_COST, (reservation, cost, token_count), metro=metro
                )

    def _remember_decision(self, submission: Submission, decision: Decision) -> None:
        now, key_hash = self._runtime.get_time(), submission.key.key_hash
        self._statuses[key_hash] = decision.statuses, now
        self._statuses.move_to_end(key_hash)
        if len(self._statuses) > _MAX_STATUS_COUNT:
            self._statuses.popitem(last=False)
        failure = decision.failure
        if decision.blocked_s and failure and failure.code == failures.RATE_LIMITED.code:
            if len(self._blocks) >= _MAX_STATUS_COUNT:
                self._blocks.clear()
            ends_at = now + min(decision.blocked_s, _MAX_BLOCK_S)
            self._blocks[submission.tenant] = _Block(failure, ends_at)

    async def _open_repeat(self, submission: Submission, failure: Failure) -> RequestHandle:
        """Attach to the accepted request with the same idempotency key, or raise `failure`."""
        repeats = self._repeats
        if submission.idempotency_key is not None:
            # No retry follows a final refusal, so its lookup has no timeout.
            find = repeats.find_refused_repeat if failure.retry_after_ms else repeats.find_repeat
            if handle := await find(submission):
                return handle
        self._dependencies.metrics.record_refusal(failure, submission.tenant)
        raise RequestError(failure)

    async def _request_decision(
        self, charge: Charge, max_output_tokens: int
    ) -> tuple[str, Decision]:
        """Return the holder's address too."""
        block = None if charge.is_batch else self._blocks.pop(charge.tenant, None)
        request = charge, max_output_tokens, block.refused_count if block else 0
        is_own = self._runtime.get_time() < self._own_decision_ends.get(charge.tenant, -math.inf)
        holders = (
            [] if is_own and not self._holder.is_stopping else self._rank_holders(charge.tenant)
        )
        for address, timeout_s in zip(holders, _TIMEOUTS_S, strict=False):
            if address == self._link_address:
                break
            with contextlib.suppress(PeerUnavailableError, TimeoutError):
                async with asyncio.timeout(timeout_s):
                    return address, await self._peers.call(address, _DECIDE, request)
        return self._link_address, self._holder.decide_request(*request)

    def _start_refund(self, address: str, charge: Charge, decision: Decision) -> None:
        if decision.reservation:
            self._report_cost(decision.reservation, None)
        if address == self._link_address:
            self._holder.refund_request(charge, decision.output_tokens)
        else:
            self._runtime.spawn_task(self._send_refund(address, charge, decision.output_tokens))

    async def _send_refund(self, address: str, charge: Charge, output_tokens: int) -> None:
        with contextlib.suppress(PeerUnavailableError, TimeoutError):
            async with asyncio.timeout(_TIMEOUTS_S[0]):
                await self._peers.call(address, _REFUND, (charge, output_tokens))

    async def _answer_decision(self, request: tuple[Charge, int, int]) -> Decision:
        if self._holder.is_stopping:
            raise PeerUnavailableError
        return self._holder.decide_request(*request)

    async def _answer_refund(self, request: tuple[Charge, int]) -> None:
        self._holder.refund_request(*request)

    async def _answer_cost(self, request: tuple[Reservation, int | None, int]) -> None:
        self._holder.set_cost(*request)

    def _rank_holders(self, tenant: str) -> list[str]:
        """Return the addresses of the metro's routers, by rendezvous hashing."""
        addresses = {
            member.link_address
            for member in self._dependencies.membership.members.values()
            if not self._peers.is_unreachable(member.link_address)
        }
        return rank_by_hash(tenant, addresses)
