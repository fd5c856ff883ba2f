"""Real journal replicas for tests, and a write load that checks what was acknowledged."""

import asyncio
import contextlib
import itertools
import multiprocessing.connection
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
import psutil
import tomli_w

from hearthline.config import load_config
from hearthline.journal.config import JournalConfig
from hearthline.journal.stores import open_store
from hearthline.replica import operations
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.credentials import issue_journal_credentials
from hearthline.replica.disk import ReplicaDisk
from hearthline.replica.group import Group
from hearthline.replica.programs import find_etcd
from hearthline.store.checksums import remove_checksum
from hearthline.store.etcd.maintenance import call_method
from hearthline.store.etcd.schema import Method
from hearthline.store.interface import (
    ABSENT,
    BATCH_DELAY_S,
    Store,
    StoreUnavailableError,
    Transaction,
    select_prefix,
)
from hearthline.store.witness.messages import TICK_INTERVAL_S, Phase, SupervisorStatus
from hearthline.testbed.cluster import slow_disk
from hearthline.testbed.cluster.ports import LOOPBACK_HOST, PortReservations
from tests.support.commands import HEARTHLINE
from tests.support.forked_commands import ForkedCommand
from tests.support.waiting import wait_for_result

BLOCK_BYTES = 4096
WITNESS_DELAY_S = 3 * TICK_INTERVAL_S
"""No witness knows of a replica's last moments, so a rollback must go back further than this."""


class _KeyValue(msgspec.Struct):
    key: bytes
    value: bytes


class _Range(msgspec.Struct):
    entries: list[_KeyValue] = []


