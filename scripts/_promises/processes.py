"""A minimal service manager: it runs processes, restarts them, and samples their CPU starvation."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import time
from dataclasses import dataclass, field
from pathlib import Path

import psutil

HEARTHLINE = str(Path(sys.executable).with_name("hearthline"))
SAMPLE_INTERVAL_S = 0.25
MARK_RULES = """\
add table ip groups
add chain ip groups output {{ type filter hook output priority 0; }}
add rule ip groups output ct state new meta skgid {group_id} ct mark set {group_id}
"""


@dataclass
class Service:
    group_id: int
    """A Unix group of its own, by which nftables recognises its connections."""
    command: list[str] = field(default_factory=list)
    environment: dict[str, str] = field(default_factory=dict)
    ports: dict[str, int] = field(default_factory=dict)
    process: subprocess.Popen | None = None


class ServiceManager:
    def __init__(self, directory, record):
        self.directory, self.record = directory, record
        self.services = {}

    def get_service(self, name):
        if name not in self.services:
            group_id = 2000 + len(self.services)
            self.services[name] = Service(group_id)
            subprocess.run(["nft", MARK_RULES.format(group_id=group_id)], check=True)
        return self.services[name]

    def get_address(self, name, listener):
        service = self.get_service(name)
        port = service.ports.setdefault(listener, service.group_id * 10 + len(service.ports))
        return f"127.0.0.1:{port}"

    def start_services(self, names):
        for name in names:
            service = self.services[name]
            if service.process:
                continue
            with (self.directory / f"{name}.log").open("a") as log:
                service.process = subprocess.Popen(
                    ["setpriv", f"--regid={service.group_id}", "--clear-groups", *service.command],
                    cwd=self.directory,
                    env=os.environ | service.environment,
                    stdout=log,
                    stderr=log,
                )

    def signal_services(self, names, signal_number):
        """Signal each of `names`, and for a replica its etcd too."""
        for name in names:
            service = self.services[name]
            if not service.process:
                continue
            parent = psutil.Process(service.process.pid)
            children = parent.children(recursive=True) if "journal" in service.command else []
            for process in (parent, *children):
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.send_signal(signal_number)

    async def stop_services(self, names, signal_number=signal.SIGKILL):
        self.signal_services(names, signal_number)
        processes = [self.services[name].process for name in names]
        for name in names:
            self.services[name].process = None
        while any(process and process.poll() is None for process in processes):
            await asyncio.sleep(0.02)

    async def supervise_services(self):
        delay_totals = {}
        while True:
            process_ids = {"recorder": os.getpid()}
            for name, service in self.services.items():
                if service.process and (exit_code := service.process.poll()) is not None:
                    if "fake-engine" not in service.command:  # Watchdogs may kill engines.
                        self.record.failures.append(f"{name} exited with {exit_code}")
                    service.process = None
                    self.start_services([name])
                if service.process:
                    process_ids[name] = service.process.pid
            for name, process_id in process_ids.items():
                total_s = int(Path(f"/proc/{process_id}/schedstat").read_text().split()[1]) / 1e9
                if (delay_s := total_s - delay_totals.get(process_id, total_s)) > 0.002:
                    self.record.run_queue_delays.append((time.time(), name, delay_s))
                delay_totals[process_id] = total_s
            await asyncio.sleep(SAMPLE_INTERVAL_S)

    async def start_command(self, arguments):
        return await asyncio.create_subprocess_exec(
            HEARTHLINE,
            *arguments.split(),
            cwd=self.directory,
            env=os.environ | {"HEARTHLINE_ADMIN_CONFIG": "admin.toml"},
            **dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE),
        )

    async def run_command(self, arguments, input_text="", timeout_s=90):
        """Repeat `hearthline ARGUMENTS` until it exits with 0, and return its output."""
        deadline = time.monotonic() + timeout_s
        while True:
            process = await self.start_command(arguments)
            stdout, stderr = await process.communicate(input_text.encode())
            if process.returncode == 0:
                return stdout.decode().strip()
            if time.monotonic() > deadline:
                raise TimeoutError(f"`{arguments}` failed for {timeout_s=}: {stdout + stderr}")
            await asyncio.sleep(1)
