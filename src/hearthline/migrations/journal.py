"""The steps that convert a journal of format 1 or 2 to format 3."""

from collections.abc import Awaitable, Callable
from typing import TypeAlias

from hearthline.migrations import fence, origin, registry
from hearthline.migrations.claims import migrate_claims
from hearthline.migrations.migration import OLD_KEYS, Change, Migration
from hearthline.migrations.outcomes import migrate_outcomes
from hearthline.migrations.requests import migrate_requests
from hearthline.migrations.router_files import upload_erasures
from hearthline.migrations.usage import discard_superseded_requests, migrate_usage
from hearthline.store import keys
from hearthline.store.interface import Entry

Step: TypeAlias = Callable[[Migration], Awaitable[None]]

_UNCHANGED_PREFIXES = (origin.CLOCK, b"roster", b"corrupt/")
_USAGE_PREFIXES = (b"receipt/", b"deferred-usage/", origin.USAGE_BATCH)


async def _remove_remaining_entries(migration: Migration) -> None:
    async for entries in migration.read_pages(OLD_KEYS):
        await migration.apply_changes(
            Change(_convert_remaining_entry(each), [each])
            for each in entries
            if each.key not in fence.FENCE_KEYS
        )


def _convert_remaining_entry(entry: Entry) -> list[tuple[bytes, bytes]]:
    """Usage that no step could convert is kept for the operator."""
    if entry.key.startswith(_UNCHANGED_PREFIXES):
        return [(keys.PREFIX + entry.key, entry.value)]
    is_usage = entry.key.startswith(_USAGE_PREFIXES)
    return [(keys.CORRUPT + entry.key, entry.value)] if is_usage else []


CHECKS: tuple[Step, ...] = (origin.check_metro, registry.check_import)
"""Run before the fence. They change no journal, so old routers keep serving while one fails."""

STEPS: tuple[Step, ...] = (
    fence.end_old_sessions,
    discard_superseded_requests,
    migrate_claims,
    # Before the outcomes, because a paused old router could still turn a request into one.
    migrate_requests,
    migrate_outcomes,
    migrate_usage,
    registry.migrate_registry,
    _remove_remaining_entries,
)
"""Run in this order, and all of them again after any error or crash."""

FILE_STEPS: tuple[Step, ...] = (upload_erasures, registry.upload_revocations)
"""Run by each router at its start, once the journal is current and before the router uses it."""
