"""The tenants whose connections were reset before they acknowledged a reply.

Linux ignores what a reset acknowledges, so a client's own looks like that of a NAT or a firewall
that has lost its state. For these tenants a router first checks that the connection works, and a
reset right after that is the client's. See journal/acknowledged-delivery.md.
"""

import math
from collections import OrderedDict

_TIMEOUT_S = 86_400.0
"""A tenant's resets are forgotten after this time without another."""
_MAX_TENANT_COUNT = 20_000


class ResetHistory:
    def __init__(self) -> None:
        self._reset_times = OrderedDict[str, float]()
        """The time of each tenant's last reset."""

    def has_recent_reset(self, tenant: str, now: float) -> bool:
        return now < self._reset_times.get(tenant, -math.inf) + _TIMEOUT_S

    def record_reset(self, tenant: str, now: float) -> None:
        self._reset_times[tenant] = now
        self._reset_times.move_to_end(tenant)
        if len(self._reset_times) > _MAX_TENANT_COUNT:
            self._reset_times.popitem(last=False)
