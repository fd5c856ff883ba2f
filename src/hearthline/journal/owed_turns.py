"""The completed turns of `/v1/conversations` that their conversations may still lack.

The commit of a turn's outcome adds its entry, and the entry stays until the conversation has
answered for the turn. See `router/api/conversations/document.py` for the states of a turn.
"""

import contextlib
from typing import NamedTuple

import msgspec

from hearthline.billing.usage import Delivery
from hearthline.journal.queue import Put, encode_deliveries
from hearthline.journal.records import Outcome, RequestInfo
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import (
    BACKGROUND_DELAY_S,
    PRESENT,
    Store,
    StoreFullError,
    Transaction,
    select_prefix,
)
from hearthline.store.scans import PAGE_SIZE, read_pages
from hearthline.store.values import encode_value


class OwedTurn(NamedTuple):
    tenant: str
    conversation_id: str
    response_id: str


class TurnContext(msgspec.Struct):
    """The part of `RequestInfo.api_context` that ties a response to its conversation."""

    conversation_id: str | None = None


def parse_conversation_id(info: RequestInfo) -> str | None:
    """Return the conversation that the request has named, if any."""
    return msgspec.json.decode(info.api_context or b"{}", type=TurnContext).conversation_id


def encode_owed_turn(outcome: Outcome, time_s: float) -> list[Put]:
    """Return the puts that the outcome of a turn needs, at the journal time `time_s`.

    A completed turn becomes readable in its conversation, so it is also billed as delivered.
    """
    info = outcome.info
    if outcome.failure or not (conversation_id := parse_conversation_id(info)):
        return []
    turn = OwedTurn(info.tenant, conversation_id, info.request_id)
    deliveries = {info.request_id: Delivery({}, True, outcome.finished_at)}
    return [
        (keys.OWED_TURN + info.request_id.encode(), encode_value(turn)),
        encode_deliveries(deliveries, time_s, f"{info.request_id}.turn"),
    ]


class OwedTurns:
    def __init__(self, store: Store) -> None:
        self._store = store

    async def list_turns(self, max_count: int) -> list[OwedTurn]:
        """Return the oldest turns, in whole pages."""
        turns: list[OwedTurn] = []
        async for page in read_pages(self._store, select_prefix(keys.OWED_TURN, PAGE_SIZE)):
            for entry in page:
                if turn := decode_entry(entry, OwedTurn):
                    turns.append(turn)
                else:  # The next read of its conversation appends the turn.
                    await self._store.transact(Transaction(deletes=[entry.key]))
            if len(turns) >= max_count:
                break
        return turns

    async def retain_outcome(self, outcome: Outcome) -> None:
        """Copy an owed turn's outcome, so that it outlasts its retention."""
        info, name = outcome.info, outcome.info.request_id.encode()
        put = keys.OWED_OUTCOME + name, encode_value(outcome)
        write = Transaction(
            [(keys.OWED_TURN + name, PRESENT)], [put], is_bulk=True, tenant=info.tenant
        )
        with contextlib.suppress(StoreFullError):  # The append needs no space in the journal.
            await self._store.transact(write)

    async def read_retained_outcome(self, tenant: str, response_id: str) -> Outcome | None:
        key = keys.OWED_OUTCOME + response_id.encode()
        result = await self._store.transact(Transaction(reads=[key], is_bulk=True, tenant=tenant))
        return decode_entry(result.entries[0], Outcome) if result.entries else None

    async def remove_turn(self, response_id: str) -> None:
        deletes = [each + response_id.encode() for each in (keys.OWED_TURN, keys.OWED_OUTCOME)]
        await self._store.transact(Transaction(deletes=deletes, max_delay_s=BACKGROUND_DELAY_S))