class ReplicaGroup:
    """One `hearthline journal` process for each name: `a`, `b`, `c` and so on."""

    def __init__(
        self,
        directory: Path,
        replica_count: int,
        has_tls: bool = False,
        peer_host: str = LOOPBACK_HOST,
        **settings: object,
    ) -> None:
        self._peer_host = peer_host
        self.directory = directory
        self.names = list("abcde"[:replica_count])
        self.processes: dict[str, subprocess.Popen[bytes] | ForkedCommand] = {}
        self.commands: dict[str, Sequence[str]] = {}
        """The `hearthline` command of each replica that does not run this release's."""
        self._ports = PortReservations()
        self.config_path = directory / "journal.toml"
        self.config_paths = dict.fromkeys(self.names, self.config_path)
        table = {
            "name": "a",
            "data_directory": "a",
            "etcd_command": os.environ.get("HEARTHLINE_TEST_ETCD", "etcd"),
            "replicas": [self.describe_replica(name) for name in self.names],
            **settings,
        }
        if has_tls:
            for name, hosts in (("replica", {LOOPBACK_HOST, peer_host}), ("router", [])):
                issue_journal_credentials(directory, directory / name, name, "denver", hosts)
            table["credentials_directory"] = "replica"
        self.config_path.write_text(tomli_w.dumps(table))
        self.config = load_config(self.config_path, SupervisorConfig)

    def describe_replica(self, name: str) -> dict[str, str]:
        return {"name": name} | {
            f"{kind}_address": f"{host}:{self._ports.reserve_free_port()}"
            for kind, host in (
                ("client", LOOPBACK_HOST),
                ("peer", self._peer_host),
                ("supervisor", LOOPBACK_HOST),
            )
        }

    def get_config(self, name: str) -> SupervisorConfig:
        return msgspec.structs.replace(self.config, name=name)

    def list_children(self, name: str) -> list[psutil.Process]:
        """Return the replica's etcd and its watchdog, in that order."""
        children = psutil.Process(self.processes[name].pid).children()
        return sorted(children, key=lambda child: child.name() != "etcd")

    def format_command(self, name: str, *arguments: str) -> list[str]:
        return [
            *self.commands.get(name, HEARTHLINE),
            *("journal", f"--config={self.config_paths[name]}"),
            *(f"--name={name}", f"--data-directory={self.directory / name}", *arguments),
        ]

    async def run_command(self, name: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = self.format_command(name, *arguments)
        return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)

    def start(self, *names: str) -> None:
        for name in names:
            self.start_process(name, self.format_command(name))

    def start_process(self, name: str, command: Sequence[str]) -> None:
        log_path = self.directory / f"{name}.log"
        if name not in self.commands:
            self.processes[name] = ForkedCommand(command[len(HEARTHLINE) :], log_path)
            return
        with log_path.open("ab") as log:
            self.processes[name] = subprocess.Popen(
                command, stdout=log, stderr=log, start_new_session=True
            )

    async def bootstrap(self) -> None:
        self.start(*self.names)
        if self.commands:
            (await self.run_command("a", "bootstrap")).check_returncode()
        else:
            await operations.bootstrap_group(self.config)
        await self.wait_for_voters()

    def send_signal(self, name: str, signal_number: int) -> None:
        with contextlib.suppress(KeyError, ProcessLookupError):
            os.killpg(self.processes[name].pid, signal_number)

    def kill(self, *names: str) -> None:
        """Also wait for each etcd, which can hold its ports beyond its supervisor's exit."""
        descriptors = []
        for name in names:
            with contextlib.suppress(psutil.NoSuchProcess):
                for child in psutil.Process(self.processes[name].pid).children(recursive=True):
                    with contextlib.suppress(ProcessLookupError):
                        descriptors.append(os.pidfd_open(child.pid))
        for name in names:
            self.send_signal(name, signal.SIGKILL)
        for name in names:
            self.processes.pop(name).wait()
        for descriptor in descriptors:
            multiprocessing.connection.wait([descriptor], timeout=5)
            os.close(descriptor)

    def set_file_size_limit(self, limit_bytes: int, *names: str) -> None:
        """Each etcd that a supervisor starts later inherits the limit."""
        for name in names:
            supervisor = psutil.Process(self.processes[name].pid)
            for member in (supervisor, *supervisor.children()):
                with contextlib.suppress(psutil.NoSuchProcess):
                    member.rlimit(resource.RLIMIT_FSIZE, (limit_bytes, resource.RLIM_INFINITY))

    def enable_fsync_delays(self) -> None:
        """Make `set_fsync_delay` apply to the replicas that start from now on."""
        for name in self.names:
            wrapper = (
                sys.executable,
                "-I",
                slow_disk.__file__,
                str(self.directory / f"{name}.delay"),
            )
            self.commands[name] = (*wrapper, sys.executable, "-m", "hearthline")

    def set_fsync_delay(self, delay_s: float, *names: str) -> None:
        for name in names:
            (self.directory / f"{name}.delay").write_text(str(delay_s))

    def back_up_disk(self, name: str) -> None:
        self.send_signal(name, signal.SIGSTOP)
        subprocess.run(["cp", "-a", self.directory / name, self.directory / "backup"], check=True)
        self.send_signal(name, signal.SIGCONT)

    def erase_disk(self, name: str) -> None:
        shutil.rmtree(self.directory / name)

    def restore_disk(self, name: str) -> None:
        self.erase_disk(name)
        (self.directory / "backup").rename(self.directory / name)

    def roll_back_etcd(self, name: str) -> None:
        """Restore only `etcd/` from the backup, so that the history does not show it."""
        shutil.rmtree(self.directory / name / "etcd")
        (self.directory / "backup/etcd").rename(self.directory / name / "etcd")

    def forget_durable_index(self, name: str) -> None:
        """As if all that the stopped replica's log has lost were from its last moments."""
        with contextlib.closing(ReplicaDisk(self.directory / name).state_file) as file:
            file.write_value(msgspec.structs.replace(file.read_value(), durable_index=0))

    def get_log_path(self, name: str) -> Path:
        return max((self.directory / name / "etcd/member/wal").glob("*.wal"))

    def get_log_size(self, name: str) -> int:
        """Return the used bytes of the latest segment, which etcd fills with zeros in advance."""
        return len(self.get_log_path(name).read_bytes().rstrip(b"\0"))

    def zero_log_block(self, name: str, block_index: int) -> None:
        with self.get_log_path(name).open("r+b") as file:
            file.seek(block_index * BLOCK_BYTES)
            file.write(bytes(BLOCK_BYTES))

    def wrap_etcd(self, name: str, shell_command: str) -> None:
        """Run `shell_command` before each etcd of a supervisor that starts from now on."""
        path = self.directory / f"{name}-etcd"
        etcd_path, new_path = find_etcd(self.config.etcd_command), path.with_suffix(".new")
        script = f'#!/bin/sh\n[ "$1" = --version ] || {shell_command}\nexec {etcd_path} "$@"\n'
        new_path.write_text(script)
        new_path.chmod(0o755)
        new_path.replace(path)
        self.update_config(name, etcd_command=str(path))

    def update_config(self, name: str, **settings: object) -> None:
        table = tomllib.loads(self.config_paths[name].read_text()) | settings
        self.config_paths[name] = self.directory / f"{name}.toml"
        self.config_paths[name].write_text(tomli_w.dumps(table))

    async def fetch_status(self, name: str) -> SupervisorStatus | None:
        async with Group(self.config) as group:
            return await group.fetch_supervisor_status(self.config.get_replica(name))

    async def wait_for_phase(self, name: str, phase: Phase, reason: str = "") -> SupervisorStatus:
        async def fetch_matching_status() -> SupervisorStatus | None:
            status = await group.fetch_supervisor_status(self.config.get_replica(name))
            return status if status and status.phase is phase and reason in status.reason else None

        async with Group(self.config) as group:
            return await wait_for_result(fetch_matching_status)

    async def wait_for_vote_or_reason(self, name: str, *reasons: str) -> Phase:
        """Return the replica's phase, once it votes or gives one of `reasons` for not voting."""

        async def fetch_decided_phase() -> Phase | None:
            if not (status := await self.fetch_status(name)):
                return None
            has_reason = any(reason in status.reason for reason in reasons)
            return status.phase if has_reason or status.phase is Phase.VOTER else None

        return await wait_for_result(fetch_decided_phase)

    async def wait_for_voters(self) -> None:
        """Wait until all vote at once. A replica's start can make another restart its etcd."""
        while True:
            for name in self.processes:
                await self.wait_for_phase(name, Phase.VOTER)
            statuses = await asyncio.gather(*map(self.fetch_status, self.processes))
            if all(status and status.phase is Phase.VOTER for status in statuses):
                return

    async def wait_for_leader(self) -> str:
        return await wait_for_result(lambda: operations.find_leader(self.config))

    async def list_voter_urls(self) -> list[str]:
        async with Group(self.config) as group:
            response = await call_method(group.get_endpoint("a"), Method.LIST_MEMBERS, {}, dict)
        return [item["peer_urls"][0] for item in response["members"] if not item.get("is_learner")]

    async def read_replica(self, name: str, prefix: bytes) -> dict[bytes, bytes | None]:
        """Read one replica's own data, once it has caught up with the leader."""
        selection = select_prefix(prefix, limit=0)
        parameters = {"key": selection.start, "end": selection.end}
        async with Group(self.config) as group:
            endpoint = group.get_endpoint(name)
            response = await wait_for_result(
                lambda: call_method(endpoint, Method.READ, parameters, _Range, timeout_s=10)
            )
        return {each.key: remove_checksum(each.key, each.value) for each in response.entries}

    def build_journal_config(self, quota_bytes: int, names: Sequence[str] = ()) -> JournalConfig:
        replicas = map(self.config.get_replica, names or self.names)
        urls = tuple(self.config.format_url(replica.client_address) for replica in replicas)
        credentials = self.directory / "router" if self.config.credentials_directory else None
        witness_directory = self.directory / "witnesses"
        return JournalConfig(None, urls, credentials, witness_directory, quota_bytes=quota_bytes)

    async def open_store(
        self, quota_bytes: int = 1 << 30, router_id: str = "", names: Sequence[str] = ()
    ) -> Store:
        """With `router_id`, the store keeps the replicas' histories on disk, as a router does."""
        return await open_store(self.build_journal_config(quota_bytes, names), router_id)

    def close(self) -> None:
        self.kill(*self.processes)
        self._ports.close()
        for name in self.names:  # etcd preallocates 128 MB for each replica.
            shutil.rmtree(self.directory / name, ignore_errors=True)


