"""Tells a router's components which entries of the registry have changed."""

import asyncio
from collections.abc import Callable
from typing import TypeAlias

from hearthline.registry.state import VALUE_TYPES
from hearthline.registry.tables import Modification

ChangedNames: TypeAlias = dict[str, list[str] | None]
"""The changed names of each kind that has any. None stands for every name."""


class ChangeNotifier:
    def __init__(self) -> None:
        self.is_enabled = False
        """Whether the copy has been loaded. No listener hears of it before that."""
        self.listeners: list[Callable[[ChangedNames], None]] = []
        self._changed_names: ChangedNames = {}

    def record_modifications(self, modifications: list[Modification]) -> None:
        """Queue `modifications`. The listeners get those of one loop iteration together."""
        if not self.is_enabled:
            return
        if modifications and not self._changed_names:
            asyncio.get_running_loop().call_soon(self.notify_listeners)
        for table, name, _ in modifications:
            if (names := self._changed_names.setdefault(table.kind, [])) is not None:
                names.append(name)

    def announce_new_copy(self) -> None:
        self._changed_names = dict.fromkeys(VALUE_TYPES)
        self.notify_listeners()

    def notify_listeners(self) -> None:
        if self.is_enabled and self._changed_names:
            changes, self._changed_names = self._changed_names, {}
            for listener in self.listeners:
                listener(changes)
