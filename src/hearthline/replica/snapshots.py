"""Builds the data of a new etcd cluster from a backup, or from this replica's own database."""

import secrets
from pathlib import Path

import msgspec

from hearthline.config import ConfigError
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.disk import ReplicaDisk
from hearthline.replica.etcd_process import format_peer_url
from hearthline.replica.programs import check_etcd_version, find_tool, run_program

DATABASE_PATH = "member/snap/db"
"""etcd's guide to disaster recovery names this file as an input for a restore."""


class _SnapshotStatus(msgspec.Struct):
    revision: int = 0


async def find_own_database(config: SupervisorConfig, disk: ReplicaDisk) -> Path:
    """Return the database of the stopped etcd, or raise `ConfigError` if it has no usable data."""
    path = disk.etcd_directory / DATABASE_PATH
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
