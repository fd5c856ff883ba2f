"""Whether a GPU's slow prefills are the doing of a few tenants' requests, as with large schemas."""

from hearthline.protocol.messages import MAX_SLOW_TENANT_COUNT

FLEX_TENANT_KEY = -1
"""Flex work is reserved before its tenant is chosen, so all of it counts as one tenant."""
PREFILL_JITTER_S = 0.1
"""A smaller delay does not make a prefill slow."""

_TIMEOUT_S = 25.0
"""Longer than the timeout of the slowdown itself."""


class SlowTenants:
    """The tenants whose prefills have recently been slow on one GPU.

    While only a few tenants have had slow prefills, the others get the GPU's baseline speed.
    """

    def __init__(self) -> None:
        self._expiry_times: dict[int, float] = {}
        """The expiry time of each tenant key, oldest first."""

    def add_tenant(self, tenant_key: int, now: float) -> None:
        times = self._expiry_times
        times.pop(tenant_key, None)
        times[tenant_key] = now + _TIMEOUT_S
        if len(times) > MAX_SLOW_TENANT_COUNT + 1:
            del times[next(iter(times))]

    def remove_expired(self, now: float) -> None:
        if self._expiry_times:
            self._expiry_times = {key: at for key, at in self._expiry_times.items() if at > now}

    def list_keys(self) -> tuple[int, ...]:
        """Return no key if the GPU itself may be slow. Key 0 stands for any number of tenants."""
        times = self._expiry_times
        return () if len(times) > MAX_SLOW_TENANT_COUNT or 0 in times else tuple(times)

    def is_exempt(self, tenant_key: int) -> bool:
        """Return whether only other tenants have had slow prefills."""
        keys = self.list_keys()
        return bool(keys and tenant_key) and tenant_key not in keys
