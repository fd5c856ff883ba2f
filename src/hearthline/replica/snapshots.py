"""Saves a member's database, and builds the data of a new etcd cluster from one."""

import secrets
from pathlib import Path

import msgspec

from hearthline.config import ConfigError
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.disk import ReplicaDisk
from hearthline.replica.etcd_process import format_peer_url
from hearthline.replica.programs import (
    check_etcd_version,
    find_tool,
    format_client_flags,
    run_program,
)


class _SnapshotStatus(msgspec.Struct):
    revision: int = 0


async def save_snapshot(
    config: SupervisorConfig, url: str, output_path: Path, authority_directory: Path | None = None
) -> None:
    """Write a consistent copy of the database of the member at `url`, or raise `ConfigError`."""
    etcdctl = find_tool("etcdctl", config.etcd_command)
    flags = format_client_flags(url, config.credentials_directory, authority_directory)
    await run_program(etcdctl, *flags, "snapshot", "save", str(output_path))


async def defragment_database(config: SupervisorConfig, data_directory: Path) -> None:
    """Rewrite the database in `data_directory`, which no etcd uses, without its free pages."""
    await run_program(await _find_snapshot_tool(config), "defrag", f"--data-dir={data_directory}")


async def find_own_database(config: SupervisorConfig, disk: ReplicaDisk) -> Path:
    """Return the database of the stopped etcd, or raise `ConfigError` if it has no usable data."""
    path = disk.database_path
    try:
        output = await run_program(
            await _find_snapshot_tool(config), "snapshot", "status", str(path), "--write-out=json"
        )
    except ConfigError as error:
        raise ConfigError(f"{path} is unusable: {error}") from error
    if not msgspec.json.decode(output, type=_SnapshotStatus).revision:
        raise ConfigError(f"{path} is empty; recover from another replica, or restore a backup")
    return path


async def restore_database(
    config: SupervisorConfig, database_path: Path, output_directory: Path, *, has_checksum: bool
) -> None:
    """Create the data directory of a cluster with a new ID, whose only member is this replica."""
    peer_url = format_peer_url(config.own_replica.peer_address)
    await run_program(
        await _find_snapshot_tool(config),
        *("snapshot", "restore", str(database_path)),
        f"--data-dir={output_directory}",
        f"--name={config.name}",
        f"--initial-cluster={config.name}={peer_url}",
        f"--initial-advertise-peer-urls={peer_url}",
        f"--initial-cluster-token={secrets.token_hex(8)}",
        f"--skip-hash-check={not has_checksum}",
    )


async def _find_snapshot_tool(config: SupervisorConfig) -> str:
    version = await check_etcd_version(config.etcd_command)
    return find_tool("etcdctl" if version == "3.4" else "etcdutl", config.etcd_command)
