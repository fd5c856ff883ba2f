"""Finds the answer to a query: here, in the journal, at the owner, or in another metro.

A query is asked again whenever ownership changes, with its cursor where it stopped. So a client
that is connected to a live router reads on through the owner's death.
"""

import asyncio
import contextlib
import math
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from hearthline.journal.records import Outcome
from hearthline.journal.requests import OwnershipLostError
from hearthline.journal.store import StoreUnavailableError
from hearthline.protocol.errors import RequestError
from hearthline.protocol.request_ids import parse_request_id
from hearthline.router import failures
from hearthline.router.cluster.peers import Peers, PeerUnavailableError
from hearthline.router.cluster.queries import Answer, Operation, Query
from hearthline.router.requests.context import RouterContext
from hearthline.router.requests.interfaces import Sink
from hearthline.router.requests.lifecycle import OwnedRequest
from hearthline.router.requests.ownership import OwnedRequests
from hearthline.router.requests.readers import Stream

_MIN_RETRY_DELAY_S = 0.15
_MAX_RETRY_DELAY_S = 0.8
_TARGET_RETRIES_PER_S = 400
"""Of all queries together. Each retry reads the journal, which the adoption needs too."""
_MAX_METRO_TRIES = 3
"""How many routers of another metro may fail in a row before the metro counts as unavailable."""
_ESTABLISHED_CALL_S = 5.0


