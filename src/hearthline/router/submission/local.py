"""The last step of a submission: admission at this router, and the wait for its answer."""

import asyncio
from collections.abc import Sequence

from msgspec.structs import replace

from hearthline.journal.records import IdempotencyClaim
from hearthline.protocol.engine_request import check_extra_fields
from hearthline.protocol.errors import Failure, RequestError
from hearthline.router import failures
from hearthline.router.admission.control import check_context
from hearthline.router.admission.rate_limits import TenantPermit
from hearthline.router.capabilities import check_capabilities
from hearthline.router.catalogue import Catalogue
from hearthline.router.lookup.reader import RequestReader
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.idempotency import hash_idempotency_key
from hearthline.router.requests.interfaces import Submission
from hearthline.router.requests.table import RequestTable
from hearthline.router.submission.handle import LocalHandle
from hearthline.router.submission.repeats import Repeats

_MIN_OUTAGE_S = 0.5
_OUTAGE_RETRY_RANGE_S = (2.0, 3.0)


class LocalSubmitter:
    """Makes this router the owner of a submission, whether its own client's or a forwarded one."""

    def __init__(
        self,
        dependencies: Dependencies,
        requests: RequestTable,
        reader: RequestReader,
        catalogue: Catalogue,
    ) -> None:
        self.repeats = Repeats(dependencies, reader)
        self._runtime = dependencies.runtime
        self._readiness = dependencies.readiness
        self._fleet = dependencies.fleet
        self._requests = requests
        self._reader = reader
        self._catalogue = catalogue

    async def submit(
        self,
        submission: Submission,
        permit: TenantPermit,
        conditions: Sequence[tuple[bytes, int]] = (),
    ) -> LocalHandle:
        """Return once the request is committed or found to be a repeat, or raise its refusal."""
        self._readiness.submitted_at, key = submission.received_at, submission.idempotency_key
        idempotency_hash = b"" if key is None else hash_idempotency_key(submission.tenant, key)
        result = (
            submission.is_forwarded and self._check_catalogue(submission)
        ) or self._requests.submit_request(submission, permit, idempotency_hash, conditions)
        request, failure = (None, result) if isinstance(result, Failure) else (result, None)
        lookup = None
        if key is not None:
            lookup = self.repeats.start_lookup(submission, idempotency_hash, failure)
        try:
            if request and not (failure := await request.answer):
                return LocalHandle(self._reader, request.info, request.info, request)
            assert failure
            failure = self._readiness.classify_refusal(failure)
            found: IdempotencyClaim | Failure = failure
            if lookup:
                refused_id = request.info.request_id if request else None
                found = await self.repeats.resolve_refusal(lookup, submission, failure, refused_id)
        except asyncio.CancelledError:
            if request:
                request.abandon()
            raise
        finally:
            if lookup:
                lookup.cancel()
        if isinstance(found, IdempotencyClaim):
            return await self.repeats.open_repeat(submission, found)
        raise self.repeats.create_refusal(self._delay_retry(found), submission.tenant)

    def list_served_models(self) -> list[str]:
        """Return the models that have a linked GPU, and that the catalogue allows."""
        catalogue, fleet = self._catalogue, self._fleet
        names = filter(fleet.get_pool, fleet.list_models())
        return [name for name in names if name in catalogue.entries or not catalogue.has_entries]

    def _check_catalogue(self, submission: Submission) -> Failure | None:
        """The router that forwarded `submission` may have an older copy of the registry."""
        try:
            model = self._catalogue.get_model(submission.model)
            check_capabilities(submission.prompt.features, submission.model, model)
            check_extra_fields(submission.prompt.body, model.allowed_fields)
        except RequestError as error:
            return error.failure
        if not model.context_tokens:
            return None
        return check_context(submission.prompt, model.context_tokens)

    def _delay_retry(self, failure: Failure) -> Failure:
        """While no home answers, the SDKs' two quick retries would both fall into the outage."""
        if failure.code != failures.FLEET_BUSY.code or not self._fleet.nodes:
            return failure
        heard_after = self._runtime.get_time() - _MIN_OUTAGE_S
        if any(node.gpus[0].state_at > heard_after for node in self._fleet.nodes.values()):
            return failure
        delay_ms = round(1000 * self._runtime.rng.uniform(*_OUTAGE_RETRY_RANGE_S))
        return replace(failure, retry_after_ms=max(delay_ms, failure.retry_after_ms or 0))
