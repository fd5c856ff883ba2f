"""The `RequestService` of a router."""

from msgspec.structs import replace

from hearthline.journal.records import Outcome, RequestInfo
from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.admission.tenants import Tenants
from hearthline.router.cluster.queries import Operation, Query
from hearthline.router.cluster.resolver import Resolver
from hearthline.router.requests.context import RouterContext
from hearthline.router.requests.interfaces import Cursor, Sink, Submission
from hearthline.router.requests.outcomes import was_refused
from hearthline.router.requests.readers import find_cursor_conflict
from hearthline.router.requests.submissions import SubmissionHandler


class RouterService:
    def __init__(
        self,
        context: RouterContext,
        tenants: Tenants,
        submissions: SubmissionHandler,
        resolver: Resolver,
    ) -> None:
        self._context = context
        self._tenants = tenants
        self._submissions = submissions
        self._resolver = resolver

    @property
    def is_ready(self) -> bool:
        context = self._context
        return (
            not context.readiness.is_draining
            and self._tenants.is_loaded
            and context.readiness.is_discovery_complete
            and context.membership.is_journal_available
            and any(not node.health.is_unresponsive for node in context.fleet.nodes.values())
        )

    def authenticate(self, api_key: str) -> str:
        try:
            return self._tenants.authenticate(api_key)
        except RequestError as error:
            raise failures.create_client_error(
                error.failure, self._context.runtime.add_jitter
            ) from None

    def list_models(self) -> list[str]:
        return self._context.fleet.list_models()

    async def submit(self, submission: Submission) -> RequestInfo | Outcome:
        accepted = await self._submissions.submit(submission)
        if isinstance(accepted, RequestInfo):
            return accepted
        state = await self.describe(submission.tenant, accepted)
        if isinstance(state, Outcome) and was_refused(state):
            raise failures.create_client_error(
                failures.KEY_RELEASED, self._context.runtime.add_jitter
            )
        return state

    def abandon(self, request_id: str) -> None:
        self._submissions.abandon(request_id)

    async def describe(
        self, tenant: str, request_id: str, cursor: Cursor | None = None
    ) -> RequestInfo | Outcome:
        query = Query(Operation.DESCRIBE, tenant, request_id, cursor)
        answer = await self._resolver.resolve_query(query)
        if cursor and answer.outcome:
            if answer.outcome.failure:
                raise RequestError(answer.outcome.failure)
            _check_cursor(cursor, answer.outcome)
        return answer.outcome or answer.info

    async def follow(self, tenant: str, request_id: str, cursor: Cursor, sink: Sink) -> Outcome:
        try:
            outcome = await self._get_outcome(
                Query(Operation.FOLLOW, tenant, request_id, cursor), sink
            )
            if not outcome.failure:
                _check_cursor(cursor, outcome)
        except RequestError as error:
            failure = replace(error.failure, request_id=request_id, attempt=cursor.attempt)
            raise RequestError(failure) from None
        return outcome

    async def fetch(self, tenant: str, request_id: str, wait_s: float | None) -> Outcome:
        return await self._get_outcome(Query(Operation.FETCH, tenant, request_id, wait_s=wait_s))

    async def cancel(self, tenant: str, request_id: str) -> Outcome:
        return await self._get_outcome(Query(Operation.CANCEL, tenant, request_id))

    async def delete(self, tenant: str, request_id: str) -> None:
        await self._resolver.resolve_query(Query(Operation.DELETE, tenant, request_id))

    async def _get_outcome(self, query: Query, sink: Sink | None = None) -> Outcome:
        answer = await self._resolver.resolve_query(query, sink)
        assert answer.outcome, f"{query.operation.name} was answered without an outcome"
        return answer.outcome


def _check_cursor(cursor: Cursor, outcome: Outcome) -> None:
    request_id, was_restarted = outcome.info.request_id, outcome.was_restarted
    if failure := find_cursor_conflict(
        cursor, request_id, outcome.attempt, was_restarted=was_restarted
    ):
        raise RequestError(failure)
