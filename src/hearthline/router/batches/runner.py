"""Runs one line of a batch as a flex request, as often as it takes to get its result.

The request is a blocking call, so only its receipt bills it. `BatchRun` sends that after it has
stored the result. A request whose result is lost is therefore free, and the line simply runs again.
"""

import asyncio
import functools
import logging
import weakref
from collections.abc import Callable
from http import HTTPStatus
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from hearthline.journal.records import Outcome, Receipt
from hearthline.protocol.errors import Failure, RequestError
from hearthline.registry.key_proofs import KeyProof
from hearthline.registry.routing import Route
from hearthline.registry.state import KEY_ID_LENGTH
from hearthline.router import failures
from hearthline.router.batches.dispatch import Dispatcher
from hearthline.router.batches.pacing import CpuPacer
from hearthline.router.batches.records import BatchError, Endpoint
from hearthline.router.batches.results import LineResponse
from hearthline.router.batches.window import Window
from hearthline.router.core import Router
from hearthline.router.requests.interfaces import Submission
from hearthline.router.rpc.queries import Operation, Query

_DEADLINE_MS = 120_000
"""The wait in one metro's queue after which a line is placed again."""
_MAX_FAILURE_COUNT = 3
"""The limit on a line's requests that ran, and ended with a 5xx."""
_MAX_INCAPABLE_METRO_COUNT = 3
_METRO_POLL_S = 2.0
"""A router learns the models of other metros only after it has submitted a request."""
_MIN_PAUSE_S = 0.5
_MAX_PAUSE_S = 5.0
_RERUN_CODES = frozenset(
    each.code for each in (failures.NO_CAPACITY, failures.NEVER_ACKNOWLEDGED, failures.CANCELLED)
)
_INVALID_KEY_CODE = failures.INVALID_API_KEY.code
_METRO_CODES = (failures.UNSUPPORTED_CODE, "model_not_found", "context_length_exceeded")
"""The refusals after which another metro's homes may serve the line."""

_logger = logging.getLogger(__name__)


class InvalidKeyError(Exception):
    """The batch's API key was revoked or has expired, so no further line can start.

    A metro that accepted such a key's lines would accept a stolen router's too. See
    journal/bugs/K1032.md.
    """

    def __init__(self, key_hash: str) -> None:
        super().__init__(
            f"The API key with the ID {key_hash[:KEY_ID_LENGTH]}, which created the batch, was "
            "revoked or has expired. Submit the lines of the error file again with a valid key."
        )
        self.batch_error = BatchError(_INVALID_KEY_CODE, str(self))


class LineSource(NamedTuple):
    """What the lines of one batch have in common."""

    tenant: str
    key: KeyProof
    batch_id: str
    endpoint: Endpoint

    @property
    def has_proof(self) -> bool:
        """Whether another metro can verify `key`."""
        return bool(self.key.signature or self.key.api_key)


class LineCodec(Protocol):
    """The API's validation and rendering, which a line shares with a direct call."""

    async def parse_body(self, source: LineSource, body: bytes) -> Submission:
        """Return a blocking flex request with `store: false`, or raise `RequestError`."""

    async def encode_completion(self, source: LineSource, outcome: Outcome) -> bytes: ...

    def encode_failure(self, failure: Failure) -> bytes: ...

    def is_transient(self, failure: Failure) -> bool: ...


