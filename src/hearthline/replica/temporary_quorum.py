"""Lets one surviving member commit its whole log, for a forced recovery.

A follower learns that an entry has committed only from a later message, so its log can end with
acknowledged writes that it never applies alone. Here empty etcd processes on this machine take the
identities of other members, in an epoch of their own, and elect the survivor. They are too few to
elect anyone without its vote.

etcd dials the peer URLs of its membership. `HTTPS_PROXY` redirects those, except on loopback.
"""

import asyncio
import contextlib
import itertools
import shutil
from collections.abc import AsyncIterator, Mapping, Sequence
from functools import partial
from pathlib import Path

from hearthline.protocol.addresses import is_loopback, split_address
from hearthline.replica.config import ReplicaConfig, SupervisorConfig
from hearthline.replica.disk import ReplicaDisk
from hearthline.replica.etcd_process import (
    RESTART_FLAGS,
    Overrides,
    format_membership_flags,
    format_peer_url,
    is_address_free,
    reserve_address,
    resolve_address,
)
from hearthline.replica.group import Group
from hearthline.replica.isolation import (
    POLL_INTERVAL_S,
    IsolatedEtcd,
    create_isolated_epoch,
    run_isolated_etcd,
)
from hearthline.replica.peer_tls import LOOPBACK_HOSTS
from hearthline.replica.snapshots import save_snapshot

_ELECTION_TIMEOUT_S = 25.0
"""The timeout without progress. A new member waits up to 10 s, twice, for a paused peer."""
_TRANSFER_TIMEOUT_S = 900.0
"""The timeout without progress but with a leader, which first sends its whole database."""
_ADDRESS_TIMEOUT_S = 10.0
"""The wait for the replicas on this machine to stop etcd. A paused one never does."""
_TIMING_FLAGS = {"heartbeat-interval": 100, "election-timeout": 1000}
_CHUNK_BYTES = 1 << 18


async def save_whole_log(
    config: SupervisorConfig, disk: ReplicaDisk, group: Group, output_path: Path
) -> bool:
    """Save a snapshot with every entry of the log, or return False if no quorum has formed.

    This commits entries that the old cluster may have discarded, so `disk` must be marked stale.
    """
    async with contextlib.AsyncExitStack() as stack:
        routes = {
            address: address
            if is_loopback(split_address(address)[0])
            else stack.enter_context(reserve_address())
            for address in (replica.peer_address for replica in config.replicas)
        }
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_ADDRESS_TIMEOUT_S):
                while not all(map(is_address_free, routes.values())):
                    await asyncio.sleep(POLL_INTERVAL_S)
        proxy = await asyncio.start_server(partial(_serve_tunnel, routes), "127.0.0.1", 0)
        stack.callback(proxy.close)
        quorum = _Quorum(config, disk, group, routes, proxy.sockets[0].getsockname()[1])
        survivor = await stack.enter_async_context(quorum.run_member(config.own_replica))
        stack.enter_context(group.redirect_endpoint(config.name, survivor.client_address))
        while survivor.process.returncode is None and not await survivor.fetch_progress(group):
            await asyncio.sleep(POLL_INTERVAL_S)
        # The membership can list a replica as a learner, or none but the survivor.
        candidates = itertools.combinations(config.other_replicas, len(config.replicas) // 2)
        for replicas in (*candidates, ()):
            if await quorum.commit_log(survivor, replicas):
                await save_snapshot(config, config.format_url(survivor.client_address), output_path)
                return True
    return False


class _Quorum:
    def __init__(
        self,
        config: SupervisorConfig,
        disk: ReplicaDisk,
        group: Group,
        routes: Mapping[str, str],
        proxy_port: int,
    ) -> None:
        """`routes` maps each peer address to the local address that stands in for it."""
        self._config, self._disk, self._group, self._routes = config, disk, group, routes
        self._environment = {"HTTPS_PROXY": f"http://127.0.0.1:{proxy_port}"}
        self._epoch = create_isolated_epoch()

    @contextlib.asynccontextmanager
    async def run_member(self, replica: ReplicaConfig) -> AsyncIterator[IsolatedEtcd]:
        """Run this replica's etcd, or an empty one with the identity of another `replica`."""
        config, directory = self._config, self._disk.restore_directory / f"member-{replica.name}"
        flags: dict[str, object] = {
            "name": replica.name,
            "initial-advertise-peer-urls": format_peer_url(replica.peer_address),
            "listen-peer-urls": format_peer_url(
                resolve_address(self._routes[replica.peer_address])
            ),
            **_TIMING_FLAGS,
        }
        extra_flags: Sequence[str] = RESTART_FLAGS
        disk = self._disk
        if replica.name != config.name:
            urls = {each.name: format_peer_url(each.peer_address) for each in config.replicas}
            extra_flags, disk = format_membership_flags("existing", urls), ReplicaDisk(directory)
            disk.crl_path = self._disk.crl_path
        hosts = {*LOOPBACK_HOSTS, *(split_address(address)[0] for address in self._routes)}
        overrides = Overrides(flags, self._environment, hosts)
        try:
            async with run_isolated_etcd(config, disk, self._epoch, extra_flags, overrides) as etcd:
                yield etcd
        finally:
            await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)

    async def commit_log(self, survivor: IsolatedEtcd, replicas: Sequence[ReplicaConfig]) -> bool:
        """Return whether the survivor has applied a new entry, and so every earlier one."""
        loop = asyncio.get_running_loop()
        async with contextlib.AsyncExitStack() as stack:
            members = [await stack.enter_async_context(self.run_member(r)) for r in replicas]
            applied_index, progressed_at = 0, loop.time()
            while all(each.process.returncode is None for each in (survivor, *members)):
                await asyncio.sleep(POLL_INTERVAL_S)
                progress = await survivor.fetch_progress(self._group)
                has_leader = progress and progress.has_leader
                if has_leader and await self._group.probe_member(self._config.name):
                    return True
                if progress and progress.applied_index > applied_index:
                    applied_index, progressed_at = progress.applied_index, loop.time()
                timeout_s = _TRANSFER_TIMEOUT_S if has_leader else _ELECTION_TIMEOUT_S
                if loop.time() - progressed_at > timeout_s:
                    break
        return False


async def _serve_tunnel(
    routes: Mapping[str, str], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    """Serve one HTTP CONNECT request for an address in `routes`."""
    errors = (OSError, LookupError, ValueError, EOFError, asyncio.LimitOverrunError)
    with contextlib.closing(writer), contextlib.suppress(*errors):
        address = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode()
        target_reader, target_writer = await asyncio.open_connection(
            *split_address(routes[address])
        )
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await asyncio.gather(
            _copy_stream(reader, target_writer), _copy_stream(target_reader, writer)
        )


async def _copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while chunk := await reader.read(_CHUNK_BYTES):
            writer.write(chunk)
            await writer.drain()
