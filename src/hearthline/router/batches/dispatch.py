"""Spreads the requests of a feeder over its metro's routers.

Owning a request takes most of a line's CPU time, so one router alone could not fill its metro.
"""

import math
from collections import Counter
from collections.abc import Callable
from http import HTTPStatus

from msgspec.structs import replace

from hearthline.journal.records import Outcome
from hearthline.protocol.errors import RequestError
from hearthline.router.batches.pacing import CpuPacer
from hearthline.router.core import Router
from hearthline.router.requests.interfaces import Submission
from hearthline.router.rpc.methods import IncomingCall, PeerUnavailableError, StreamMethod

_AVOIDANCE_S = 5.0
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
        router.peers.register_stream_handler(_RUN_REQUEST, self._serve_request)

    async def run_request(
        self, submission: Submission, handle_acceptance: Callable[[], None]
    ) -> Outcome:
        """Return the request's outcome.

        Raises `RequestError` for a refusal or an unreadable outcome.
        """
        router, address = self._router, self._select_address()
        request_ids: list[str] = []

        def record_id(request_id: str) -> None:
            request_ids.append(request_id)
            handle_acceptance()

        self._request_counts[address] += 1
        try:
            if address == router.storage.link_address:
                return await self._run_locally(submission, record_id)
            try:
                return await router.peers.call_stream(address, _RUN_REQUEST, submission, record_id)
            except PeerUnavailableError:
                pass
            except RequestError as error:
                if error.failure.status != HTTPStatus.SERVICE_UNAVAILABLE:
                    raise
            self._avoided_until[address] = router.runtime.get_time() + _AVOIDANCE_S
            if not request_ids:
                return await self._run_locally(submission, record_id)
            tenant, key = submission.tenant, submission.key
            return await router.service.fetch(tenant, request_ids[0], None, key)
        finally:
            self._request_counts[address] -= 1

    def _select_address(self) -> str:
        """Return the router with the fewest requests. This one has the feeder's work too."""
        router, now = self._router, self._router.runtime.get_time()
        own_address, counts = router.storage.link_address, self._request_counts
        addresses = [
            member.link_address
            for member in router.membership.members.values()
            if now > self._avoided_until.get(member.link_address, -math.inf)
        ]
        return min(
            addresses or [own_address], key=lambda each: counts[each] * (1 + (each == own_address))
        )

    async def _serve_request(self, submission: Submission, call: IncomingCall[str]) -> Outcome:
        await self._pacer.wait_for_slice()
        if self._router.readiness.is_withdrawn:
            raise PeerUnavailableError
        return await self._run_locally(submission, call.batch_item)

    async def _run_locally(
        self, submission: Submission, record_id: Callable[[str], None]
    ) -> Outcome:
        router = self._router
        router.tenants.authenticate_hash(submission.key.key_hash)
        submission = replace(submission, received_at=router.runtime.get_time())
        handle = await router.service.submit(submission)
        record_id(handle.info.request_id)
        return await handle.wait_for_outcome()
