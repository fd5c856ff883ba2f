"""A resource of one router that tenants hold parts of."""


class SharedBudget:
    """A tenant may hold at most as much as remains free (Choudhury and Hahne's dynamic threshold).

    So one tenant gets half of `limit`, n get n / (n + 1) of it, and a newcomer always finds room.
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
        free_amount = self.free_amount - self._adopted_amounts.get(tenant, 0)
        return self.amounts.get(tenant, 0) + amount <= free_amount

    def add_amount(self, tenant: str, change: int, *, is_adopted: bool = False) -> None:
        self.adoptable_amount -= change
        if amount := self.amounts.pop(tenant, 0) + change:
            self.amounts[tenant] = amount
        if not is_adopted:
            self.free_amount -= change
        elif amount := self._adopted_amounts.pop(tenant, 0) + change:
            self._adopted_amounts[tenant] = amount
