"""The limit on a router's client connections. Idle connections are closed before working ones.

A connection works from the admission of a call until its reply is acknowledged. Working connections
never fill the limit, so a new connection always replaces an idle one, and can name its tenant.
"""

from collections import OrderedDict
from typing import Protocol

_RESERVE_DIVISOR = 64


class Connection(Protocol):
    source: str
    """The client's address."""

    @property
    def is_serving(self) -> bool:
        """Whether a handler is running for this connection."""

    def abort(self) -> None:
        """Close the connection at once, and call `remove_connection`."""


class ConnectionLimit:
    def __init__(self, max_count: int) -> None:
        self.connections: dict[Connection, str | None] = {}
        """The tenant for which each works, or None if it is idle."""
        self._max_count = max_count
        reserve_count = max(1, max_count // _RESERVE_DIVISOR)
        self._max_working_count = max(1, max_count - reserve_count)
        self._contended_count = max(1, max_count - 2 * reserve_count)
        """From this number of working connections on, the tenant with the most gets no more."""
        self._idle = OrderedDict[Connection, None]()
        """Least recently used first."""
        self._anonymous = OrderedDict[Connection, None]()
        """The idle connections that have presented no valid key, which `_idle` omits."""
        self._anonymous_by_source: dict[str, OrderedDict[Connection, None]] = {}
        self._largest_source = ""
        """The source with the most of them, as of each source's latest connection."""
        self._working: dict[str, dict[Connection, None]] = {}
        """Each tenant's working connections, oldest first."""

    def add_connection(self, connection: Connection) -> None:
        """Register `connection`.

        At the limit, close the least recently used of the larger group of idle connections.

        So a flood without a key leaves the tenants half of the idle connections, and the tenants'
        idle connections cannot displace a new one before it has sent its headers. Nor can a flood
        from another address.
        """
        if len(self.connections) >= self._max_count and (self._idle or self._anonymous):
            group = max(self._idle, self._anonymous, key=len)
            flood = self._anonymous_by_source.get(self._largest_source)
            next(
                iter(flood if flood and len(flood) > 1 and group is self._anonymous else group)
            ).abort()
        self.mark_idle(connection, is_anonymous=True)

    def mark_idle(self, connection: Connection, *, is_anonymous: bool) -> None:
        self.remove_connection(connection)
        self.connections[connection] = None
        (self._anonymous if is_anonymous else self._idle)[connection] = None
        if is_anonymous:
            groups = self._anonymous_by_source
            (group := groups.setdefault(connection.source, OrderedDict()))[connection] = None
            if len(group) > len(groups.get(self._largest_source, ())):
                self._largest_source = connection.source

    def mark_working(self, connection: Connection, tenant: str) -> bool:
        """Return whether `tenant` gets a further working connection, by max-min fairness.

        With all in use, it replaces the largest tenant's newest, if possible one without a handler.
        """
        working_count = len(self.connections) - len(self._idle) - len(self._anonymous)
        if working_count >= self._contended_count:
            is_full = working_count >= self._max_working_count
            largest = max(self._working.values(), key=len)
            if len(self._working.get(tenant, ())) + is_full >= len(largest):
                return False
            if is_full:
                others = [each for each in largest if each is not connection]
                min(reversed(others), key=lambda each: each.is_serving).abort()
        self.remove_connection(connection)
        self.connections[connection] = tenant
        self._working.setdefault(tenant, {})[connection] = None
        return True

    def remove_connection(self, connection: Connection) -> None:
        if (tenant := self.connections.pop(connection, None)) is None:
            self._idle.pop(connection, None)
            if connection in self._anonymous:
                del self._anonymous[connection]
                del (group := self._anonymous_by_source[connection.source])[connection]
                if not group:
                    del self._anonymous_by_source[connection.source]
        elif len(connections := self._working[tenant]) > 1:
            del connections[connection]
        else:
            del self._working[tenant]
