"""Decides whether a reply counts as delivered if a reset, and no acknowledgement, has followed it.

A client's own reset looks like that of a NAT or a firewall that has lost its state. But such a
failure ends only the calls that are open then, while a client that resets does so call after call.
"""

from collections import OrderedDict

MAX_FORGIVEN_COUNT = 3
"""How many resets in a row of one tenant's calls, at one router, are taken for its network's."""

_TIMEOUT_S = 3600.0
"""A tenant's resets are forgotten after this time without another."""
_MAX_TENANT_COUNT = 20_000


class ResetHistory:
    def __init__(self) -> None:
        self._resets = OrderedDict[str, tuple[int, float]]()
        """The count of each tenant's separate resets, and the time of the last that has counted."""

    def record_acknowledgement(self, tenant: str) -> None:
        """A busy tenant's network can reset many calls in an hour, but delivers most replies."""
        self._resets.pop(tenant, None)

    def record_reset(self, tenant: str, call_started_at: float, now: float) -> bool:
        """Return whether the reply of the call counts as delivered."""
        count, reset_at = self._resets.pop(tenant, (0, -_TIMEOUT_S))
        if call_started_at > reset_at:
            count, reset_at = 1 + (count if now < reset_at + _TIMEOUT_S else 0), now
        self._resets[tenant] = count, reset_at
        if len(self._resets) > _MAX_TENANT_COUNT:
            self._resets.popitem(last=False)
        return count > MAX_FORGIVEN_COUNT
