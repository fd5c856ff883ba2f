"""The revoked keys and homes that a router has seen, kept outside the journal."""

from collections.abc import Sequence

from hearthline.registry.entries import RegistryEntry


class RevocationLog:
    """In memory. The methods of a subclass may raise `OSError`."""

    def __init__(self) -> None:
        self._entries: dict[str, RegistryEntry] = {}

    def read_entries(self) -> list[RegistryEntry]:
        return list(self._entries.values())

    async def write_entries(self, entries: Sequence[RegistryEntry]) -> None:
        self._entries.update((each.entry_id, each) for each in entries)
