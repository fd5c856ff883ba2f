"""Runs of etcd that no other replica and no router can reach, which show what a disk holds."""

import asyncio
import contextlib
import secrets
import shutil
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from hearthline.replica.config import SupervisorConfig
from hearthline.replica.disk import ReplicaDisk
from hearthline.replica.disk_monitor import parse_metrics
from hearthline.replica.etcd_process import (
    NO_OVERRIDES,
    RESTART_FLAGS,
    Overrides,
    format_listen_flag,
    format_membership_flags,
    format_peer_url,
    is_address_free,
    reserve_address,
    resolve_address,
    run_etcd,
)
from hearthline.replica.group import Group
from hearthline.replica.state import PeerEpoch

POLL_INTERVAL_S = 0.05

_EMPTY_START_TIMEOUT_S = 30.0
_METRIC_NAMES = (
    "etcd_server_proposals_applied_total",
    "etcd_server_proposals_committed_total",
    "etcd_server_has_leader",
)


class Progress(NamedTuple):
    applied_index: int
    commit_index: int
    """0 until an election has been synced, which can be long after `has_leader` is set."""
    has_leader: int


@dataclass(frozen=True, slots=True)
class IsolatedEtcd:
    process: asyncio.subprocess.Process
    client_address: str
    metrics_url: str
    """The URL of the metrics. Without a leader, etcd does not serve its client address."""

    async def fetch_progress(self, group: Group) -> Progress | None:
        """Return None until etcd has loaded its database."""
        values = parse_metrics(await group.fetch_metrics("", self.metrics_url), *_METRIC_NAMES)
        return Progress(*map(int, values)) if values else None


@dataclass(frozen=True, slots=True)
class Replay:
    is_complete: bool = False
    progress: Progress | None = None
    """Where an incomplete replay has stalled."""
    exit_code: int | None = None


def create_isolated_epoch() -> PeerEpoch:
    return PeerEpoch(0, 1, secrets.token_bytes())


@contextlib.asynccontextmanager
async def run_isolated_etcd(
    config: SupervisorConfig,
    disk: ReplicaDisk,
    epoch: PeerEpoch,
    extra_flags: Sequence[str] = RESTART_FLAGS,
    overrides: Overrides = NO_OVERRIDES,
) -> AsyncIterator[IsolatedEtcd]:
    """Run etcd on free ports. Only another holder of `epoch` can be its peer."""
    with (
        reserve_address(config.own_replica.client_address) as client_address,
        reserve_address() as peer_address,
        reserve_address() as metrics_address,
    ):
        metrics_url = f"http://{metrics_address}"
        flags = {
            **format_listen_flag(config, client_address),
            "listen-peer-urls": format_peer_url(peer_address),
            "listen-metrics-urls": metrics_url,
            **overrides.flags,
        }
        # etcd's JSON gateway dials the client address.
        environment = {"NO_PROXY": resolve_address(client_address), **overrides.environment}
        overrides = Overrides(flags, environment, overrides.peer_hosts)
        async with run_etcd(config, disk, epoch, extra_flags, overrides) as process:
            yield IsolatedEtcd(process, client_address, metrics_url)


async def replay_log(
    config: SupervisorConfig,
    disk: ReplicaDisk,
    group: Group,
    durable_index: int,
    stall_timeout_s: float,
    should_stop: Callable[[], bool] = lambda: False,
) -> Replay:
    """Act as `wait_for_replay`, on an etcd that needs none of this replica's addresses."""
    async with run_isolated_etcd(config, disk, create_isolated_epoch()) as etcd:
        return await wait_for_replay(etcd, group, durable_index, stall_timeout_s, should_stop)


async def wait_for_replay(
    etcd: IsolatedEtcd,
    group: Group,
    durable_index: int,
    stall_timeout_s: float,
    should_stop: Callable[[], bool],
) -> Replay:
    """Let etcd apply its log up to `durable_index`. Only time in which it responds is a stall."""
    previous, stall_s = None, 0.0
    while etcd.process.returncode is None and not should_stop():
        await asyncio.sleep(POLL_INTERVAL_S)
        if not (progress := await etcd.fetch_progress(group)):
            continue
        if progress.applied_index >= durable_index:
            return Replay(is_complete=True)
        stall_s = stall_s + POLL_INTERVAL_S if progress == previous else 0.0
        if stall_s >= stall_timeout_s:
            return Replay(progress=progress)
        previous = progress
    return Replay(exit_code=etcd.process.returncode)


async def check_empty_start(config: SupervisorConfig, disk: ReplicaDisk, group: Group) -> bool:
    """Return whether etcd starts on this machine from an empty data directory.

    If so, a failed start from the replica's data is due to that data, and not to a full disk, a
    broken program or an address that is in use.
    """
    own, directory = config.own_replica, disk.scratch_directory
    flags = format_membership_flags("new", {own.name: format_peer_url(own.peer_address)})
    overrides = Overrides({"data-dir": directory})
    await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)
    try:
        for address in (own.client_address, own.peer_address):
            if not await asyncio.to_thread(is_address_free, address):
                return False
        async with (
            asyncio.timeout(_EMPTY_START_TIMEOUT_S),
            run_isolated_etcd(config, disk, create_isolated_epoch(), flags, overrides) as etcd,
        ):
            while etcd.process.returncode is None:
                await asyncio.sleep(POLL_INTERVAL_S)
                if (progress := await etcd.fetch_progress(group)) and progress.has_leader:
                    return True
            return False
    except OSError:
        return False
    finally:
        await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)
