"""Links the turns that release 0.9.0 has appended, so that their deletes work after the expiry.

Routers of that release can append until the fleet's upgrade ends. So the scan of the metro's
conversations is repeated daily, until two in a row have found nothing to link.
"""

import asyncio

import msgspec

from hearthline.archive.conversation_objects import ConversationObjects
from hearthline.jobs import JobRunner, process_items
from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.api.conversations.access import Conversations
from hearthline.runtime import Runtime

START_DELAY_S = 300.0
SCAN_INTERVAL_S = 86_400.0

_PAGE_INTERVAL_S = 1.0
_PAGE_SIZE = 100
_CONCURRENCY = 4
_CLEAN_SCAN_COUNT = 2


class _Progress(msgspec.Struct, frozen=True):
    after: str = ""
    clean_count: int = 0
    """The scans that have ended since the last unlinked turn was found."""
    due_at: float = 0.0
    """The wall time of the next page."""


class TurnLinker:
    def __init__(
        self, runtime: Runtime, conversations: Conversations, objects: ConversationObjects
    ) -> None:
        self._get_wall_time = runtime.get_wall_time
        self._conversations = conversations
        self._objects = objects
        self._progress = _Progress()

    async def run(self, jobs: JobRunner) -> None:
        await asyncio.sleep(START_DELAY_S)
        await jobs.run_job("turn_links", self._link_page, _PAGE_INTERVAL_S)

    def _is_due(self) -> bool:
        progress = self._progress
        return progress.clean_count < _CLEAN_SCAN_COUNT and self._get_wall_time() >= progress.due_at

    async def _link_page(self) -> None:
        if not self._is_due():
            return
        self._progress, version = await self._objects.read_link_progress(_Progress())
        if not self._is_due():
            return
        page, after = await self._objects.list_conversations(self._progress.after, _PAGE_SIZE)
        clean_ids = []

        async def link_turns(item: tuple[str, str]) -> None:
            try:
                if await self._conversations.open_own_conversation(*item).link_turns():
                    return
            except RequestError as error:
                if not (failures.is_absence(error) or failures.is_damage(error)):
                    return
            clean_ids.append(item)

        await process_items(page, link_turns, concurrency=_CONCURRENCY)
        # The current scan counts only if it stays clean.
        clean_count = self._progress.clean_count if len(clean_ids) == len(page) else -1
        progress = _Progress(after, clean_count)
        if not after:
            progress = _Progress("", clean_count + 1, self._get_wall_time() + SCAN_INTERVAL_S)
        await self._objects.write_link_progress(progress, version)
