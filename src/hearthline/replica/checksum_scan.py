"""Verifies the checksums in one etcd database, which needs no other replica."""

import asyncio
import contextlib
import logging
import shutil
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path

import msgspec

from hearthline.replica import isolation, snapshots
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.disk import ReplicaDisk
from hearthline.replica.etcd_process import Overrides
from hearthline.replica.group import Group
from hearthline.replica.prior_values import PriorValues
from hearthline.replica.restore_marker import write_restore_marker
from hearthline.store.checksums import add_checksum, mark_undecodable, remove_checksum
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.etcd.maintenance import call_method, disarm_space_alarms, fetch_status
from hearthline.store.interface import StoreUnavailableError

CHECKSUM_MISMATCH_REASON = "its data differ from their checksums"

_logger = logging.getLogger(__name__)
_KEY_PAGE_SIZE = 4096
_VALUE_PAGE_SIZE = 16
"""This many values of `MAX_TRANSACTION_BYTES` fit in `MAX_RESPONSE_BYTES`."""
_PAGE_TIMEOUT_S = 60.0
_RESTORE_QUOTA_FACTOR = 3
"""Times `backend_quota_bytes`. A backup may have twice that size, and must accept writes."""
_UNBOUNDED = b"\0"
"""As either end of a range."""


class _KeyValue(msgspec.Struct, gc=False):
    key: bytes = b""
    value: bytes = b""
    mod_revision: int = 0


class _Page(msgspec.Struct):
    kvs: Sequence[_KeyValue] = ()
    more: bool = False


async def find_damaged_entries(
    endpoint: Endpoint, output_values: PriorValues | None = None
) -> list[_KeyValue]:
    """Return the damaged entries of the first page that has any."""
    async for entries in _read_database(endpoint):
        if damaged := [e for e in entries if remove_checksum(e.key, e.value) is None]:
            key = damaged[0].key.decode(errors="backslashreplace")
            fields = {"key": key, "url": endpoint.url}
            _logger.error("journal entry differs from its checksum", extra=fields)
            return damaged
        if output_values:
            for entry in entries:
                output_values.add_value(entry.key, entry.mod_revision, entry.value)
    return []


async def has_changed_value(endpoint: Endpoint, prior_values: PriorValues) -> bool:
    async for entries in _read_database(endpoint):
        if any(prior_values.is_value_changed(e.key, e.mod_revision, e.value) for e in entries):
            return True
    return False


async def invalidate_entries(endpoint: Endpoint, entries: Sequence[_KeyValue]) -> None:
    """Give damaged `entries` that have no intact copy an undecodable value, on every member."""
    for entry in entries:
        value = add_checksum(entry.key, mark_undecodable(entry.value))
        parameters = {
            "compare": [{"key": entry.key, "target": "MOD", "mod_revision": entry.mod_revision}],
            "success": [{"request_put": {"key": entry.key, "value": value}}],
        }
        await call_method(endpoint, b"kv/txn", parameters, object, _PAGE_TIMEOUT_S)


async def invalidate_restored_entries(
    config: SupervisorConfig, disk: ReplicaDisk, group: Group, data_directory: Path
) -> int:
    """Invalidate the damaged entries in the output of `restore_database`. Return their count.

    The same etcd then stores the restore's marker.
    """
    invalidated_keys: set[bytes] = set()
    async with _serve_restored_data(config, disk, group, data_directory) as endpoint:
        await disarm_space_alarms(endpoint)  # The database contains those of its previous cluster.
        while entries := await find_damaged_entries(endpoint):
            if entries[0].key in invalidated_keys:
                raise StoreUnavailableError(f"cannot replace the value of {entries[0].key!r}")
            await invalidate_entries(endpoint, entries)
            invalidated_keys.update(each.key for each in entries)
        try:
            await write_restore_marker(endpoint)
        except StoreUnavailableError as error:  # Routers see the new cluster ID.
            _logger.warning("the restore's marker was not stored", extra={"error": str(error)})
    return len(invalidated_keys)


async def is_stopped_database_damaged(
    config: SupervisorConfig, disk: ReplicaDisk, group: Group, output_values: PriorValues
) -> bool:
    """Scan a copy, because a member without a leader serves no reads after its start."""
    directory = disk.scratch_directory
    await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)
    try:
        path = await snapshots.find_own_database(config, disk)
        await snapshots.restore_database(config, path, directory, has_checksum=False)
        async with _serve_restored_data(config, disk, group, directory) as endpoint:
            return bool(await find_damaged_entries(endpoint, output_values))
    finally:
        await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)


@contextlib.asynccontextmanager
async def _serve_restored_data(
    config: SupervisorConfig, disk: ReplicaDisk, group: Group, data_directory: Path
) -> AsyncIterator[Endpoint]:
    """Run an isolated etcd on the output of `restore_database`. The replica's must be stopped."""
    epoch = isolation.create_isolated_epoch()
    quota_bytes = _RESTORE_QUOTA_FACTOR * config.backend_quota_bytes
    overrides = Overrides({"data-dir": data_directory, "quota-backend-bytes": quota_bytes})
    async with isolation.run_isolated_etcd(config, disk, epoch, overrides=overrides) as etcd:
        with group.redirect_endpoint(config.name, etcd.client_address):
            endpoint = group.get_endpoint(config.name)
            while not await fetch_status(endpoint):
                if (exit_code := etcd.process.returncode) is not None:
                    raise StoreUnavailableError(f"etcd exited with code {exit_code}")
                await asyncio.sleep(isolation.POLL_INTERVAL_S)
            yield endpoint


async def _read_database(endpoint: Endpoint) -> AsyncIterator[Sequence[_KeyValue]]:
    start = _UNBOUNDED
    async for end in _list_range_ends(endpoint):
        async for entries in _read_pages(endpoint, start, end, {"limit": _VALUE_PAGE_SIZE}):
            yield entries
        start = end


async def _list_range_ends(endpoint: Endpoint) -> AsyncIterator[bytes]:
    """Split the key space, because etcd visits every key of a range whatever the limit."""
    options = {"limit": _KEY_PAGE_SIZE, "keys_only": True}
    async for entries in _read_pages(endpoint, _UNBOUNDED, _UNBOUNDED, options):
        for key in sorted(each.key for each in entries if each.key)[::_VALUE_PAGE_SIZE]:
            yield key
    yield _UNBOUNDED


async def _read_pages(
    endpoint: Endpoint, start: bytes, end: bytes, options: Mapping[str, object]
) -> AsyncIterator[Sequence[_KeyValue]]:
    while True:
        parameters = {"key": start, "range_end": end, "serializable": True, **options}
        page = await call_method(endpoint, b"kv/range", parameters, _Page, _PAGE_TIMEOUT_S)
        yield page.kvs
        if not page.more or (last_key := max(each.key for each in page.kvs)) < start:
            return  # Only damaged keys sort before `start`.
        start = last_key + b"\0"
