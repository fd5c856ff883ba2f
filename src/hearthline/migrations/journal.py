"""The steps that convert a journal of format 1 or 2 to format 3."""

from collections.abc import Awaitable, Callable
from typing import TypeAlias

from hearthline.journal.clock import ClockReading
from hearthline.migrations import fence, origin, registry
from hearthline.migrations.claims import migrate_claims
from hearthline.migrations.migration import OLD_KEYS, Change, Migration
from hearthline.migrations.outcomes import migrate_outcomes
from hearthline.migrations.requests import migrate_requests
from hearthline.migrations.router_files import upload_erasures
from hearthline.migrations.usage import check_log, discard_superseded_requests, migrate_usage
from hearthline.store import keys
from hearthline.store.interface import Entry
from hearthline.store.values import encode_value

Step: TypeAlias = Callable[[Migration], Awaitable[None]]

_ROSTER = b"roster"
_USAGE_PREFIXES = (b"receipt/", b"deferred-usage/", origin.USAGE_BATCH)


async def _migrate_clock_and_roster(migration: Migration) -> None:
    """Copy the clock and the roster.

    The old clock stays, so that each outcome is converted alike at any time.
    """
    entries = await migration.read_entries([keys.CLOCK, _ROSTER])
    changes = []
    if keys.CLOCK not in entries:
        reading = ClockReading(await origin.read_journal_time(migration))
        changes.append(Change([(keys.CLOCK, encode_value(reading))]))
    if roster := entries.get(_ROSTER):
        changes.append(Change([(keys.ROSTER, roster.value)], [roster]))
    await migration.apply_changes(changes)


async def _remove_remaining_entries(migration: Migration) -> None:
    async for entries in migration.read_pages(OLD_KEYS):
        await migration.apply_changes(
            Change(_convert_remaining_entry(each), [each])
            for each in entries
            if each.key not in fence.FENCE_KEYS
        )


def _convert_remaining_entry(entry: Entry) -> list[tuple[bytes, bytes]]:
    """Return the puts that keep corrupt values and unconverted usage for the operator."""
    if entry.key.startswith(b"corrupt/"):
        return [(keys.PREFIX + entry.key, entry.value)]
    is_usage = entry.key.startswith(_USAGE_PREFIXES)
    return [(keys.CORRUPT + entry.key, entry.value)] if is_usage else []


CHECKS: tuple[Step, ...] = (origin.check_metro, check_log, registry.check_import)
"""Run before the fence. They change no journal, so old routers keep serving while one fails."""

BLOCKING_STEPS: tuple[Step, ...] = (
    fence.end_old_sessions,
    discard_superseded_requests,
    migrate_claims,
    # Before the outcomes, because a paused old router could still turn a request into one.
    migrate_requests,
    registry.migrate_registry,
    _migrate_clock_and_roster,
)
"""Run in this order while no router serves, and all of them again after any error or crash."""

BACKGROUND_STEPS: tuple[Step, ...] = (migrate_outcomes, migrate_usage, _remove_remaining_entries)
"""Run in the same way after those. Routers serve meanwhile, unless the journal is a backup."""

BLOCKING_FILE_STEPS: tuple[Step, ...] = (registry.upload_revocations,)
"""Run by each router at its start, before it uses the journal."""

FINAL_FILE_STEPS: tuple[Step, ...] = (upload_erasures,)
"""Run by each router at its start, once the journal has no old entry."""
