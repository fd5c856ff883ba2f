"""Grouping of records by a key."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import TypeVar

_T = TypeVar("_T")
_Key = TypeVar("_Key")


def group_by(items: Iterable[_T], get_key: Callable[[_T], _Key]) -> defaultdict[_Key, list[_T]]:
    """Return `items` grouped by `get_key`.

    Unlike `itertools.groupby`, this needs no sorted input. Each group keeps its order.
    """
    groups: defaultdict[_Key, list[_T]] = defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return groups


def sum_by_key(tables: Iterable[Mapping[str, float]]) -> dict[str, float]:
    totals: defaultdict[str, float] = defaultdict(float)
    for table in tables:
        for key, value in table.items():
            totals[key] += value
    return dict(totals)