class LineRunner:
    """Parses, submits and retries a batch's lines, and bills their stored results."""

    def __init__(self, router: Router, codec: LineCodec, pacer: CpuPacer) -> None:
        self._router = router
        self._codec = codec
        self._dispatcher = Dispatcher(router, pacer)
        self._windows = weakref.WeakValueDictionary[tuple[str, str, bool], Window]()

    async def run_line(
        self, source: LineSource, body: bytes, handle_start: Callable[[], None]
    ) -> LineResponse:
        """Run one line to its result, or raise `InvalidKeyError`.

        `handle_start` is called whenever the line enters a window.
        """
        try:
            submission = await self._parse_body(source, body)
            outcome = await self._run_submission(source, submission, handle_start)
            completion = await self._codec.encode_completion(source, outcome)
        except RequestError as error:
            failure = error.failure
            if failure.code == _INVALID_KEY_CODE and self._is_key_invalid(source):
                raise InvalidKeyError(source.key.key_hash) from None
        except Exception:  # Otherwise every feeder would fail on this line.
            _logger.exception("a line of a batch failed", extra={"batch": source.batch_id})
            failure = failures.INTERNAL_FAILURE
        else:
            request_id = outcome.info.request_id
            return LineResponse(HTTPStatus.OK.value, request_id, completion, outcome.usage)
        error_body = self._codec.encode_failure(failure)
        return LineResponse(failure.status, failure.request_id or "", error_body)

    async def commit_receipt(self, source: LineSource, request_id: str) -> bool:
        """Bill a completion. A repeat changes nothing. Return False if it must be repeated."""
        query = Query(
            Operation.RECORD_RECEIPT,
            source.tenant,
            request_id,
            key=source.key,
            is_continuation=True,
            receipt=Receipt(is_complete=True),
        )
        try:
            await self._router.ingress.resolver.resolve_query(query, is_new_call=False)
        except RequestError as error:
            return error.failure.status != HTTPStatus.SERVICE_UNAVAILABLE
        return True

    async def _parse_body(self, source: LineSource, body: bytes) -> Submission:
        while True:
            try:
                self._router.tenants.authenticate_hash(source.key.key_hash)
                submission = await self._codec.parse_body(source, body)
            except RequestError as error:
                if not self._codec.is_transient(error.failure):
                    raise
                await asyncio.sleep(self._compute_pause_s(error.failure))
            else:
                return replace(submission, batch_id=source.batch_id, deadline_ms=_DEADLINE_MS)

    async def _run_submission(
        self, source: LineSource, submission: Submission, handle_start: Callable[[], None]
    ) -> Outcome:
        """Return a completion, or raise a failure that another request would have too."""
        window, required_metro = self._get_window(source, submission.model), submission.route.metro
        failure_count, incapable_metros = 0, list[str]()
        while True:
            metro = await window.select_metro(required_metro, incapable_metros)
            window.start_line(metro)
            handle_start()
            try:
                result = await self._run_request(submission, window, metro)
            finally:
                window.finish_line(metro)
            if isinstance(result, Outcome):
                if not (failure := result.failure):
                    return result
                if failure.code not in _RERUN_CODES:
                    failure_count += 1
                    is_line_at_fault = failure.status < HTTPStatus.INTERNAL_SERVER_ERROR
                    if is_line_at_fault or failure_count == _MAX_FAILURE_COUNT:
                        raise RequestError(failure)
            elif self._should_repeat(source, result):
                window.pause_metro(metro, self._compute_pause_s(result))
            else:
                incapable_metros.append(metro)
                is_exhausted = len(incapable_metros) == _MAX_INCAPABLE_METRO_COUNT
                if required_metro or is_exhausted or result.code not in _METRO_CODES:
                    raise RequestError(result)
                if len(window.list_metros()) > 1:
                    await asyncio.sleep(_METRO_POLL_S)
                if set(window.list_metros()).issubset(incapable_metros):
                    raise RequestError(result)

    def _is_key_invalid(self, source: LineSource) -> bool:
        try:
            self._router.tenants.authenticate_hash(source.key.key_hash)
        except RequestError as error:
            return error.failure.code == _INVALID_KEY_CODE
        return False

    def _should_repeat(self, source: LineSource, failure: Failure) -> bool:
        """Return whether a call was refused for a time, or has lost its request."""
        if failure.code == _INVALID_KEY_CODE:  # Another router's registry or clock may differ.
            return source.has_proof and not self._is_key_invalid(source)
        is_lost = failure.status == HTTPStatus.GONE or failure.code == failures.NOT_FOUND.code
        is_outage = failure.status == HTTPStatus.SERVICE_UNAVAILABLE
        return is_lost or is_outage or self._codec.is_transient(failure)

    async def _run_request(
        self, submission: Submission, window: Window, metro: str
    ) -> Outcome | Failure:
        # The cache makes each call after the first do nothing.
        finish_submission = functools.cache(lambda: window.finish_submission(metro))
        try:
            submission = replace(submission, route=Route(metro=metro))
            return await self._dispatcher.run_request(submission, finish_submission)
        except RequestError as error:
            return error.failure
        finally:
            finish_submission()

    def _get_window(self, source: LineSource, model: str) -> Window:
        key = source.tenant, model, source.has_proof
        if not (window := self._windows.get(key)):
            count_slots = functools.partial(self._count_slots, *key)
            window = self._windows[key] = Window(count_slots, self._router.runtime.get_time)
        return window

    def _count_slots(self, tenant: str, model: str, has_proof: bool) -> dict[str, int]:
        router, own_metro = self._router, self._router.config.metro
        routing = router.get_routing()
        metros = routing.rank_metros(tenant, Route()) if routing else []
        if not metros or (own_metro in metros and not has_proof):
            metros = [own_metro]
        return {
            metro: router.fleet.count_slots(model)
            if metro == own_metro
            else router.ingress.metros.count_slots(metro, model)
            for metro in metros
        }

    def _compute_pause_s(self, failure: Failure) -> float:
        return min(max(_MIN_PAUSE_S, (failure.retry_after_ms or 0) / 1000), _MAX_PAUSE_S)
