"""Finds the answer to a query: here, in the journal, at the owner, or in another metro.

A query is asked again whenever ownership changes, with its cursor where it stopped. So a client
that is connected to a live router reads on through the owner's death.
"""

import asyncio
import collections
import contextlib
import functools
import math
from collections.abc import Callable

from msgspec.structs import replace

from hearthline.archive.conversation_objects import ConversationObjects
from hearthline.journal.archive_position import ArchiveNotReadyError
from hearthline.journal.conversations import ConversationCopy
from hearthline.journal.metro_names import MetroNames
from hearthline.journal.outcomes import LOST, build_unknown_info
from hearthline.journal.records import LARGE_WORK_BYTES, Mode, Outcome, Receipt, RequestInfo
from hearthline.journal.requests import OwnershipLostError, VersionedRecord
from hearthline.journal.sessions import SESSION_TIMEOUT_S
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.request_ids import parse_metro, parse_request_id
from hearthline.registry.key_proofs import NO_KEY
from hearthline.registry.routing import Routing
from hearthline.router import failures
from hearthline.router.billing.receipts import ReceiptSender
from hearthline.router.failover.recovery import Recovery
from hearthline.router.lookup.turns import TurnLookup
from hearthline.router.metros.metros import RemoteMetros
from hearthline.router.metros.renamed_metros import RenamedMetros
from hearthline.router.policy import get_policy
from hearthline.router.requests import events
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.driver import OwnedRequest
from hearthline.router.requests.interfaces import Sink
from hearthline.router.requests.readers import Stream, find_cursor_conflict
from hearthline.router.requests.table import RequestTable
from hearthline.router.rpc.methods import PeerUnavailableError
from hearthline.router.rpc.peers import Peers
from hearthline.router.rpc.queries import Answer, Operation, Query, is_same_request, send_query
from hearthline.storage_errors import DamagedDataError, StorageError
from hearthline.store.interface import StoreUnavailableError

_MIN_RETRY_DELAY_S = 0.15
_MAX_RETRY_DELAY_S = 0.8
_TARGET_RETRIES_PER_S = 400
"""The retry rate of all queries together.

Each retry reads the journal, which the adoption needs too.
"""
_MAX_METRO_TRIES = 3
"""How many routers of another metro may fail in a row before the metro counts as unavailable."""
_ESTABLISHED_CALL_S = 5.0
_UNREADY_CODES = (failures.JOURNAL_UNAVAILABLE.code, failures.REGISTRY_STALE.code)
"""The errors after which another router of the same metro may have the answer."""
_READ_OPERATIONS = (Operation.FOLLOW, Operation.FETCH)
_PERSISTENT_OPERATIONS = (*_READ_OPERATIONS, Operation.RELEASE)
"""The operations that, without `wait_s`, outlast a short outage of the journal."""
_CANCEL_OPERATIONS = (Operation.CANCEL, Operation.DELETE)
_TAKEOVER_DELAY_S = SESSION_TIMEOUT_S + 1.0
"""An owner that stays unreachable for this long is alive, or its adopter is slow."""
_STALL_TIMEOUT_S = 12.0
"""How long a query may go on without reaching an owner."""
_MAX_POLLED_BYTES = 512 << 10
"""The most prompt bytes that concurrent polls read.

A larger prompt is read alone. Adoptions share their queue.
"""
_MAX_OWNER_QUERIES = 256
"""The limit on queries that outlast a poll. A later poll of any other request tries again."""
_OWNER_REPLY_TIMEOUT_S = 0.08
"""The wait for the owner beyond a query's `wait_s`.

The journal has already shown that the request was unfinished.
"""


