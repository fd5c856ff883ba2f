"""Converts the data directory of a replica that has never had a peer epoch.

Release 0.6.0 stored no state. Its peers used their journal credentials, or plain HTTP if they had
none, and later releases could continue so. The conversion keeps etcd's log and cluster ID.
"""

import asyncio
import contextlib
import logging
import secrets
import shutil

import msgspec
from msgspec.structs import replace

from hearthline.config import ConfigError
from hearthline.replica import membership
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.disk import ReplicaDisk
from hearthline.replica.etcd_process import (
    RESTART_FLAGS,
    Overrides,
    format_listen_flag,
    reserve_address,
    resolve_address,
    run_etcd,
)
from hearthline.replica.group import REQUEST_TIMEOUT_S, Group
from hearthline.replica.state import NO_EPOCH, PeerEpoch, ReplicaState
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.interface import StoreUnavailableError
from hearthline.store.witness.histories import History, MemberKey
from hearthline.store.witness.state_file import StateFile

_POLL_INTERVAL_S = 0.1

_logger = logging.getLogger(__name__)


class _OldState(msgspec.Struct):
    has_plain_peer_url: bool = False


async def migrate_replica_directory(config: SupervisorConfig) -> None:
    """Change nothing in a current directory. The state is written last, so a repeat is safe."""
    disk = ReplicaDisk(config.data_directory)
    learner_path = config.data_directory / "learner"
    with disk.hold_lock():
        if not disk.has_data():
            return
        stored = disk.read_state(ReplicaState(config.name, is_learner=learner_path.exists()))
        if stored.stale_reason:
            return
        # An empty history is a prefix of any other, so a witness of a later run shows the rollback.
        state = replace(stored, history=stored.history or History(MemberKey(0, 0, config.name)))
        if state.epoch == NO_EPOCH:
            # Each replica draws one, and all enter the greatest. Any existing epoch is greater.
            state = replace(state, epoch=PeerEpoch(0, 1, secrets.token_bytes()))
        if is_plain := _has_plain_peer_url(config, disk, stored):
            await _convert_peer_urls(config, disk, state.epoch)
        if is_plain or state != stored:
            disk.state_file.write_value(state)
            learner_path.unlink(missing_ok=True)
            shutil.rmtree(config.data_directory / "incoming", ignore_errors=True)


def _has_plain_peer_url(config: SupervisorConfig, disk: ReplicaDisk, state: ReplicaState) -> bool:
    """Return whether the replica's peer URL still lacks TLS.

    A sole replica dials no peer, and updates its own URL when it starts.
    """
    if config.credentials_directory or not config.other_replicas:
        return False
    if not state.history:
        return not disk.peer_tls_directory.exists()
    disk.state_file.close()
    with contextlib.closing(StateFile(disk.state_file.path, _OldState)) as file:
        return (file.read_value() or _OldState()).has_plain_peer_url


async def _convert_peer_urls(config: SupervisorConfig, disk: ReplicaDisk, epoch: PeerEpoch) -> None:
    """Run etcd with plain peers until its members have `https` URLs, which takes a majority.

    A replica that starts late has outdated URLs. The leader dials it, and sends it the changes.
    """
    _logger.info("converting the peer URLs to TLS; start a majority of the replicas")
    own = config.own_replica
    async with Group(config) as group:
        with (
            reserve_address(own.client_address) as address,
            group.redirect_endpoint(config.name, address),
        ):
            peer_flag = {"listen-peer-urls": f"http://{resolve_address(own.peer_address)}"}
            overrides = Overrides(format_listen_flag(config, address) | peer_flag)
            async with run_etcd(config, disk, epoch, RESTART_FLAGS, overrides) as process:
                while not await _has_converted_peer(config, group):
                    if process.returncode is not None:
                        raise ConfigError(f"etcd exited with code {process.returncode}")
                    with contextlib.suppress(StoreUnavailableError):
                        await _update_members(group.get_endpoint(config.name))
                        return
                    await asyncio.sleep(_POLL_INTERVAL_S)


async def _has_converted_peer(config: SupervisorConfig, group: Group) -> bool:
    """Return whether another replica is converted.

    A supervisor with data answers with an epoch only after this conversion.
    """
    statuses = await asyncio.gather(*map(group.fetch_supervisor_status, config.other_replicas))
    return any(each and each.epoch_number and not each.is_empty for each in statuses)


async def _update_members(endpoint: Endpoint) -> None:
    for member in await membership.list_members(endpoint):
        url = member.peer_urls[0].replace("http://", "https://")
        await membership.update_peer_url(endpoint, member.member_id, url, REQUEST_TIMEOUT_S)
