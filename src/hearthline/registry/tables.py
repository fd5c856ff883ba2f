"""The ordered, revertible table in which the registry keeps each kind of entry."""

import itertools
from collections.abc import Iterator, Mapping
from typing import Any, Generic, NamedTuple, TypeVar

from sortedcontainers import SortedList

_V = TypeVar("_V")


class Modification(NamedTuple):
    table: "Table[Any]"
    name: str
    previous_value: Any
    """None if the entry was absent."""


class Table(Mapping[str, _V], Generic[_V]):
    """Values by name, in the order of their names. No value is None."""

    def __init__(self, kind: str, modifications: list[Modification]) -> None:
        self.kind = kind
        self._values: dict[str, _V] = {}
        self._names: SortedList[str] = SortedList()
        self._modifications = modifications
        self.get = self._values.get  # type: ignore[method-assign]  # Each request calls it.

    def __getitem__(self, name: str) -> _V:
        return self._values[name]

    def __contains__(self, name: object) -> bool:
        return name in self._values

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._values)

    def __setitem__(self, name: str, value: _V | None) -> None:
        """Assign `value`, or delete the entry for None, and record the modification."""
        if (previous_value := self._values.get(name)) != value:
            self._modifications.append(Modification(self, name, previous_value))
            self.load_value(name, value)

    def add_value(self, name: str, value: _V) -> None:
        """Assign `value` unless `name` has one."""
        if name not in self._values:
            self[name] = value

    def delete_values(self, prefix: str) -> None:
        for name in self.list_names(prefix):
            self[name] = None

    def load_value(self, name: str, value: _V | None) -> None:
        """Set or remove `name`, without a record for reverting it."""
        if value is not None:
            if name not in self._values:
                self._names.add(name)
            self._values[name] = value
        elif self._values.pop(name, None) is not None:
            self._names.remove(name)

    def list_names(self, prefix: str = "", after: str = "", limit: int | None = None) -> list[str]:
        """Return the first `limit` names that start with `prefix` and sort after `after`."""
        names = self._names.irange(max(prefix, after and f"{after}\0"))
        matches = itertools.takewhile(lambda name: name.startswith(prefix), names)
        return list(itertools.islice(matches, limit))