class Resolver:
    """Answers queries by request ID, and repeats them while a request changes its owner."""

    def __init__(
        self,
        metro: str,
        dependencies: Dependencies,
        requests: RequestTable,
        peers: Peers,
        metros: RemoteMetros,
        recovery: Recovery,
        conversation_objects: ConversationObjects,
        get_routing: Callable[[], Routing | None],
        names: MetroNames,
        renamed_metros: RenamedMetros,
    ) -> None:
        self._names = names
        self._renamed_metros = renamed_metros
        self.active_count = 0
        """The queries that a drain waits for. It hands receipts over instead."""
        self._waiting_count = 0
        self._polled_bytes = 0
        self._owner_query_ids: set[str] = set()
        self._metro = metro
        self._runtime = dependencies.runtime
        self._journal = dependencies.journal
        self._membership = dependencies.membership
        self._readiness = dependencies.readiness
        self._has_flex_memory = dependencies.admission.can_adopt_flex
        self._requests = requests
        self._peers = peers
        self._metros = metros
        self._recovery = recovery
        self._call_conversation = conversation_objects.run_call
        self._get_routing = get_routing
        self._catalogue = dependencies.catalogue
        self.turns = TurnLookup(
            functools.partial(self.resolve_query, is_new_call=False),
            self._journal.owed_turns,
            conversation_objects,
        )
        self.receipts = ReceiptSender(metro, dependencies, peers, self._resolve_receipt)

    async def resolve_query(
        self, query: Query, sink: Sink | None = None, *, is_new_call: bool = True
    ) -> Answer:
        """Return the answer to `query`, and write its events to `sink`.

        A new call needs a current registry, because its API key may have been revoked.
        """
        origin = parse_request_id(query.request_id, query.tenant)
        if not origin:
            raise RequestError(failures.NOT_FOUND)
        self.active_count += (is_client_call := query.receipt is None)
        try:
            if (metro := await self.find_present_name(origin.metro)) != self._metro:
                return await self._query_other_metro(metro, query, sink)
            if is_new_call and not self._membership.is_registry_current:
                raise RequestError(failures.JOURNAL_UNAVAILABLE)
            if query.turn_call:
                return await self.turns.answer_query(query, query.turn_call)
            if query.receipt:
                await self.receipts.commit_receipt(query.request_id, query.receipt)
                return Answer(build_unknown_info(query.request_id, query.tenant), None)
            if query.conversation:
                return await self._access_conversation(query, query.conversation)
            if query.operation is Operation.CALL_CONVERSATION and (call := query.object_call):
                reply = await self._call_conversation(query.tenant, query.request_id, call)
                info = build_unknown_info(query.request_id, query.tenant)
                return Answer(info, None, object_reply=reply)
            answer = await self._query_own_metro(query, sink)
            if answer.info.tenant != query.tenant:
                raise RequestError(failures.NOT_FOUND)
            if answer.outcome:
                await self._erase_or_check_outcome(query, answer.outcome)
            return answer
        except (RequestError, StorageError) as error:
            is_archive = not isinstance(error, StoreUnavailableError)
            failure = failures.ARCHIVE_UNAVAILABLE if is_archive else failures.JOURNAL_UNAVAILABLE
            if isinstance(error, RequestError):
                failure = error.failure
            elif is_archive and isinstance(error, DamagedDataError):
                failure = failures.ARCHIVE_DAMAGED
            raise failures.create_client_error(failure, self._runtime.add_jitter) from None
        finally:
            self.active_count -= is_client_call

    async def find_present_name(self, metro: str) -> str:
        """Return the name of the metro that has the IDs of `metro`, which it may have been called.

        Can raise `StorageError` or `RequestError`.
        """
        if await self.is_own_name(metro):
            return self._metro
        if self._metros.list_addresses(metro):
            return metro
        return await self._renamed_metros.find_present_name(metro) or metro

    async def is_own_name(self, metro: str) -> bool:
        """Return whether this metro is or was called `metro`. Can raise `StorageError`."""
        return metro == self._metro or (
            not self._metros.list_addresses(metro) and metro in await self._names.list_names()
        )

    def is_in_lost_metro(self, request_id: str) -> bool:
        return self._metros.is_lost(parse_metro(request_id))

    async def is_lost_with_metro(self, request_id: str) -> bool:
        """Act as `is_in_lost_metro`, unless that metro may still serve under another name."""
        if not (self.is_in_lost_metro(request_id) and (metro := parse_metro(request_id))):
            return False
        try:
            return self._metros.is_lost(await self.find_present_name(metro))
        except (RequestError, StorageError):
            return False

    def describe_unlisted_metro(self, metro: str, absence: Failure) -> Failure:
        """Return the failure for an ID of a metro that this router has no address of.

        That is `absence` only if the registry shows that the fleet has no such metro.
        """
        routing = self._get_routing()
        is_removed = routing and metro not in routing.weights and self._catalogue.is_complete()
        return absence if is_removed else failures.describe_unlisted_metro(metro)

    async def query_accepting_router(
        self, metro: str, address: str, query: Query, sink: Sink | None
    ) -> Answer | None:
        """Ask the router that accepted a forwarded request. None means that it is not the owner."""
        self.active_count += 1
        try:
            return await send_query(
                self._peers, address, replace(query, is_from_submitter=True), sink, metro
            )
        except PeerUnavailableError:
            return None
        except RequestError as error:
            if error.failure.code != failures.JOURNAL_UNAVAILABLE.code:
                raise
            return None
        finally:
            self.active_count -= 1

    async def answer_peer(self, query: Query, sink: Sink, peer_metro: str) -> Answer:
        """Answer another router's query.

        A router of this metro has read the journal already, and needs only the owner.
        """
        if peer_metro != self._metro and not query.is_from_submitter:
            try:
                return await self.resolve_query(query, sink, is_new_call=False)
            except RequestError:
                if not self._readiness.is_stopping:
                    raise
        elif request := await self._find_owned_request(query.request_id):
            answer = await self._query_owned_request(request, query, sink)
            # If this fails, the caller asks again by ID.
            with contextlib.suppress(StorageError):
                if answer.outcome and query.is_from_submitter:
                    await self._erase_or_check_outcome(query, answer.outcome)
                return answer
        raise OwnershipLostError

    async def _access_conversation(self, query: Query, copy: ConversationCopy) -> Answer:
        if not parse_request_id(copy.root_id, query.tenant):
            raise RequestError(failures.NOT_FOUND)
        copies, content = self._journal.conversations, b""
        if query.operation is Operation.WRITE_CONVERSATION:
            await copies.write_copy(
                query.tenant, copy.root_id, copy.content, copy.expires_journal_s
            )
        else:
            content = await copies.read_copy(query.tenant, copy.root_id)
        return Answer(
            build_unknown_info(query.request_id, query.tenant), None, conversation=content
        )

    async def _resolve_receipt(self, query: Query) -> None:
        await self.resolve_query(query, is_new_call=False)

    async def _erase_or_check_outcome(self, query: Query, outcome: Outcome) -> None:
        """Erase the outcome, or check that the client may receive it."""
        if query.operation is Operation.DELETE:
            # Also for a tombstone: the delete that wrote it may have failed before its last step.
            await self._journal.erase_request(query.request_id, outcome)
            if not outcome.is_deleted:
                self.receipts.record_erasure(outcome)
                return
        if outcome.is_deleted:
            raise RequestError(failures.DELETED)
        if outcome.failure and outcome.failure.code == LOST.code:
            raise RequestError(outcome.failure)
        if query.cursor and not outcome.failure:
            failure = find_cursor_conflict(
                query.cursor, query.request_id, outcome.attempt, was_restarted=outcome.was_restarted
            )
            if failure:
                raise RequestError(failure)

    async def _query_own_metro(self, query: Query, sink: Sink | None) -> Answer:
        get_time, timeout_at = self._runtime.get_time, self._get_timeout_at(query)
        is_open_ended = query.operation in _PERSISTENT_OPERATIONS and query.wait_s is None
        stalled_at = get_time()
        while not self._readiness.is_stopping:
            tried_at, failure = get_time(), failures.OWNER_UNREACHABLE
            try:
                found = await self._read_request(query)
            except (StoreUnavailableError, ArchiveNotReadyError):
                # A response that has begun cannot be retried by a stock client.
                if not is_open_ended:
                    raise
                failure = failures.JOURNAL_UNAVAILABLE
            else:
                if isinstance(found, Outcome):
                    return Answer(found.info, found)
                is_foreign = found.record.owner != self._membership.session_id
                owner = self._membership.members.get(found.record.owner)
                # The caller has already waited for this owner, and its client has a stream open.
                is_lost = owner and owner.link_address in query.unreachable_addresses
                if owner and query.operation is Operation.CHECK_CLAIM:
                    # An SDK's retries would otherwise all end before a silent owner's session.
                    is_lost = self._peers.is_unreachable(owner.link_address)
                query = replace(query, unreachable_addresses=())
                if is_foreign and (is_lost or tried_at - stalled_at > _TAKEOVER_DELAY_S):
                    needs_node = query.operation not in _CANCEL_OPERATIONS
                    is_down = is_lost and owner and self._peers.is_unreachable(owner.link_address)
                    if await self._recovery.take_over_request(
                        found, needs_node=needs_node, is_owner_down=bool(is_down and query.cursor)
                    ):
                        stalled_at = get_time()
                        continue
                if answer := await self._query_owner(
                    found, self._shorten_wait(query, timeout_at), sink
                ):
                    return answer
                # A stream's client need not wait for the session of a dead process to end.
                address = owner.link_address if owner and is_foreign else ""
                is_dead = query.cursor and self._peers.has_refused_since(address, tried_at)
                if is_dead and await self._recovery.take_over_request(found, needs_node=True):
                    stalled_at = get_time()
                    continue
                if query.operation is Operation.POLL:
                    if info := await self._read_polled_info(query, found):
                        if found.record.node_id or info.mode is not Mode.BACKGROUND:
                            self._start_owner_query(query, found)
                        return Answer(info, None)
                    query = replace(query, operation=Operation.DESCRIBE)  # It waits for an owner.
                if get_time() >= timeout_at:
                    self._start_owner_query(query, found)
            if get_time() >= timeout_at:
                raise RequestError(failures.PENDING)
            if get_time() - tried_at > _TAKEOVER_DELAY_S:
                stalled_at = get_time() - _MIN_RETRY_DELAY_S  # The call had reached an owner.
            if get_time() - stalled_at > _STALL_TIMEOUT_S:
                raise RequestError(failure)
            await self._wait_before_retry(timeout_at)
        raise RequestError(failures.DRAINING)

    async def _read_polled_info(self, query: Query, current: VersionedRecord) -> RequestInfo | None:
        """Return None if the request has finished, or other polls' reads are at their limit."""
        size_bytes = max(LARGE_WORK_BYTES, current.record.large_work_bytes)
        if self._polled_bytes and self._polled_bytes + size_bytes > _MAX_POLLED_BYTES:
            return None
        self._polled_bytes += size_bytes
        try:
            return await self._journal.read_info(current, query.tenant)
        finally:
            self._polled_bytes -= size_bytes

    async def _needs_reader(self, query: Query, current: VersionedRecord) -> bool:
        """Return whether the request is known to be one that its owner cancels without a client."""
        info = await self._read_polled_info(query, current)
        return bool(info and get_policy(info, is_keyed=bool(info.idempotency_hash)).needs_reader)

    def _start_owner_query(self, query: Query, current: VersionedRecord) -> None:
        """Continue a short call until the owner has seen a client, or has lost the request.

        An owner cancels a first attempt that has had no client for `READER_TIMEOUT_S`.
        """
        request_id, record, request_ids = query.request_id, current.record, self._owner_query_ids
        is_needed = record.attempt == 1 and record.owner in self._membership.members
        if not is_needed or request_id in request_ids or len(request_ids) >= _MAX_OWNER_QUERIES:
            return

        async def query_owner() -> None:
            try:
                with contextlib.suppress(RequestError, StorageError):
                    # A takeover ignores the memory limit, which a large backlog would exceed.
                    may_take = record.node_id or self._has_flex_memory()
                    if may_take or await self._needs_reader(query, current):
                        description = Query(
                            Operation.DESCRIBE,
                            query.tenant,
                            request_id,
                            is_indirect=query.is_indirect,
                        )
                        await self._query_own_metro(description, None)
            finally:
                request_ids.remove(request_id)

        request_ids.add(request_id)
        self._runtime.spawn_task(query_owner())

    async def _read_request(self, query: Query) -> VersionedRecord | Outcome:
        """Read the request from the journal, or raise `EXPIRED`.

        Memory is not enough: another router may have taken over, served or deleted it.
        """
        try:
            if found := await self._journal.read_request(query.request_id, query.tenant):
                return found
        except DamagedDataError:
            if query.operation is not Operation.DELETE:
                raise
            await self._journal.conversations.erase_tenant_copies(query.tenant)
            return Outcome(build_unknown_info(query.request_id, query.tenant), 1, None, 0.0)
        raise RequestError(failures.EXPIRED)  # A client learns an ID only after its commit.

    async def _query_owner(
        self, current: VersionedRecord, query: Query, sink: Sink | None
    ) -> Answer | None:
        """Return None if the journal has to be read again."""
        owner_id = current.record.owner
        wait_s = 0.0 if query.operation is Operation.POLL else query.wait_s
        timeout_s = None if wait_s is None else wait_s + _OWNER_REPLY_TIMEOUT_S
        with contextlib.suppress(OwnershipLostError, PeerUnavailableError, TimeoutError):
            if owner_id != self._membership.session_id:
                if owner := self._membership.members.get(owner_id):
                    query = replace(query, key=NO_KEY)  # It may hold the API key itself.
                    try:
                        async with asyncio.timeout(timeout_s):
                            return await send_query(self._peers, owner.link_address, query, sink)
                    except RequestError as error:
                        # If only the owner lacks the journal, another router adopts the request.
                        is_outage = error.failure.code == failures.JOURNAL_UNAVAILABLE.code
                        if not (is_outage and self._membership.is_session_certain):
                            raise
            else:
                async with asyncio.timeout(timeout_s):
                    request = await self._find_owned_request(query.request_id)
                if request:
                    return await self._query_owned_request(request, query, sink)
        return None

    async def _find_owned_request(self, request_id: str) -> OwnedRequest | None:
        """Wait for an adoption in progress, or the query's router would take the request again."""
        await self._recovery.wait_for_adoption(request_id)
        return self._requests.by_id.get(request_id)

    async def _wait_before_retry(self, timeout_at: float) -> None:
        runtime = self._runtime
        self._waiting_count += 1
        delay_s = max(_MIN_RETRY_DELAY_S, self._waiting_count / _TARGET_RETRIES_PER_S)
        delay_s = runtime.add_jitter(min(delay_s, _MAX_RETRY_DELAY_S))
        try:
            await asyncio.sleep(min(delay_s, timeout_at - runtime.get_time()))
        finally:
            self._waiting_count -= 1

    async def _query_other_metro(self, metro: str, query: Query, sink: Sink | None) -> Answer:
        runtime, peers = self._runtime, self._peers
        if not (addresses := self._metros.list_addresses(metro)):
            raise RequestError(self.describe_unlisted_metro(metro, failures.NOT_FOUND))
        # A client's new call would wait in one of its tenant's few query slots.
        if not query.is_continuation and all(map(peers.has_dial_timed_out, addresses)):
            peers.start_dials(addresses)
            raise RequestError(failures.METRO_UNAVAILABLE)
        timeout_at, failure = self._get_timeout_at(query), failures.METRO_UNAVAILABLE
        is_ready = functools.partial(self._metros.is_router_ready, metro)
        runtime.rng.shuffle(addresses)
        addresses.sort(
            key=lambda a: (peers.is_unreachable(a), not is_ready(a), not peers.has_link(a))
        )
        is_confirmation = query.operation is Operation.DESCRIBE and query.is_continuation
        candidates = collections.deque(addresses)
        tries_left = max_try_count = max(_MAX_METRO_TRIES, len(addresses))
        while tries_left and candidates and not self._readiness.is_stopping:
            started_at, forwarded = runtime.get_time(), self._shorten_wait(query, timeout_at)
            if query.operation is Operation.FOLLOW or is_confirmation:
                lost_addresses = tuple(filter(peers.is_unreachable, addresses))
                forwarded = replace(forwarded, unreachable_addresses=lost_addresses)
            start_sequence = query.cursor and query.cursor.next_sequence
            try:
                answer = await send_query(peers, candidates[0], forwarded, sink, metro)
            except PeerUnavailableError:
                has_relayed = query.cursor and query.cursor.next_sequence != start_sequence
                if has_relayed or runtime.get_time() - started_at >= _ESTABLISHED_CALL_S:
                    candidates.extend([each for each in addresses if each not in candidates])
                    tries_left = max_try_count
                else:
                    tries_left -= 1
                candidates.rotate(-1)
            except RequestError as error:
                if error.failure.code not in _UNREADY_CODES:
                    raise
                failure = error.failure
                candidates.popleft()
                if runtime.get_time() - started_at > _MAX_RETRY_DELAY_S:
                    # If the whole metro has lost its journal, further tries only delay the 503.
                    candidates = collections.deque(filter(is_ready, candidates))
            else:
                infos = answer.info, (answer.outcome or answer).info
                if all(is_same_request(info, query) for info in infos):
                    return answer
                candidates.popleft()
        raise RequestError(failures.DRAINING if self._readiness.is_stopping else failure)

    def _get_timeout_at(self, query: Query) -> float:
        now = self._runtime.get_time()
        return math.inf if query.wait_s is None else now + query.wait_s

    def _shorten_wait(self, query: Query, timeout_at: float) -> Query:
        if query.wait_s is None:
            return query
        return replace(query, wait_s=max(0.0, timeout_at - self._runtime.get_time()))

    async def _query_owned_request(
        self, request: OwnedRequest, query: Query, sink: Sink | None
    ) -> Answer:
        if request.info.tenant != query.tenant:
            raise RequestError(failures.NOT_FOUND)
        if query.operation is Operation.ABANDON:
            request.abandon()
            return Answer(request.info, None)
        if query.operation is Operation.RELEASE:
            await request.release()
            return Answer(request.info, None)
        request.register_client(is_indirect=query.is_indirect)
        may_be_repeat = query.operation in (Operation.DESCRIBE, Operation.CHECK_CLAIM)
        is_held_turn = request.state.record.is_held and request.state.policy.is_keyed
        if may_be_repeat and is_held_turn and not query.keeps_hold:
            await request.release()
        if query.operation is Operation.READ_OUTPUT:
            return Answer(request.info, None, await request.read_output())
        if not (query.operation in _CANCEL_OPERATIONS or query.is_indirect):
            request.handle_event(events.CompletionAllowed())
        if query.operation not in _READ_OPERATIONS + _CANCEL_OPERATIONS:
            if query.cursor:
                request.check_cursor(query.cursor)
            return Answer(request.info, None)
        if request.info.mode is Mode.BACKGROUND and not query.is_indirect:
            # Only a client that has the ID makes such a call.
            self.receipts.send_receipt(request.info, Receipt(), NO_KEY)
        if query.operation in _CANCEL_OPERATIONS:
            await request.wait_for_replay(keeps_text=query.operation is Operation.CANCEL)
            failure = failures.CONVERSATION_DELETED if query.is_indirect else failures.CANCELLED
            request.handle_event(events.Failed(failure))
        stream = Stream(query.cursor, sink) if query.cursor and sink else None
        try:
            async with asyncio.timeout(query.wait_s):
                outcome = await request.wait_for_outcome(
                    stream, is_forwarder=query.is_from_submitter
                )
                return Answer(request.info, outcome)
        except TimeoutError:
            raise RequestError(failures.PENDING) from None
