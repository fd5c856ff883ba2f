"""Seeded random faults for a `ReplicaGroup`: kills, pauses, and empty, old or damaged disks."""

import asyncio
import contextlib
import itertools
import os
import random
import resource
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from datetime import UTC, datetime
from pathlib import Path

import psutil

from hearthline.replica.disk import ReplicaDisk
from tests.support.journal import BLOCK_BYTES, ReplicaGroup, corrupt_value

_MAX_BACKUP_COUNT = 6
"""For each replica, between rounds. Eviction is random, so copies of any age remain."""
_TRANSITION_TIMEOUT_S = 2.0


class ReplicaFaultInjector:
    """Appends every action to `faults.log`, beside the replicas' logs."""

    def __init__(
        self,
        group: ReplicaGroup,
        rng: random.Random,
        is_witnessed: Callable[[Path], bool],
        has_disk_faults: bool,
    ) -> None:
        """`is_witnessed` tells whether a witness could detect a rollback to a copy of a disk."""
        self._group = group
        self._has_disk_faults = has_disk_faults
        self._rng = rng
        self._paused_names: set[str] = set()
        self._backups: dict[str, list[Path]] = {name: [] for name in group.names}
        self._backup_numbers = itertools.count()
        self._is_witnessed = is_witnessed
        self.lost_disks: list[str] = []
        """The replica name of each disk that this round has replaced. They are a minority."""

    def list_running_names(self) -> list[str]:
        return sorted(self._group.processes.keys() - self._paused_names)

    def log_action(self, action: str, names: Sequence[str] = ()) -> None:
        with (self._group.directory / "faults.log").open("a") as log:
            print(datetime.now(UTC).isoformat(timespec="milliseconds"), action, *names, file=log)

    async def inject_round(self) -> None:
        """Run several steps without waiting for recovery, and leave some replicas down."""
        self._evict_backups()
        names, rng = self._group.names, self._rng
        for _ in range(rng.randint(1, 5)):
            self._back_up_disks(rng.sample(names, rng.randint(0, 2)))
            targets = rng.sample(names, rng.choice([1, rng.randint(1, len(names)), len(names) - 1]))
            action = rng.choices(["restart", "kill", "pause", "start"], [5, 2, 2, 2])[0]
            if action == "pause":
                self._pause(targets)
            if action in ("restart", "kill"):
                self._kill(targets)
                self._damage_disks(targets)
            if action in ("restart", "start"):
                self.start_or_resume(targets)
            await self._wait_for_next_step()
            if self._has_disk_faults and rng.random() < 0.3:
                await self._fail_temporarily(rng.sample(names, rng.randint(1, len(names))))
        self.start_or_resume([name for name in names if rng.random() < 0.6])

    def start_or_resume(self, names: Sequence[str]) -> None:
        self.log_action("start or resume", names)
        for name in names:
            if name in self._group.processes:
                self._group.send_signal(name, signal.SIGCONT)
            else:
                self._group.start(name)
        self._paused_names -= set(names)

    async def _fail_temporarily(self, names: Sequence[str]) -> None:
        """Fill the disks of `names`, or restart them with an etcd that exits, for some seconds."""
        group, is_disk_full = self._group, self._rng.random() < 0.5
        self.log_action("fill disk" if is_disk_full else "break etcd", names)
        names = [name for name in names if name in self.list_running_names()]
        if is_disk_full:
            group.set_file_size_limit(0, *names)
        else:
            self._kill(names)
            for name in names:
                group.wrap_etcd(name, "exit 1")
            group.start(*names)
        await asyncio.sleep(self._rng.uniform(1, 8))
        for name in names:
            group.wrap_etcd(name, "true")
        group.set_file_size_limit(resource.RLIM_INFINITY, *names)

    def _damage_block(self, name: str) -> bool:
        """Zero a block of the log, or a value in the database. Return False if there is none."""
        disk = ReplicaDisk(self._group.directory / name)
        with contextlib.closing(disk.state_file):
            state = disk.state_file.read_value() if disk.has_data() else None
        if not (
            state and state.durable_index and any(disk.etcd_directory.glob("member/wal/*.wal"))
        ):
            return False
        if self._rng.random() < 0.5:
            # Nothing shows the loss of the last moments, which are at the end of the log.
            block_index = self._rng.randint(0, self._group.get_log_size(name) // BLOCK_BYTES // 4)
            self.log_action(f"zero block {block_index} of the log:", [name])
            self._group.zero_log_block(name, block_index)
        else:
            key = b"LOAD/%09d" % self._rng.randrange(40)
            self.log_action(f"zero {key.decode()} in the database:", [name])
            corrupt_value(disk.etcd_directory / "member/snap/db", key)
        self.lost_disks.append(name)
        return True

    def _pause(self, names: Sequence[str]) -> None:
        for name in names:
            target = self._rng.choice(["both", "both", "supervisor", "etcd"])
            if name not in self._group.processes:
                continue
            self.log_action(f"pause {target}:", [name])
            self._paused_names.add(name)
            supervisor = psutil.Process(self._group.processes[name].pid)
            if target != "etcd":
                supervisor.suspend()
            for child in supervisor.children() if target != "supervisor" else ():
                with contextlib.suppress(psutil.NoSuchProcess):
                    child.suspend()

    def _kill(self, names: Sequence[str]) -> None:
        self.log_action("kill", names)
        self._group.kill(*(name for name in names if name in self._group.processes))
        self._paused_names -= set(names)

    def _damage_disks(self, names: Sequence[str]) -> None:
        probability = self._rng.choice([0, 0.5, 1])
        for name in names:
            is_minority = 2 * len({*self.lost_disks, name}) < len(self._group.names)
            if self._rng.random() < probability and is_minority:
                if self._has_disk_faults and self._rng.random() < 0.6 and self._damage_block(name):
                    continue
                backups = list(filter(self._is_witnessed, self._backups[name]))
                backup = (
                    self._rng.choice(backups) if backups and self._rng.random() < 0.65 else None
                )
                self._replace_disk(name, backup)

    def _replace_disk(self, name: str, backup: Path | None) -> None:
        directory, destination = self._group.directory / name, self._add_backup_path(name)
        self.log_action(f"move to {destination.name}, restore {backup and backup.name}:", [name])
        directory.rename(destination)
        self.lost_disks.append(name)
        if backup:
            _copy_directory(backup, directory)
        else:
            directory.mkdir()

    def _back_up_disks(self, names: Sequence[str]) -> None:
        for name in names:
            destination = self._add_backup_path(name)
            self.log_action(f"back up to {destination.name}:", [name])
            if name in self._group.processes:
                self._group.send_signal(name, signal.SIGSTOP)
            _copy_directory(self._group.directory / name, destination)
            if name in self.list_running_names():
                self._group.send_signal(name, signal.SIGCONT)

    def _add_backup_path(self, name: str) -> Path:
        path = self._group.directory / "backups" / f"{name}{next(self._backup_numbers)}"
        path.parent.mkdir(exist_ok=True)
        self._backups[name].append(path)
        return path

    def _evict_backups(self) -> None:
        self.lost_disks.clear()
        for backups in self._backups.values():
            while len(backups) > _MAX_BACKUP_COUNT:
                shutil.rmtree(backups.pop(self._rng.randrange(len(backups))))

    async def _wait_for_next_step(self) -> None:
        """Wait for some of the supervisors' steps, which change their directories, and a delay."""
        deadline = time.monotonic() + _TRANSITION_TIMEOUT_S
        for _ in range(self._rng.choice([0, 0, 1, 2, 3, 4, 6])):
            entries = self._list_directories()
            while self._list_directories() == entries and time.monotonic() < deadline:
                await asyncio.sleep(0.002)
        await asyncio.sleep(self._rng.choice([0, 0, 0.1, 0.5, 2]) * self._rng.random())

    def _list_directories(self) -> set[str]:
        paths: set[str] = set()
        for name in self._group.names:
            with contextlib.suppress(FileNotFoundError):
                paths.update(entry.path for entry in os.scandir(self._group.directory / name))
        return paths


def _copy_directory(source: Path, destination: Path) -> None:
    """A system call that began before SIGSTOP can still remove a file, so `cp` gets a retry."""
    command = ["cp", "-aT", "--sparse=always", str(source), str(destination)]
    if subprocess.run(command, capture_output=True).returncode:
        shutil.rmtree(destination)
        subprocess.run(command, check=True)
