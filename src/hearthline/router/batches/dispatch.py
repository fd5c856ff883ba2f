"""Spreads the requests of a feeder over its metro's routers.

Owning a request takes most of a line's CPU time, so one router alone could not fill its metro.
"""

import asyncio
import contextlib
import math
import weakref
from collections import Counter
from collections.abc import Callable
from http import HTTPStatus

from msgspec.structs import replace

from hearthline.journal.records import Outcome
from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.batches.pacing import CpuPacer
from hearthline.router.core import Router
from hearthline.router.metros.calls import GET_STATUS
from hearthline.router.requests.interfaces import Submission
from hearthline.router.rpc.methods import IncomingCall, PeerUnavailableError, StreamMethod

_AVOIDANCE_S = 5.0
_MAX_ROUTER_TRIES = 2
_POLL_INTERVAL_S = 2.0
_QUEUED_LINES_PER_SLOT = 0.5
_MIN_QUEUED_COUNT = 16
_QUEUE_POLL_INTERVAL_S = 0.05
_QUEUE_TIMEOUT_S = 15.0
"""A line then enters a full queue, so that its deadline can move it to another metro."""
_RUN_REQUEST = StreamMethod[Submission, str, Outcome]("run_batch_line", Submission, str, Outcome)
"""Runs a line's request at another router.

Its one item is the ID of the accepted request, which is cancelled if the caller dies.
"""


class Dispatcher:
    def __init__(self, router: Router, pacer: CpuPacer) -> None:
        self._router = router
        self._pacer = pacer
        self._request_counts = Counter[str]()
        """The running requests, by the link address of their router."""
        self._avoided_until: dict[str, float] = {}
        self._slot_counts: dict[str, dict[str, int]] = {}
        """What the metro's other routers have last reported, by address and model."""
        self._polled_at = -math.inf
        self._queue_locks = weakref.WeakValueDictionary[tuple[str, str], asyncio.Lock]()
        router.peers.register_stream_handler(_RUN_REQUEST, self._serve_request)

    async def run_request(
        self, submission: Submission, handle_acceptance: Callable[[], None]
    ) -> Outcome:
        """Return the request's outcome.

        Raises `RequestError` for an unreadable outcome, or for the refusal of the last of a few
        routers. One router's refusal may be due to that router alone.
        """
        router, request_ids = self._router, list[str]()

        def record_id(request_id: str) -> None:
            request_ids.append(request_id)
            handle_acceptance()

        failure = failures.NOT_READY
        for address in self._rank_addresses(submission)[:_MAX_ROUTER_TRIES]:
            self._request_counts[address] += 1
            try:
                if address == router.storage.link_address:
                    return await self._run_locally(submission, record_id)
                return await router.peers.call_stream(address, _RUN_REQUEST, submission, record_id)
            except PeerUnavailableError:
                pass
            except RequestError as error:
                failure = error.failure
                is_busy = failure.code == failures.FLEET_BUSY.code
                if not (is_busy or failure.status == HTTPStatus.SERVICE_UNAVAILABLE):
                    raise
            finally:
                self._request_counts[address] -= 1
            self._avoided_until[address] = router.runtime.get_time() + _AVOIDANCE_S
            if request_ids:
                tenant, key = submission.tenant, submission.key
                return await router.service.fetch(tenant, request_ids[0], None, key)
        raise RequestError(failure)

    def count_slots(self, model: str) -> int:
        """Return the slots of this metro, which this router alone may fail to reach."""
        return max(self._count_router_slots(model).values())

    def _count_router_slots(self, model: str) -> dict[str, int]:
        router, now = self._router, self._router.runtime.get_time()
        if now > self._polled_at + _POLL_INTERVAL_S:
            self._polled_at = now
            router.runtime.spawn_task(self._poll_routers())
        counts = {address: each.get(model, 0) for address, each in self._slot_counts.items()}
        return counts | {router.storage.link_address: router.fleet.count_slots(model)}

    async def _poll_routers(self) -> None:
        async def poll_router(address: str) -> dict[str, int]:
            with contextlib.suppress(PeerUnavailableError, RequestError):
                return (await self._router.peers.call(address, GET_STATUS, None)).slot_counts
            return {}

        addresses = self._list_addresses()[1:]
        counts = await asyncio.gather(*map(poll_router, addresses))
        self._slot_counts = dict(zip(addresses, counts, strict=True))

    def _list_addresses(self) -> list[str]:
        """This router is first."""
        others = (member.link_address for member in self._router.membership.members.values())
        return list(dict.fromkeys([self._router.storage.link_address, *others]))

    def _rank_addresses(self, submission: Submission) -> list[str]:
        """Put first the routers that reach the homes, have not refused, and run the fewest lines.

        This one has the feeder's work too.
        """
        router, now = self._router, self._router.runtime.get_time()
        is_local = submission.route.metro == router.config.metro
        slot_counts = self._count_router_slots(submission.model) if is_local else {}
        min_slot_count = max(slot_counts.values(), default=0) / 2

        def compute_rank(address: str) -> tuple[bool, bool, int]:
            return (
                slot_counts.get(address, min_slot_count) < min_slot_count,
                now < self._avoided_until.get(address, -math.inf),
                self._request_counts[address] * (1 + (address == router.storage.link_address)),
            )

        return sorted(self._list_addresses(), key=compute_rank)

    async def _serve_request(self, submission: Submission, call: IncomingCall[str]) -> Outcome:
        await self._pacer.wait_for_slice()
        if self._router.readiness.is_withdrawn:
            raise PeerUnavailableError
        return await self._run_locally(submission, call.batch_item)

    async def _run_locally(
        self, submission: Submission, record_id: Callable[[str], None]
    ) -> Outcome:
        router = self._router
        if submission.route.metro == router.config.metro:
            await self._wait_for_queue(submission.tenant, submission.model)
        router.tenants.authenticate_hash(submission.key.key_hash, is_batch_line=True)
        submission = replace(submission, received_at=router.runtime.get_time())
        handle = await router.service.submit(submission)
        record_id(handle.info.request_id)
        return await handle.wait_for_outcome()

    async def _wait_for_queue(self, tenant: str, model: str) -> None:
        """Keep a line out of the journal while this router's part of the flex queue is full.

        Each feeder has its own window, so together they would queue several times the metro's
        slots. Compactions rewrite queued prompts, and a router's loss has them all adopted.
        """
        router, lock = self._router, self._queue_locks.setdefault((tenant, model), asyncio.Lock())
        slot_count = router.fleet.count_slots(model) / max(1, len(router.membership.members))
        max_count = _MIN_QUEUED_COUNT + _QUEUED_LINES_PER_SLOT * slot_count
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_QUEUE_TIMEOUT_S), lock:
                while router.capacity.count_queued_flex(tenant, model) >= max_count:
                    await asyncio.sleep(_QUEUE_POLL_INTERVAL_S)
