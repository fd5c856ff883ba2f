"""A resource of one router that tenants hold parts of."""


class SharedBudget:
    """A tenant may hold at most as much as remains free (Choudhury and Hahne's dynamic threshold).

    So one tenant gets half of `limit`, n get n / (n + 1) of it, and a newcomer always finds room.
    """

    __slots__ = ("amounts", "free_amount")

    def __init__(self, limit: int) -> None:
        self.free_amount = limit
        self.amounts: dict[str, int] = {}

    def has_room(self, tenant: str, amount: int) -> bool:
        return self.amounts.get(tenant, 0) + amount <= self.free_amount

    def add_amount(self, tenant: str, change: int) -> None:
        self.free_amount -= change
        if amount := self.amounts.pop(tenant, 0) + change:
            self.amounts[tenant] = amount
