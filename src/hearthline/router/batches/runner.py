"""Runs one line of a batch as a flex request, and says where it waits if that gives no result.

The request is a blocking call, so only its receipt bills it. `BatchRun` sends that after it has
stored the result. A request whose result is lost is therefore free, and the line simply runs again.
"""

import asyncio
import functools
import logging
import math
import weakref
from collections.abc import Callable, Hashable, Mapping
from http import HTTPStatus
from typing import NamedTuple, Protocol

import msgspec
from msgspec.structs import replace

from hearthline.billing.prices import Rates
from hearthline.journal.records import Outcome, Receipt
from hearthline.protocol.errors import Failure, RequestError
from hearthline.registry.key_proofs import KeyProof
from hearthline.registry.routing import Route
from hearthline.registry.state import KEY_ID_LENGTH
from hearthline.router import failures
from hearthline.router.admission.flex import Requirements, get_requirements
from hearthline.router.batches.dispatch import Dispatcher
from hearthline.router.batches.lines import parse_model
from hearthline.router.batches.pacing import CpuPacer
from hearthline.router.batches.records import BatchError, Endpoint
from hearthline.router.batches.results import LineResponse
from hearthline.router.batches.window import MIN_LINE_BYTES, LaneKey, Slot, Window
from hearthline.router.core import Router
from hearthline.router.requests.interfaces import Submission
from hearthline.router.rpc.queries import Operation, Query

_DEADLINE_MS = 120_000
"""The wait in one metro's queue after which a line is placed again."""
_SMALL_CONTEXT_TOKENS = 2048
"""The context that every GPU is assumed to have."""
_MAX_FAILURE_COUNT = 3
"""The limit on a line's requests that ran, and ended with a 5xx."""
_METRO_POLL_S = 2.0
"""A router learns the models of other metros only after it has submitted a request."""
_POLL_LIFETIME_S = 60.0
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
    """The batch's API key was revoked, so no further line can start. A rotated key's can."""

    def __init__(self, key_hash: str) -> None:
        super().__init__(
            f"The API key with the ID {key_hash[:KEY_ID_LENGTH]}, which created the batch, was "
            "revoked. Submit the lines of the error file again with a valid key."
        )
        self.batch_error = BatchError(_INVALID_KEY_CODE, str(self))


