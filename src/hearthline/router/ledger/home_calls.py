"""The router's end of the calls in `protocol.home_calls`."""

import asyncio
import contextlib
import math

import msgspec

from hearthline.ledger.pay import Schedule, build_statements
from hearthline.ledger.records import Month, format_month, format_previous_month
from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.home_calls import READ_EARNINGS, READ_LOGS, Earnings, LogPage, LogQuery
from hearthline.protocol.peer_messages import Call, Reply
from hearthline.router.core import Router
from hearthline.router.fleet.node_link import NodeLink
from hearthline.router.ledger.service import LedgerService
from hearthline.storage_errors import StorageError

_LOGS_TIMEOUT_S = 5.0
_MAX_EARNINGS_AGE_S = 30.0
"""However often homes ask, a router merges and reads the ledger for them once in this time."""


class HomeCallError(Exception):
    """The home gave no valid answer."""


class HomeCalls:
    def __init__(self, router: Router, ledger: LedgerService) -> None:
        self._router = router
        self._ledger = ledger
        self._replies: dict[tuple[NodeLink, int], asyncio.Future[Reply]] = {}
        self._calling_ids: set[str] = set()
        """Each home may have one call open."""
        self._read_lock = asyncio.Lock()
        self._expires_at = -math.inf
        self._snapshot: tuple[dict[str, Month], Schedule, float] | None = None
        """The months and the pay schedule, with their wall time. None after a failure."""
        router.fleet.handle_call = self._handle_message

    async def read_logs(self, node: NodeLink, query: LogQuery) -> LogPage:
        """Fetch a page of the home's logs. Its texts may contain control characters."""
        key = node, node.allocate_handle()
        self._replies[key] = asyncio.Future()
        node.link.send(Call(key[1], READ_LOGS, msgspec.msgpack.encode(query)))
        try:
            reply = await asyncio.wait_for(self._replies[key], _LOGS_TIMEOUT_S)
            return msgspec.msgpack.decode(reply.payload or b"", type=LogPage)
        except TimeoutError:
            raise HomeCallError(f"it did not answer within {_LOGS_TIMEOUT_S:g} s") from None
        except (ValueError, RecursionError):
            raise HomeCallError("its answer is invalid") from None
        finally:
            del self._replies[key]

    def _handle_message(self, node: NodeLink, message: Call | Reply) -> None:
        if isinstance(message, Reply):
            if (future := self._replies.get((node, message.handle))) and not future.done():
                future.set_result(message)
        elif message.method != READ_EARNINGS:
            raise ProtocolError(f"unexpected Call of {message.method[:40]!r} from a node")
        elif node.is_local and node.node_id not in self._calling_ids:
            self._calling_ids.add(node.node_id)
            self._router.runtime.spawn_task(self._send_earnings(node, message.handle))
        else:
            node.link.send(Reply(message.handle))

    async def _send_earnings(self, node: NodeLink, handle: int) -> None:
        try:
            await self._refresh_snapshot()
            earnings = self._build_earnings(node.node_id)
            node.link.send(Reply(handle, msgspec.msgpack.encode(earnings) if earnings else None))
            await asyncio.sleep(0.5)  # Limits the rate of one home's calls.
        finally:
            self._calling_ids.remove(node.node_id)

    async def _refresh_snapshot(self) -> None:
        runtime = self._router.runtime
        async with self._read_lock:
            if runtime.get_time() < self._expires_at:
                return
            self._snapshot, now = None, runtime.get_wall_time()
            with contextlib.suppress(StorageError):
                store = await self._ledger.open_current_store(0)
                names = format_previous_month(now), format_month(now)
                months = {name: await store.read_month(name) for name in names}
                self._snapshot = months, await store.read_schedule(), now
            self._expires_at = runtime.get_time() + _MAX_EARNINGS_AGE_S

    def _build_earnings(self, node_id: str) -> Earnings | None:
        if not self._snapshot:
            return None
        (months, schedule, read_at), metro = self._snapshot, self._router.config.metro
        statements = []
        for name, month in months.items():
            totals = {key: counts for key, counts in month.gpus.items() if key[0] == node_id}
            statements += build_statements(name, metro, totals, schedule.find_terms(name))
        return Earnings(statements, read_at)