def corrupt_value(database_path: Path, value: bytes, replacement: bytes = b"") -> None:
    """Overwrite every copy of `value` in place, which a running etcd sees too."""
    with database_path.open("r+b") as file:
        for match in re.finditer(re.escape(value), file.read()):
            file.seek(match.start())
            file.write(replacement or bytes(len(value)))


@contextlib.contextmanager
def run_replica_group(
    directory: Path, replica_count: int, has_tls: bool = False, **settings: object
) -> Iterator[ReplicaGroup]:
    """Start and bootstrap a group. Call this outside an event loop."""
    with contextlib.closing(ReplicaGroup(directory, replica_count, has_tls, **settings)) as group:
        asyncio.run(group.bootstrap())
        yield group


class WriteLoad:
    """Concurrent writers of new keys, which record every acknowledgement."""

    def __init__(self, store: Store, writer_count: int = 4, max_delay_s: float = 0.0) -> None:
        self._max_delay_s = max_delay_s
        self.store = store
        self.acknowledged: dict[bytes, bytes] = {}
        self.acknowledged_at: list[float] = []
        self._key_numbers = itertools.count()
        self._tasks = [asyncio.create_task(self._write_keys()) for _ in range(writer_count)]

    async def _write_keys(self) -> None:
        while True:
            key, value = b"LOAD/%09d" % next(self._key_numbers), os.urandom(200)
            transaction = Transaction(
                [(key, ABSENT)], [(key, value)], conflict_reads=[key], max_delay_s=self._max_delay_s
            )
            with contextlib.suppress(StoreUnavailableError):
                result = await self.store.transact(transaction)
                assert result.is_applied or result.entries[0].value == value
                self.acknowledged[key] = value
                self.acknowledged_at.append(time.monotonic())
            await asyncio.sleep(0.005)

    async def wait_for_writes(self, write_count: int = 50) -> None:
        target_count = len(self.acknowledged) + write_count
        await wait_for_result(lambda: len(self.acknowledged) >= target_count)

    async def find_lost_keys(self) -> list[bytes]:
        """Wait until writes succeed, and return the acknowledged keys that are missing or wrong."""
        await self.wait_for_writes()
        expected = dict(self.acknowledged)
        scan = Transaction(reads=[select_prefix(b"LOAD/", limit=10**9)])
        result = await wait_for_result(lambda: self.store.transact(scan))
        stored = {entry.key: entry.value for entry in result.entries}
        return [key for key, value in expected.items() if stored.get(key) != value]

    async def count_lost_writes(self, group: ReplicaGroup) -> dict[str, int]:
        """Return how many acknowledged writes each running replica lacks, if it lacks any."""
        expected, counts = dict(self.acknowledged), {}
        for name in group.processes:
            stored = await group.read_replica(name, b"LOAD/")
            if lost_count := len(expected.items() - stored.items()):
                counts[name] = lost_count
        return counts

    def resume(self, store: Store) -> None:
        """After `close`, continue through `store`, like a router that has restarted."""
        self.store = store
        self._tasks = [asyncio.create_task(self._write_keys()) for _ in self._tasks]

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        for task in self._tasks:
            with contextlib.suppress(asyncio.CancelledError):
                await task
        await self.store.close()


async def start_router_load(group: ReplicaGroup, max_delay_s: float = BATCH_DELAY_S) -> WriteLoad:
    """Return a load whose store every supervisor has counted as a witness."""
    load = WriteLoad(await group.open_store(router_id="router"), max_delay_s=max_delay_s)
    await wait_for_result(lambda: len(load.store.witness.statuses) == len(group.names))
    await asyncio.sleep(TICK_INTERVAL_S)
    await load.wait_for_writes()
    return load


async def assert_recovered(group: ReplicaGroup, load: WriteLoad) -> None:
    """Wait until the running replicas vote and commit, and check the data of each."""
    await group.wait_for_voters()
    await load.wait_for_writes()
    assert await load.count_lost_writes(group) == {}
