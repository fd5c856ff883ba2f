"""Faults. Each method applies one, undoes it after `duration_s`, and records its interval."""

import asyncio
import contextlib
import itertools
import shutil
import signal
import subprocess
import time

from .deployment import FULL_WATTS
from .record import Fault


async def run_program(*command, input_text=""):
    await asyncio.to_thread(subprocess.run, command, input=input_text, text=True, check=True)


class Injector:
    def __init__(self, deployment, session):
        self.deployment, self.session = deployment, session
        self._table_numbers = itertools.count()

    @contextlib.contextmanager
    def record_fault(self, kind, targets, label=""):
        fault = Fault(kind, list(targets), time.time(), label=label)
        self.deployment.record.faults.append(fault)
        yield fault
        fault.end = time.time()

    async def kill_services(self, names, duration_s, label=""):
        with self.record_fault("kill", names, label):
            await self.deployment.stop_services(names)
            await asyncio.sleep(duration_s)
            self.deployment.start_services(names)

    async def drain_services(self, names, duration_s):
        with self.record_fault("drain", names):
            await self.deployment.stop_services(names, signal.SIGTERM)
            await asyncio.sleep(duration_s)
            self.deployment.start_services(names)

    async def pause_services(self, names, duration_s, label=""):
        with self.record_fault("pause", names, label):
            self.deployment.signal_services(names, signal.SIGSTOP)
            await asyncio.sleep(duration_s)
            self.deployment.signal_services(names, signal.SIGCONT)

    async def partition_services(
        self, names, duration_s, peers=None, is_one_way=False, label="", loss_percent=100
    ):
        """Drop packets between `names` and `peers`, by default all routers, replicas and agents.

        With `is_one_way`, only what `names` send is dropped. Clients still reach every router.
        """
        deployment = self.deployment
        replicas = [name for metro in deployment.metros for name in metro.replicas]
        peers = set(peers or deployment.routers + replicas + deployment.homes) - set(names)
        rules = self._build_drop_rules(names, peers)
        if not is_one_way:
            rules += self._build_drop_rules(peers, names)
        if loss_percent < 100:
            rules = rules.replace("drop;", f"numgen random mod 100 < {loss_percent} drop;")
        table = f"partition{next(self._table_numbers)}"
        script = f"""table ip {table} {{
            chain input {{ type filter hook input priority 0; {rules} }}
        }}\n"""
        with self.record_fault("partition", names, label):
            await run_program("nft", "-f", "-", input_text=script)
            await asyncio.sleep(duration_s)
            await run_program("nft", f"delete table ip {table}")

    def _build_drop_rules(self, senders, receivers):
        services, rules = self.deployment.services, ""
        sides = {"original": (senders, receivers), "reply": (receivers, senders)}
        for direction, (dialers, listeners) in sides.items():
            group_ids = {services[name].group_id for name in dialers}
            if ports := {port for name in listeners for port in services[name].ports.values()}:
                field = "dport" if direction == "original" else "sport"
                rules += f"ct direction {direction} ct mark {group_ids} tcp {field} {ports} drop; "
        return rules

    async def update_panel(self, home, **change):
        url = f"{self.deployment.get_url('panel')}/homes/{home}"
        async with self.session.put(url, json=change, raise_for_status=True):
            pass

    async def reclaim_power(self, home, duration_s, budget_watts=0):
        """With `budget_watts` None, the panel falls silent instead."""
        change = {"silent": True} if budget_watts is None else {"budget_watts": budget_watts}
        undo = {"silent": False} if budget_watts is None else {"budget_watts": FULL_WATTS}
        with self.record_fault("reclaim", [f"{home}-panel"]):
            await self.update_panel(home, **change)
            await asyncio.sleep(duration_s)
            await self.update_panel(home, **undo)

    async def replace_disk(self, replica, age_s=None, others=()):
        """Restart `replica` with a disk that is `age_s` old, or empty. `others` restart with it."""
        deployment = self.deployment
        disk, copy = (deployment.directory / f"{replica}-{name}" for name in ("data", "copy"))
        if age_s:
            with self.record_fault("pause", [replica]):
                deployment.signal_services([replica], signal.SIGSTOP)
                await run_program("cp", "-a", "--sparse=always", disk, copy)
                deployment.signal_services([replica], signal.SIGCONT)
            await asyncio.sleep(age_s)
        with self.record_fault("old_disk" if age_s else "empty_disk", [replica, *others]):
            await deployment.stop_services([replica, *others])
            await asyncio.sleep(0.5)
            await asyncio.to_thread(shutil.rmtree, disk)
            if age_s:
                copy.rename(disk)
            deployment.start_services([replica, *others])
            await self.wait_for_voters(replica)

    async def recover_journal(self, names, command):
        """Kill the replicas of the metro of `names`, delete those disks, and run `command`."""
        deployment = self.deployment
        replicas = next(each.replicas for each in deployment.metros if names[0] in each.replicas)
        await deployment.stop_services(replicas)
        await asyncio.sleep(0.5)
        for name in names:
            await asyncio.to_thread(shutil.rmtree, deployment.directory / f"{name}-data")
        deployment.start_services(replicas)
        await deployment.run_command(f"journal --config {replicas[0]}.toml {command}")

    async def wait_for_voters(self, replica):
        """Wait until all replicas of the metro of `replica` vote and have equal data."""
        try:
            await self.deployment.run_command(f"journal --config {replica}.toml status")
        except TimeoutError as error:
            self.deployment.record.failures.append(str(error))
