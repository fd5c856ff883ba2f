"""Calls to the one router of a metro that holds its shared state in memory: its first member."""

import contextlib
from collections.abc import Awaitable, Callable
from typing import Any, Generic

from hearthline.journal.sessions import Membership
from hearthline.registry.routing import Routing
from hearthline.router.metros.metros import RemoteMetros
from hearthline.router.rpc.methods import (
    IncomingCall,
    PeerUnavailableError,
    Request,
    Response,
    StreamMethod,
)
from hearthline.router.rpc.peers import Peers

_MAX_TRIED_ADDRESSES = 3


class FirstRouterMethod(Generic[Request, Response]):
    """A method that only a metro's first router serves.

    Any router of the fleet may call it. Another router replies with the first one's address.
    """

    def __init__(
        self, name: str, request_type: Any, response_type: Any, *, is_stateless: bool = False
    ) -> None:
        self.is_stateless = is_stateless
        """Any router answers, so the call also works until a dead first member has been fenced."""
        self.method = StreamMethod[Request, None, tuple[str, Response | None]](
            name, request_type, None, tuple[str, response_type | None], is_fleet_wide=True
        )


class FirstRouters:
    def __init__(
        self,
        metro: str,
        membership: Membership,
        peers: Peers,
        metros: RemoteMetros,
        list_other_metros: Callable[[], list[str]],
        get_routing: Callable[[], Routing | None],
    ) -> None:
        self.metro = metro
        self._membership = membership
        self._peers = peers
        self._metros = metros
        self._list_other_metros = list_other_metros
        self._get_routing = get_routing
        self._handlers: dict[str, Callable[[Any, str], Awaitable[Any]]] = {}
        self._addresses: dict[str, str] = {}
        """The router of each metro that has answered last."""

    def list_metros(self) -> list[str]:
        """Return every metro that has not been given up, this one included."""
        routing = self._get_routing()
        lost_metros = routing.lost_metros if routing else ()
        return [e for e in self.list_all_metros() if e == self.metro or e not in lost_metros]

    def list_all_metros(self) -> list[str]:
        return [self.metro, *self._list_other_metros()]

    def register_handler(
        self,
        method: FirstRouterMethod[Request, Response],
        handler: Callable[[Request, str], Awaitable[Response]],
    ) -> None:
        """Serve `method` with `handler`, which also gets the caller's metro.

        It must not return None.
        """

        async def answer_call(
            request: Request, call: IncomingCall[None]
        ) -> tuple[str, Response | None]:
            if method.is_stateless or self._membership.is_first_member:
                return "", await handler(request, call.caller_metro)
            return self._get_own_first_address(), None

        self._handlers[method.method.name] = handler
        self._peers.register_stream_handler(method.method, answer_call)

    async def call(
        self, metro: str, method: FirstRouterMethod[Request, Response], request: Request
    ) -> Response:
        """Return the handler's result, or raise its `RequestError`, or `PeerUnavailableError`."""
        if metro != self.metro:
            addresses = sorted(self._metros.list_addresses(metro), key=self._peers.is_unreachable)
            if last_address := self._addresses.get(metro):
                addresses.insert(0, last_address)
        elif method.is_stateless or self._membership.is_first_member:
            response: Response = await self._handlers[method.method.name](request, metro)
            return response
        else:
            addresses = [self._get_own_first_address()]
        for address in list(dict.fromkeys(addresses))[:_MAX_TRIED_ADDRESSES]:
            with contextlib.suppress(PeerUnavailableError):
                for _ in range(2):
                    redirect, result = await self._peers.call_stream(
                        address, method.method, request, lambda _: None, metro=metro
                    )
                    if result is not None:
                        if not method.is_stateless:
                            self._addresses[metro] = address
                        return result
                    address = redirect
            self._addresses.pop(metro, None)
        raise PeerUnavailableError

    def _get_own_first_address(self) -> str:
        if member := self._membership.members.get(self._membership.first_session_id):
            return member.link_address
        raise PeerUnavailableError
