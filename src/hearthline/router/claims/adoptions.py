"""Repeats the elections of adopted requests, whose earlier owners may not have finished them.

Otherwise a request that has lost its idempotency key would run to its end beside the winner.
"""

import asyncio
import logging

from hearthline.claims.table import ClaimTable
from hearthline.protocol.errors import RequestError
from hearthline.registry.routing import Route
from hearthline.router.claims.collector import ELECTION_TIMEOUT_S
from hearthline.router.claims.voting import KeyAddress, Voting
from hearthline.router.requests import events
from hearthline.router.requests.driver import OwnedRequest
from hearthline.runtime import Runtime
from hearthline.store.interface import StoreUnavailableError

_MAX_ELECTION_COUNT = 64
"""The limit on concurrent elections. `ELECTION_TIMEOUT_S` includes the wait for a turn."""

_logger = logging.getLogger(__name__)


class AdoptionElections:
    def __init__(self, runtime: Runtime, table: ClaimTable, voting: Voting) -> None:
        self._runtime = runtime
        self._table = table
        self._voting = voting
        self._slots = asyncio.Semaphore(_MAX_ELECTION_COUNT)

    def start_election(self, request: OwnedRequest) -> bool:
        """Return whether `request` will get `ElectionRepeated`.

        Flex work gets none, because a backlog of it would crowd out the other votes.
        """
        info, state = request.info, self._table.state
        if not (info.idempotency_hash and state) or info.is_flex:
            return False
        if any(each.routing for each in state.homes.sets.values()):
            return False  # Such a set ranks the voters by the request's route, which is not stored.
        key = KeyAddress(info.idempotency_hash, info.tenant, Route())
        if has_other_voters := self._voting.has_other_voters(key):
            self._runtime.spawn_task(self._run_election(request, key))
        return has_other_voters

    async def _run_election(self, request: OwnedRequest, key: KeyAddress) -> None:
        request_id, has_won = request.info.request_id, None
        try:
            async with asyncio.timeout(ELECTION_TIMEOUT_S), self._slots:
                if request.state.needs_confirmation and not request.state.is_done:
                    winner = await self._voting.repeat_election(key, request_id)
                    has_won = winner.request_id == request_id if winner else None
        except (RequestError, StoreUnavailableError, TimeoutError):
            pass
        except Exception:  # The request must not wait for a result that never comes.
            _logger.exception("election failed", extra={"request_id": request_id})
        request.handle_event(events.ElectionRepeated(has_won))
