"""Builds the data of a new etcd cluster from a backup, or from this replica's own database."""

import asyncio
import logging
import secrets
import socket
from pathlib import Path

from msgspec.structs import replace

from hearthline.journal.supervisor.config import SupervisorConfig
from hearthline.journal.supervisor.disk import ReplicaDisk
from hearthline.journal.supervisor.disk_monitor import parse_metrics
from hearthline.journal.supervisor.etcd_process import RESTART_FLAGS, format_peer_url, run_etcd
from hearthline.journal.supervisor.group import Group
from hearthline.journal.supervisor.programs import check_etcd_version, find_tool, run_program
from hearthline.journal.supervisor.state import PeerEpoch, ReplicaState

_logger = logging.getLogger(__name__)
_DATABASE_PATH = "member/snap/db"
"""etcd's guide to disaster recovery names this file as an input for a restore."""
_REPLAY_METRICS = ("etcd_server_proposals_committed_total", "etcd_server_proposals_applied_total")
_REPLAY_POLL_INTERVAL_S = 0.25
_STABLE_POLL_COUNT = 4
"""etcd commits applied entries to its database every 100 ms."""


async def replay_log(
    config: SupervisorConfig, disk: ReplicaDisk, group: Group, state: ReplicaState
) -> Path:
    """Let etcd apply the committed part of its log, alone in an epoch, and return its database."""
    epoch = PeerEpoch(state.generation, 1, secrets.token_bytes())
    isolated = replace(state, epoch=epoch, has_plain_peer_url=False)
    # Without a leader, etcd does not serve its client port.
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
    flags = [*RESTART_FLAGS, f"--listen-metrics-urls={url}"]
    async with run_etcd(config, disk, isolated, flags) as process:
        stable_count = 0
        while stable_count < _STABLE_POLL_COUNT and process.returncode is None:
            await asyncio.sleep(_REPLAY_POLL_INTERVAL_S)
            text = await group.fetch_metrics(config.name, url)
            indexes = parse_metrics(text, *_REPLAY_METRICS)
            stable_count = stable_count + 1 if indexes and indexes[0] <= indexes[1] else 0
        if process.returncode is not None:
            _logger.warning("etcd cannot replay its log; recovering from its database alone")
    return disk.etcd_directory / _DATABASE_PATH


async def restore_database(
    config: SupervisorConfig, database_path: Path, output_directory: Path, *, has_checksum: bool
) -> None:
    """Create the data directory of a cluster with a new ID, whose only member is this replica."""
    version = await check_etcd_version(config.etcd_command)
    peer_url = format_peer_url(config.own_replica.peer_address)
    await run_program(
        find_tool("etcdctl" if version == "3.4" else "etcdutl", config.etcd_command),
        *("snapshot", "restore", str(database_path)),
        f"--data-dir={output_directory}",
        f"--name={config.name}",
        f"--initial-cluster={config.name}={peer_url}",
        f"--initial-advertise-peer-urls={peer_url}",
        f"--initial-cluster-token={secrets.token_hex(8)}",
        f"--skip-hash-check={not has_checksum}",
    )
