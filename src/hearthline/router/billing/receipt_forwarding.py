"""Takes a `Receipt` to a router of another metro that can record it.

A router of release 0.7.0 answers the query but ignores its receipt, so the metro's other routers
are asked too. Receipts are idempotent. If no router is upgraded, the owner bills what it relayed.
"""

from http import HTTPStatus

from msgspec.structs import replace

from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.metros.metros import RemoteMetros
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.rpc.peers import Peers, PeerUnavailableError
from hearthline.router.rpc.queries import Query


class ReceiptForwarder:
    def __init__(self, dependencies: Dependencies, peers: Peers, metros: RemoteMetros) -> None:
        self._runtime = dependencies.runtime
        self._readiness = dependencies.readiness
        self._peers = peers
        self._metros = metros
        self._older_addresses: set[str] = set()
        """The routers whose latest answer was that of release 0.7.0. They are asked last."""

    async def forward_receipt(self, metro: str, query: Query, excluded_addresses: set[str]) -> None:
        """Raise a 503 if only an unavailable router could still record `query.receipt`.

        A router that ignores it is added to `excluded_addresses`, which a retry must pass again:
        each query counts as a client, and would keep a closed stream's generation running.
        """
        addresses = [a for a in self._metros.list_addresses(metro) if a not in excluded_addresses]
        self._runtime.rng.shuffle(addresses)
        addresses.sort(
            key=lambda address: (
                self._peers.is_unreachable(address),
                address in self._older_addresses,
                not self._metros.is_router_ready(metro, address),
            )
        )
        for address in addresses:
            if self._readiness.is_stopping:
                raise RequestError(failures.DRAINING)
            try:
                if await self._send_receipt(address, query):
                    return
            except PeerUnavailableError:
                continue
            except RequestError as error:
                if error.failure.status == HTTPStatus.SERVICE_UNAVAILABLE:
                    continue
                if error.failure.code != failures.DELETED.code:  # 0.7.0 bills no tombstone.
                    raise
            excluded_addresses.add(address)
        if not excluded_addresses.issuperset(addresses):
            raise RequestError(failures.METRO_UNAVAILABLE)

    async def _send_receipt(self, address: str, query: Query) -> bool:
        """Return whether the router at `address` has recorded `query.receipt`."""
        answer = await self._peers.call(address, query, None)
        if answer.retention_s is not None:
            self._older_addresses.discard(address)
            return True
        self._older_addresses.add(address)
        receipt, outcome = query.receipt, answer.outcome
        if not (receipt and receipt.is_complete and outcome):
            return False
        if outcome.failure and receipt.token_count:
            return False  # With `is_delivery`, 0.7.0 could rewrite it without its `open_bill`.
        await self._peers.call(address, replace(query, is_delivery=True), None)
        return True
