"""How tenants share a limited resource: memory, starting work and the journal's space."""

from typing import NamedTuple


class DynamicThreshold(NamedTuple):
    """Limits each tenant to `multiple` times what remains free (Choudhury and Hahne).

    With a `multiple` of 1, n large tenants leave 1 / (n + 1) free, so a newcomer always finds room.
    """

    multiple: float

    def compute_limit(self, free_amount: float) -> float:
        return self.multiple * free_amount

    def compute_headroom(self, held_amount: float, free_amount: float) -> float:
        """Return the most that a tenant can add, and still be within its limit afterwards."""
        return (self.compute_limit(free_amount) - held_amount) / (1 + self.multiple)


_THRESHOLD = DynamicThreshold(1)


class SharedBudget:
    """A resource of one router, of which a tenant may hold at most as much as remains free.

    An adopted amount was admitted by another router, so it counts only against its own tenant.
    """

    __slots__ = ("_adopted_amounts", "adoptable_amount", "amounts", "free_amount")

    def __init__(self, limit: int) -> None:
        self.free_amount = limit
        self.adoptable_amount = limit
        """What is left of `limit` after all amounts, adopted or not."""
        self.amounts: dict[str, int] = {}
        self._adopted_amounts: dict[str, int] = {}

    def has_capacity(self, tenant: str, amount: int) -> bool:
        """Return whether the tenant would be within the limit that it has now."""
        free_amount = self.free_amount - self._adopted_amounts.get(tenant, 0)
        return self.amounts.get(tenant, 0) + amount <= _THRESHOLD.compute_limit(free_amount)

    def compute_headroom(self, tenant: str) -> float:
        """Return how much more `tenant` may take, given that each amount also lowers the limit."""
        return _THRESHOLD.compute_headroom(self.amounts.get(tenant, 0), self.free_amount)

    def add_amount(self, tenant: str, change: int, *, is_adopted: bool = False) -> None:
        self.adoptable_amount -= change
        if amount := self.amounts.pop(tenant, 0) + change:
            self.amounts[tenant] = amount
        if not is_adopted:
            self.free_amount -= change
        elif amount := self._adopted_amounts.pop(tenant, 0) + change:
            self._adopted_amounts[tenant] = amount
