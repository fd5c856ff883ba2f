"""Finishes the appends and the deletes that no client's call has finished."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator
from typing import Generic, TypeVar

from hearthline.archive.conversation_objects import ConversationObjects, ErasureMarker
from hearthline.jobs import JobRunner, process_items
from hearthline.journal.outcomes import OutcomeStore
from hearthline.journal.owed_turns import OwedTurn
from hearthline.protocol.errors import RequestError
from hearthline.registry.key_proofs import NO_KEY
from hearthline.router import failures
from hearthline.router.api.conversations.access import Conversations
from hearthline.router.api.conversations.tenant_cleaner import ConversationCleaner
from hearthline.router.api.conversations.turn_linker import TurnLinker
from hearthline.router.core import Router
from hearthline.router.requests.interfaces import RequestService, TurnCall, TurnStep
from hearthline.router.subsystems import Loop
from hearthline.runtime import Runtime
from hearthline.storage_errors import DamagedDataError, OutageError

_TURN_INTERVAL_S = 2.0
_ERASURE_INTERVAL_S = 5.0
_PASS_TIMEOUT_S = 5.0
_SETTLE_TIMEOUT_S = 5.0
_CONCURRENCY = 64
_MAX_LISTED_COUNT = 20_000
_MAX_ERASURES_PER_PASS = 256
"""The limit for one conversation, so that a large one delays no other."""

_Item = TypeVar("_Item", OwedTurn, ErasureMarker)


class _Backlog(Generic[_Item]):
    """Processes the items that two passes in a row have listed. A client's call ends the others."""

    def __init__(self, process_item: Callable[[_Item], Awaitable[None]]) -> None:
        self._process_item: Callable[[_Item], Awaitable[None]] = process_item
        self._try_counts: dict[_Item, int] = {}

    async def process_listed(self, items: list[_Item]) -> None:
        due_items = [each for each in items if each in self._try_counts]
        self._try_counts = counts = {each: self._try_counts.get(each, 0) for each in items}
        due_items.sort(key=counts.__getitem__)  # An unreachable metro's items go last.

        async def process_item(item: _Item) -> None:
            try:
                with _convert_errors():
                    await self._process_item(item)
            finally:
                counts[item] += 1

        await process_items(
            due_items,
            process_item,
            get_tenant=lambda each: each.tenant,
            concurrency=_CONCURRENCY,
            timeout_s=_PASS_TIMEOUT_S,
        )


class ConversationJobs:
    def __init__(
        self,
        service: RequestService,
        runtime: Runtime,
        outcomes: OutcomeStore,
        objects: ConversationObjects,
    ) -> None:
        self._service = service
        self._outcomes = outcomes
        self._objects = objects
        self._conversations = Conversations(service, runtime)
        self._turns = _Backlog(self._report_turn)
        self._erasures = _Backlog(self._continue_erasures)
        self._retained_ids: set[str] = set()

    def list_loops(self, jobs: JobRunner) -> list[Loop]:
        return [
            jobs.run_job("conversation_turns", self._report_turns, _TURN_INTERVAL_S),
            jobs.run_job("conversation_deletes", self._finish_deletes, _ERASURE_INTERVAL_S),
        ]

    async def settle_turn(self, turn: OwedTurn) -> None:
        """Append a turn to a conversation of this metro, if it is pending there."""
        access = self._conversations.open_own_conversation(turn.tenant, turn.conversation_id)
        await access.settle_turn(turn.response_id)

    async def _report_turns(self) -> None:
        turns = await self._outcomes.owed_turns.list_turns(_MAX_LISTED_COUNT)
        self._retained_ids &= {each.response_id for each in turns}
        await self._turns.process_listed(turns)

    async def _report_turn(self, turn: OwedTurn) -> None:
        """Have the conversation's metro settle a turn that has run in this metro."""
        tenant, conversation_id, response_id = turn
        owed_turns = self._outcomes.owed_turns
        if response_id not in self._retained_ids:
            with contextlib.suppress(DamagedDataError):
                outcome = await self._outcomes.read_outcome(response_id, tenant)
                if outcome and outcome.conversation_state:
                    await owed_turns.retain_outcome(outcome)
            self._retained_ids.add(response_id)
        if await self._service.is_lost_with_metro(conversation_id):
            return
        try:
            async with asyncio.timeout(_SETTLE_TIMEOUT_S):
                call = TurnCall(TurnStep.SETTLE, response_id)
                await self._service.call_turn(tenant, conversation_id, call, NO_KEY)
        except RequestError as error:
            if not failures.is_absence(error):
                raise
        await owed_turns.remove_turn(response_id)

    async def _finish_deletes(self) -> None:
        await self._erasures.process_listed(await self._objects.list_markers(_MAX_LISTED_COUNT))

    async def _continue_erasures(self, marker: ErasureMarker) -> None:
        access = self._conversations.open_own_conversation(marker.tenant, marker.conversation_id)
        try:
            if not await access.continue_erasures(_MAX_ERASURES_PER_PASS):
                return
        except RequestError as error:
            if error.failure != access.store.describe_absence():
                raise
        await self._objects.delete_marker(marker)


def serve_conversations(router: Router) -> list[Loop]:
    """Answer for this metro's conversations. Return the loops that the caller must start."""
    objects = router.storage.conversation_objects
    jobs = ConversationJobs(router.service, router.runtime, router.journal, objects)
    router.ingress.resolver.turns.settle_turn = jobs.settle_turn
    cleaner = ConversationCleaner(router.service, router.runtime, router.registry, objects)
    linker = TurnLinker(router.runtime, Conversations(router.service, router.runtime), objects)
    return [*jobs.list_loops(router.jobs), cleaner.run(router.jobs), linker.run(router.jobs)]


@contextlib.contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except RequestError as error:
        error_type = DamagedDataError if failures.is_damage(error) else OutageError
        raise error_type(error.failure.message) from None
    except TimeoutError:
        raise OutageError(f"no answer within {_SETTLE_TIMEOUT_S:g} s") from None
