"""Scans the database of a stopped or a running etcd, and repairs damage that has no intact copy."""

import asyncio
import contextlib
import logging
import shutil
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

from hearthline.config import ConfigError
from hearthline.replica import isolation, snapshots
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.database_file import Damage, compute_hash, find_damage
from hearthline.replica.disk import ReplicaDisk
from hearthline.replica.etcd_process import Overrides
from hearthline.replica.group import Group
from hearthline.replica.restore_marker import write_restore_marker
from hearthline.store.checksums import UNVERIFIED_PREFIX, add_checksum, remove_checksum
from hearthline.store.etcd import maintenance
from hearthline.store.etcd.codec import parse_response
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.etcd.schema import REVISION_TARGET, Method
from hearthline.store.interface import StoreUnavailableError

DAMAGE_REASON = "its database is damaged"

_logger = logging.getLogger(__name__)
_TIMEOUT_S = maintenance.REWRITE_TIMEOUT_S
_SNAPSHOT_TIMEOUT_S = 30.0
_COMPACTION_POLL_INTERVAL_S = 0.5
_MAX_COMPACTION_POLL_COUNT = 30
_MAX_REPAIR_COUNT = 3
"""A scan ends at damage to the structure, so the next one can find more."""
_RESTORE_QUOTA_FACTOR = 3
"""Times `backend_quota_bytes`. A backup may have twice that size, and must accept writes."""


async def scan_file(path: Path) -> Damage:
    """Return the damage in `path`, which no process may write meanwhile. May raise `OSError`."""
    if damage := await asyncio.to_thread(_read_damage, path):
        _logger.error("a database is damaged", extra={"path": str(path), "error": str(damage)})
    return damage


async def find_intact_inode(path: Path) -> int | None:
    """Scan `path` while etcd loads it, and return its inode if it is intact.

    None proves no damage, because etcd can have reused a page during the scan.
    """
    try:
        inode = path.stat().st_ino
        return None if await asyncio.to_thread(_read_damage, path) else inode
    except OSError:
        return None


async def scan_member(config: SupervisorConfig, endpoint: Endpoint) -> Damage:
    """Scan the database of this replica's running etcd, or raise `StoreUnavailableError`.

    The file is scanned in place, but only a copy proves damage.
    """
    disk = ReplicaDisk(config.data_directory)
    try:
        async with _hold_meta_page(endpoint) as meta_page:
            if not (damage := await asyncio.to_thread(_read_damage, disk.database_path, meta_page)):
                return damage
        disk.scratch_directory.mkdir(mode=0o700, exist_ok=True)
        if shutil.disk_usage(disk.scratch_directory).free < 2 * disk.database_path.stat().st_size:
            raise StoreUnavailableError("a copy of the database could fill the disk")
        with tempfile.TemporaryDirectory(dir=disk.scratch_directory) as directory:
            path = Path(directory, "db")
            await snapshots.save_snapshot(config, endpoint.url, path, disk.private_tls_directory)
            return await scan_file(path)
    except (ConfigError, OSError) as error:
        raise StoreUnavailableError(f"cannot read the database: {error}") from error


async def hash_member_file(
    config: SupervisorConfig, endpoint: Endpoint, revision: int
) -> tuple[int, int]:
    """Return `compute_hash` of this replica's running etcd, or raise `StoreUnavailableError`."""
    path = ReplicaDisk(config.data_directory).database_path
    for _ in range(_MAX_COMPACTION_POLL_COUNT):
        async with _hold_meta_page(endpoint) as meta_page:
            try:
                if result := await asyncio.to_thread(compute_hash, path, meta_page, revision):
                    return result
            except (OSError, ValueError) as error:
                raise StoreUnavailableError(f"cannot hash the database: {error}") from error
        await asyncio.sleep(_COMPACTION_POLL_INTERVAL_S)
    raise StoreUnavailableError("cannot hash the database during a compaction")


@contextlib.asynccontextmanager
async def _hold_meta_page(endpoint: Endpoint) -> AsyncIterator[bytes]:
    """Yield the root of the member's current data, whose pages etcd does not reuse meanwhile.

    A blocked snapshot call keeps a read transaction open. That call can end unnoticed.
    """
    async with endpoint.hold_stream(Method.SNAPSHOT.path, _SNAPSHOT_TIMEOUT_S) as message:
        yield parse_response(endpoint.url, Method.SNAPSHOT, message).content


def _read_damage(path: Path, meta_page: bytes = b"") -> Damage:
    with path.open("rb") as file:
        return find_damage(file, meta_page)


async def repair_damage(endpoint: Endpoint, damage: Damage) -> int:
    """Rewrite the damaged entries on every member. Return how many have lost their values.

    Those become undecodable. The structure is repaired only in the member at `endpoint`.
    """
    lost_count = 0
    for key, entry in damage.entries.items():
        value = entry.value
        if remove_checksum(key, value) is None:
            value, lost_count = add_checksum(key, UNVERIFIED_PREFIX + value), lost_count + 1
        parameters = {
            "conditions": [{"key": key, "target": REVISION_TARGET, "revision": entry.revision}],
            "success": [{"put": {"key": key, "value": value}}],
        }
        await maintenance.call_method(endpoint, Method.TRANSACT, parameters, object, _TIMEOUT_S)
    if damage.structure_error:
        await maintenance.defragment_file(endpoint)
    header = await maintenance.commit_barrier(endpoint, _TIMEOUT_S)
    await maintenance.compact_history(
        endpoint, header.revision, _TIMEOUT_S
    )  # The damaged versions.
    return lost_count


async def prepare_restored_data(
    config: SupervisorConfig, disk: ReplicaDisk, group: Group, data_directory: Path
) -> str:
    """Repair the output of `restore_database`, and store the restore's marker in it.

    Return a warning if it was damaged, or "". The replica's own etcd must be stopped.
    """
    warning, lost_count = "", 0
    damage = await scan_file(data_directory / disk.database_path.relative_to(disk.etcd_directory))
    epoch = isolation.create_isolated_epoch()
    quota_bytes = _RESTORE_QUOTA_FACTOR * config.backend_quota_bytes
    overrides = Overrides({"data-dir": data_directory, "quota-backend-bytes": quota_bytes})
    async with isolation.run_isolated_etcd(config, disk, epoch, overrides=overrides) as etcd:
        with group.redirect_endpoint(config.name, etcd.client_address):
            endpoint = group.get_endpoint(config.name)
            while not await maintenance.fetch_status(endpoint):
                if (exit_code := etcd.process.returncode) is not None:
                    raise StoreUnavailableError(f"etcd exited with code {exit_code}")
                await asyncio.sleep(isolation.POLL_INTERVAL_S)
            await maintenance.disarm_space_alarms(endpoint)  # Those of its previous cluster.
            for _ in range(_MAX_REPAIR_COUNT):
                if not damage:
                    break
                if damage.structure_error:
                    warning = f"entries may be missing, because {damage.structure_error}"
                lost_count += await repair_damage(endpoint, damage)
                await snapshots.save_snapshot(config, endpoint.url, path := data_directory / "copy")
                damage = await scan_file(path)
                path.unlink()
            try:
                await write_restore_marker(endpoint)
            except StoreUnavailableError as error:  # Routers see the new cluster ID.
                _logger.warning("the restore's marker was not stored", extra={"error": str(error)})
    if damage:
        return f"its database could not be repaired: {damage}"
    lost_warning = f"{lost_count} of its entries were damaged, and are lost" if lost_count else ""
    return "; ".join(filter(None, (warning, lost_warning)))