class Resolver:
    def __init__(
        self, context: RouterContext, requests: OwnedRequests, peers: Peers, retention_s: float
    ) -> None:
        self.metro_addresses: Mapping[str, Sequence[str]] = {}
        self.active_count = 0
        self._waiting_count = 0
        self._context = context
        self._requests = requests
        self._peers = peers
        self._retention_s = retention_s

    async def resolve_query(self, query: Query, sink: Sink | None = None) -> Answer:
        origin = parse_request_id(query.request_id, query.tenant)
        if not origin:
            raise RequestError(failures.NOT_FOUND)
        self.active_count += 1
        try:
            if origin.metro != self._context.metro:
                return await self._query_other_metro(origin.metro, query, sink)
            answer = await self._query_own_metro(query, sink, origin.created_at)
            if answer.info.tenant != query.tenant:
                raise RequestError(failures.NOT_FOUND)
            if answer.outcome and answer.outcome.is_deleted:
                raise RequestError(failures.DELETED)
            now = self._context.runtime.get_wall_time()
            if answer.outcome and not await self._context.journal.bill(answer.outcome, now):
                raise RequestError(failures.EXPIRED)
            if answer.outcome and query.operation is Operation.DELETE:
                await self._context.journal.erase(answer.outcome)
            return answer
        except (RequestError, StoreUnavailableError) as error:
            failure = failures.JOURNAL_UNAVAILABLE
            if isinstance(error, RequestError):
                failure = error.failure
            raise failures.create_client_error(failure, self._context.runtime.add_jitter) from None
        finally:
            self.active_count -= 1

    async def answer_peer(self, query: Query, sink: Sink, peer_metro: str) -> Answer:
        """A router of this metro has read the journal already, and needs only the owner."""
        if peer_metro != self._context.metro:
            try:
                return await self.resolve_query(query, sink)
            except RequestError:
                if not self._context.readiness.is_stopping:
                    raise
        elif request := self._requests.get_request(query.request_id):
            try:
                return await _query_owned_request(request, query, sink)
            except TimeoutError:
                raise RequestError(failures.PENDING) from None
        raise OwnershipLostError

    async def _query_own_metro(self, query: Query, sink: Sink | None, created_at: float) -> Answer:
        context, runtime = self._context, self._context.runtime
        timeout_at = self._get_timeout_at(query)
        while not context.readiness.is_stopping:
            if outcome := await self._read_outcome_if_stale(query.request_id):
                return Answer(outcome.info, outcome)
            if request := self._requests.get_request(query.request_id):
                # After a timeout, only the journal can confirm that the request is pending.
                with contextlib.suppress(OwnershipLostError, TimeoutError):
                    return await _query_owned_request(
                        request, self._shorten_wait(query, timeout_at), sink
                    )
            found = await context.journal.read_request(query.request_id)
            if isinstance(found, Outcome):
                return Answer(found.info, found)
            if not found:
                is_expired = runtime.get_wall_time() - created_at > self._retention_s
                raise RequestError(failures.EXPIRED if is_expired else failures.NOT_FOUND)
            owner = context.membership.members.get(found.owner)
            if owner and found.owner != context.membership.session_id:
                with contextlib.suppress(PeerUnavailableError):
                    forwarded = self._shorten_wait(query, timeout_at)
                    return await self._peers.call(owner.link_address, forwarded, sink)
            if runtime.get_time() >= timeout_at:
                raise RequestError(failures.PENDING)
            await self._wait_before_retry(timeout_at)
        raise RequestError(failures.DRAINING)

    async def _wait_before_retry(self, timeout_at: float) -> None:
        runtime = self._context.runtime
        self._waiting_count += 1
        delay_s = max(_MIN_RETRY_DELAY_S, self._waiting_count / _TARGET_RETRIES_PER_S)
        delay_s = runtime.add_jitter(min(delay_s, _MAX_RETRY_DELAY_S))
        try:
            await asyncio.sleep(min(delay_s, timeout_at - runtime.get_time()))
        finally:
            self._waiting_count -= 1

    async def _read_outcome_if_stale(self, request_id: str) -> Outcome | None:
        """Return the outcome of a request that this router still holds, as after a pause.

        Another router may have served or deleted it, so a new query must not rely on memory.
        """
        request = self._requests.get_request(request_id)
        if request and request.may_be_final:
            found = await self._context.journal.read_request(request_id)
            return found if isinstance(found, Outcome) else None
        return None

    async def _query_other_metro(self, metro: str, query: Query, sink: Sink | None) -> Answer:
        addresses = self.metro_addresses.get(metro)
        if not addresses:
            raise RequestError(failures.NOT_FOUND)
        runtime = self._context.runtime
        timeout_at = self._get_timeout_at(query)
        index = runtime.rng.randrange(len(addresses))
        tries_left = max(_MAX_METRO_TRIES, len(addresses))
        while tries_left and not self._context.readiness.is_stopping:
            started_at = runtime.get_time()
            with contextlib.suppress(PeerUnavailableError):
                forwarded = self._shorten_wait(query, timeout_at)
                return await self._peers.call(addresses[index], forwarded, sink)
            index = (index + 1) % len(addresses)
            tries_left -= runtime.get_time() - started_at < _ESTABLISHED_CALL_S
        is_stopping = self._context.readiness.is_stopping
        raise RequestError(failures.DRAINING if is_stopping else failures.METRO_UNAVAILABLE)

    def _get_timeout_at(self, query: Query) -> float:
        now = self._context.runtime.get_time()
        return math.inf if query.wait_s is None else now + query.wait_s

    def _shorten_wait(self, query: Query, timeout_at: float) -> Query:
        if query.wait_s is None:
            return query
        return replace(query, wait_s=max(0.0, timeout_at - self._context.runtime.get_time()))


async def _query_owned_request(request: OwnedRequest, query: Query, sink: Sink | None) -> Answer:
    """Raises `TimeoutError` after `query.wait_s`."""
    if request.info.tenant != query.tenant:
        raise RequestError(failures.NOT_FOUND)
    request.register_client()
    if query.operation is Operation.DESCRIBE:
        if query.cursor:
            request.check_cursor(query.cursor)
        return Answer(request.info, None)
    if query.operation in (Operation.CANCEL, Operation.DELETE):
        request.fail(failures.CANCELLED)
    stream = Stream(query.cursor, sink) if query.cursor and sink else None
    if query.wait_s is None:
        return Answer(request.info, await request.wait_for_outcome(stream))
    async with asyncio.timeout(query.wait_s):
        return Answer(request.info, await request.wait_for_outcome(stream))
