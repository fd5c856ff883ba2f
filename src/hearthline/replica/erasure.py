"""Removes erased text from etcd's files within a day, however idle the journal is.

etcd overwrites no freed page, and deletes a file of its log only once 64 MB have followed.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable

from hearthline.replica.replica import Replica
from hearthline.store.etcd import maintenance
from hearthline.store.etcd.schema import Method
from hearthline.store.interface import StoreUnavailableError

DEFRAGMENTATION_INTERVAL_S = 12 * 3600.0
PADDING_INTERVAL_S = 6.0
PADDING_BYTES = 8 << 10
"""A log file then fills in 13 hours, and a snapshot releases it at most 2,000 entries later."""

_CHECKS_PER_TURN = 20
_TRANSFER_TIMEOUT_S = 5.0

_logger = logging.getLogger(__name__)


class FileEraser:
    def __init__(self, replica: Replica, allow_new_file: Callable[[], Awaitable[None]]) -> None:
        """`allow_new_file` must precede each replacement of the database's file."""
        self._replica = replica
        self._allow_new_file = allow_new_file
        self._endpoint = replica.group.get_endpoint(replica.config.name)

    async def pad_log(self) -> str:
        """On the leader, keep appending entries that change nothing."""
        while True:
            await asyncio.sleep(PADDING_INTERVAL_S)
            if (status := self._replica.etcd_status) and status.is_leader:
                with contextlib.suppress(StoreUnavailableError):
                    await maintenance.commit_padding(self._endpoint, PADDING_BYTES)

    async def defragment_in_turn(self) -> str:
        """Rewrite the database without its free pages, once in each of this replica's turns.

        That blocks the member, so the replicas take turns by the wall clock, and only while all of
        them vote. A wrong clock can only make two turns overlap.
        """
        config, finished_turn = self._replica.config, -1
        names = sorted(each.name for each in config.replicas)
        turn_s = DEFRAGMENTATION_INTERVAL_S / len(names)
        while True:
            await asyncio.sleep(turn_s / _CHECKS_PER_TURN)
            turn, elapsed_share = divmod(time.time() / turn_s, 1)
            is_due = names[int(turn) % len(names)] == config.name and elapsed_share < 0.75
            if is_due and turn != finished_turn and self._is_group_complete():
                try:
                    await self._defragment_file()
                    finished_turn = int(turn)
                except StoreUnavailableError as error:
                    _logger.warning("the database was not rewritten", extra={"error": str(error)})

    def _is_group_complete(self) -> bool:
        replica = self._replica
        voter_count = sum(each.is_voter for each in replica.exchange.get_reports().values())
        return replica.is_voting() and voter_count == len(replica.config.other_replicas)

    async def _defragment_file(self) -> None:
        """A leader first hands over its role, so that commits continue."""
        replica, status = self._replica, await maintenance.fetch_status(self._endpoint)
        if not status:
            raise StoreUnavailableError("etcd does not respond")
        if status.is_leader and (others := replica.config.other_replicas):
            successor = await maintenance.fetch_status(replica.group.get_endpoint(others[0].name))
            if not successor:
                raise StoreUnavailableError(f"{others[0].name} does not respond")
            parameters = {"member_id": successor.header.member_id}
            await maintenance.call_method(
                self._endpoint, Method.MOVE_LEADER, parameters, object, _TRANSFER_TIMEOUT_S
            )
        await self._allow_new_file()
        await maintenance.defragment_file(self._endpoint)
        _logger.info("rewrote the database without its free pages")