class LineSource(NamedTuple):
    """What the lines of one batch have in common."""

    tenant: str
    key: KeyProof
    batch_id: str
    endpoint: Endpoint
    rates: Mapping[str, Rates] = {}
    """See `QueueEntry.rates`."""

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
    """Parses and submits a batch's lines, and bills their stored results."""

    def __init__(self, router: Router, codec: LineCodec, pacer: CpuPacer) -> None:
        self._router = router
        self._codec = codec
        self._dispatcher = Dispatcher(router, pacer)
        self._windows = weakref.WeakValueDictionary[Hashable, Window]()
        self._first_refused_at = -math.inf
        """When a metro first refused a line for its homes, within `_POLL_LIFETIME_S`."""

    def resolve_model(self, name: str | None) -> str:
        """Return the `LaneKey.model` of a line. A tenant cannot make up further lanes."""
        catalogue = self._router.catalogue
        name = catalogue.resolve_alias(name or "")
        return name if name in catalogue.entries or name in catalogue.list_names() else ""

    def get_window(
        self, source: LineSource, model: str, requirements: Requirements | None = None
    ) -> Window:
        key = source.tenant, model, source.has_proof, requirements
        if not (window := self._windows.get(key)):
            count_slots = functools.partial(self._count_slots, *key[:3])
            window = self._windows[key] = Window(count_slots, self._router.runtime.get_time)
        return window

    async def run_line(
        self, source: LineSource, body: bytes, slot: Slot, resize_line: Callable[[int], bool]
    ) -> LineResponse | LaneKey:
        """Try a line once. Return its result or its next lane, or raise `InvalidKeyError`.

        `resize_line` charges the line's memory, unless that is not available.
        """
        try:
            submission = await self._prepare_submission(source, body, slot, resize_line)
            if isinstance(submission, LaneKey):
                return submission
            outcome = await self._run_submission(source, submission, slot)
            if isinstance(outcome, LaneKey):
                return outcome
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

    async def _prepare_submission(
        self, source: LineSource, body: bytes, slot: Slot, resize_line: Callable[[int], bool]
    ) -> Submission | LaneKey:
        key = slot.lane.key
        if not key.model and (model := self.resolve_model(parse_model(msgspec.Raw(body)))):
            return LaneKey(model)
        try:
            self._router.tenants.authenticate_hash(source.key.key_hash, is_batch_line=True)
            submission = await self._codec.parse_body(source, body)
        except RequestError as error:
            is_lasting = failures.is_damage(error) or failures.is_unlisted_metro(error)
            if is_lasting or not self._codec.is_transient(error.failure):
                raise
            if key.is_unparsed:
                slot.record_refusal(self._compute_pause_s(error.failure), concerns_metro=False)
            return key._replace(is_unparsed=True)
        if (metro := submission.route.metro) and metro != slot.metro:
            return key._replace(required_metro=metro, is_unparsed=False)
        if not key.requirements and (requirements := self._find_restriction(submission)):
            return key._replace(requirements=requirements, is_unparsed=False)
        if not resize_line(size_bytes := len(body) + submission.byte_count):
            return key._replace(size_bytes=1 << (MIN_LINE_BYTES + size_bytes).bit_length())
        rates = source.rates.get(submission.model)
        return replace(submission, batch_id=source.batch_id, deadline_ms=_DEADLINE_MS, rates=rates)

    def _find_restriction(self, submission: Submission) -> Requirements | None:
        """Return what the line needs, if it could wait while GPUs that lack it are idle."""
        tokens, capabilities = get_requirements(submission.prompt)
        requirements = Requirements(tokens if tokens > _SMALL_CONTEXT_TOKENS else 0, capabilities)
        pool = self._router.fleet.get_pool(submission.model)
        is_common = requirements.fits_every_gpu(pool) if pool else not any(requirements)
        return None if is_common else requirements

    async def _run_submission(
        self, source: LineSource, submission: Submission, slot: Slot
    ) -> Outcome | LaneKey:
        """Return a completion or a lane, or raise a failure that another request would have too."""
        key, window = slot.lane.key._replace(is_unparsed=False), slot.lane.window
        try:
            placed = replace(submission, route=Route(metro=slot.metro))
            outcome = await self._dispatcher.run_request(placed, slot.record_acceptance)
        except RequestError as error:
            refusal = error.failure
        else:
            if not (failure := outcome.failure):
                return outcome
            if failure.code in _RERUN_CODES:
                return key
            is_line_at_fault = failure.status < HTTPStatus.INTERNAL_SERVER_ERROR
            if is_line_at_fault or key.failure_count + 1 == _MAX_FAILURE_COUNT:
                raise RequestError(failure)
            return key._replace(failure_count=key.failure_count + 1)
        if self._should_repeat(source, refusal):
            # A metro that is only busy may refuse this line for what no other needs.
            is_busy = refusal.code == failures.FLEET_BUSY.code and window.has_slots(slot.metro)
            slot.record_refusal(self._compute_pause_s(refusal), concerns_metro=not is_busy)
            return key
        incapable_metros = tuple(sorted({*key.incapable_metros, slot.metro}))
        if submission.route.metro or refusal.code not in _METRO_CODES:
            raise RequestError(refusal)
        get_time = self._router.runtime.get_time
        if get_time() > self._first_refused_at + _POLL_LIFETIME_S:
            self._first_refused_at = get_time()
        if len(window.list_metros()) > 1:
            await asyncio.sleep(self._first_refused_at + _METRO_POLL_S - get_time())
        if set(window.list_metros()).issubset(incapable_metros):
            raise RequestError(refusal)
        return key._replace(incapable_metros=incapable_metros)

    def _is_key_invalid(self, source: LineSource) -> bool:
        try:
            self._router.tenants.authenticate_hash(source.key.key_hash, is_batch_line=True)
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

    def _count_slots(self, tenant: str, model: str, has_proof: bool) -> dict[str, int]:
        router, own_metro = self._router, self._router.config.metro
        routing = router.get_routing()
        metros = routing.rank_metros(tenant, Route()) if routing else []
        if not metros or (own_metro in metros and not has_proof):
            metros = [own_metro]
        return {
            metro: self._dispatcher.count_slots(model)
            if metro == own_metro
            else router.ingress.metros.count_slots(metro, model)
            for metro in metros
        }

    def _compute_pause_s(self, failure: Failure) -> float:
        return min(max(_MIN_PAUSE_S, (failure.retry_after_ms or 0) / 1000), _MAX_PAUSE_S)
