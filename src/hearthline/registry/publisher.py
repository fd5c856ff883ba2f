"""Appends what a router knows and the log lacks: the root's lists, and entries to import."""

import asyncio
import logging
from collections.abc import Sequence

import msgspec

from hearthline.registry.changes import Author
from hearthline.registry.entries import Change, SigningKey, apply_changes, verify_router
from hearthline.registry.imports import ImportEntries
from hearthline.registry.log import RegistryLog
from hearthline.registry.state import CURRENT, Registry, RegistryError, SignerList
from hearthline.registry.trust_changes import PublishSignerList, PublishTrustList, StartLog

_IMPORT_BYTES_PER_ENTRY = 128 << 10
_ANYONE = Author("", (), "", 0.0)

_logger = logging.getLogger(__name__)


class RouterCredentials:
    """A router's key, and the root's lists. This class has no trust list."""

    def __init__(
        self,
        key: SigningKey,
        authority_pem: str,
        signer_list: SignerList | None,
        root_key: SigningKey | None,
    ) -> None:
        self.key = key
        self.authority_pem = authority_pem
        self.signer_list = signer_list
        self.root_key = root_key
        """Set only if the router enrols homes with the root's own key, as under `hearthline up`."""

    def select_import_key(self, registry: Registry, metro: str) -> SigningKey | None:
        """Return None if `metro` has used up its import."""
        return self.root_key or (self.key if registry.can_import(metro) else None)

    def reload_signer_list(self) -> None:
        """Read the list of signers again. Raises `OSError` or `ValueError`."""

    def list_trust_lists(self) -> list[bytes]:
        return []

    def list_rotations(self) -> Sequence[bytes]:
        """Return the lists that lead from each retired root to the present one."""
        return ()

    def merge_trust_list(self, content: bytes) -> None:
        """Take over a list from the log. Raises `ValueError` for an invalid one."""


async def publish_lists(log: RegistryLog, credentials: RouterCredentials) -> None:
    """Start the log, or add newer lists. Raises `RegistryError` for the log of another fleet."""
    candidates: list[Change] = [
        StartLog(credentials.authority_pem),
        *map(PublishTrustList, credentials.list_rotations()),
        *map(PublishTrustList, credentials.list_trust_lists()),
    ]
    if credentials.signer_list:
        candidates.append(PublishSignerList(credentials.signer_list))
    await log.append_changes(credentials.key, lambda registry: _select_new(candidates, registry))
    if not verify_router(credentials.key.signer, log.current.trust[CURRENT].authority_pem):
        raise RegistryError("no root of the registry log has signed this router's certificate")


async def import_entries(log: RegistryLog, key: SigningKey, entries: ImportEntries) -> None:
    """Append what the log lacks of `entries`, in as many entries as that takes."""
    parts: list[ImportEntries] = []
    byte_count = 0

    def select_parts(registry: Registry) -> list[ImportEntries]:
        return [part for part in parts if part.has_effect(registry)]

    for part in entries.split_rows():
        await asyncio.sleep(0)
        if part.has_effect(log.current):
            size_bytes = len(msgspec.msgpack.encode(part))
            if parts and byte_count + size_bytes > _IMPORT_BYTES_PER_ENTRY:
                await log.append_changes(key, select_parts)
                parts, byte_count = [], 0
            parts.append(part)
            byte_count += size_bytes
    if parts:
        await log.append_changes(key, select_parts)


def _select_new(candidates: Sequence[Change], registry: Registry) -> list[Change]:
    """Return the changes that are valid, and that have an effect after the earlier ones."""
    selected: list[Change] = []
    modification_count = 0
    for change in candidates:
        try:
            with registry.open_transaction(is_dry_run=True) as modifications:
                apply_changes([*selected, change], registry, _ANYONE)
        except RegistryError as error:
            _logger.error("list not added to the registry", extra={"error": str(error)})
            continue
        if len(modifications) > modification_count:
            selected.append(change)
            modification_count = len(modifications)
    return selected
