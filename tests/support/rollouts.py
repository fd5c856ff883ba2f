"""Builds of the agent, good and faulty, and a cluster whose homes can switch to them."""

import asyncio
import contextlib
import functools
import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

from click.testing import CliRunner

from hearthline.cli import main
from hearthline.node.config import EngineConfig, load_node_config
from hearthline.node.state_files import find_process
from hearthline.node.updates.launch import get_pid_path
from hearthline.node.updates.state import load_state
from hearthline.node.updates.switch import try_read_status
from hearthline.objects.config import DEFAULT_SQLITE_NAME
from hearthline.objects.sqlite import SqliteObjectStore
from hearthline.release.artifacts import CHUNK_BYTES
from hearthline.testbed.cluster.managed_engines import substitute_engine
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.cluster import start_cluster
from tests.support.operations import administer_cluster
from tests.support.waiting import wait_until

REPOSITORY = Path(__file__).parents[2]
FAULTS = {
    "crashing": ("node/agent.py", "Agent.start = None"),
    "crashing-watchdog": ("node/watchdog/enforcer.py", "Enforcer.run = None"),
    "crashing-updater": ("node/updates/updater.py", "Updater.run = None"),
    "unable-to-dial": ("node/links.py", "LinkManager._run_link = lambda *_: asyncio.sleep(1, 1)"),
    "slow": (
        "node/attempt.py",
        "_start_call = Attempt.start_call\n"
        "Attempt.start_call = lambda *a: __import__('time').sleep(0.3) or _start_call(*a)",
    ),
}
"""By name: a module, and the code that is appended to it."""


def build_agent_wheel(directory: Path, version: str, fault: str | None = None) -> Path:
    """Build this checkout as release `version`, and return the directory of its wheel."""
    source = directory / f"source-{version}"
    shutil.copytree(REPOSITORY / "src", source / "src", ignore=shutil.ignore_patterns("*.pyc"))
    shutil.copy(REPOSITORY / "README.md", source)
    project = (REPOSITORY / "pyproject.toml").read_text()
    project = re.sub(r'(?m)^version = ".*"', f'version = "{version}"', project)
    (source / "pyproject.toml").write_text(project)
    if fault:
        name, code = FAULTS[fault]
        path = source / "src/hearthline" / name
        path.write_text(f"{path.read_text()}\n{code}\n")
    command = [sys.executable, "-m", "hatchling", "build", "--target", "wheel"]
    subprocess.run(command, cwd=source, check=True, capture_output=True)
    return source / "dist"


def corrupt_chunks(state_directory: Path) -> None:
    """Change one bit of each chunk of files in the cluster's object store."""

    async def change_objects():
        objects = SqliteObjectStore(state_directory / DEFAULT_SQLITE_NAME)
        for info in await objects.list_objects("releases/chunks"):
            if info.size_bytes == CHUNK_BYTES:
                data, version = await objects.get_object(info.path)
                await objects.replace_object(info.path, bytes([data[0] ^ 1]) + data[1:], version)
        await objects.close()

    asyncio.run(change_objects())


class UpdatedFleet:
    """The operator's and the homeowners' view of a cluster."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.node_ids = [node.id for node in cluster.description.nodes]
        self.configs = {
            node_id: load_node_config(cluster.state_directory / node_id / "node.toml")
            for node_id in self.node_ids
        }

    def run_command(self, *arguments, exit_code=0):
        return administer_cluster(self.cluster, *arguments, exit_code=exit_code).output

    def start_rollout(self, *publish_flags, trial_s=1000):
        profile = self.run_command("release", "publish", *publish_flags).strip()
        flags = "--phases", "1%,100%", "--soak-s", 0, "--trial-s", trial_s, "--max-slowdown", 2
        self.run_command("rollout", "start", profile, *flags)
        return profile

    def fetch_status(self):
        arguments = ["rollout", "status", "--json", f"--state-dir={self.cluster.state_directory}"]
        return json.loads(CliRunner().invoke(main, arguments, catch_exceptions=False).stdout)

    def wait_for_end(self):
        def get_final_status():
            status = self.fetch_status()
            return status["state"] not in ("running", "reverting") and status

        return wait_until(get_final_status, timeout_s=120, interval_s=0.2)

    def read_state(self, node_id):
        return load_state(self.configs[node_id].releases_directory)

    def find_process(self, node_id, role):
        return find_process(get_pid_path(self.configs[node_id], role))

    def wait_until_serving(self, node_id, profile):
        def is_serving():
            status = try_read_status(self.configs[node_id])
            is_current = status and status.profile == profile and status.linked_routers
            return is_current and status.gpus[0].allowed_slots

        wait_until(is_serving)


@contextlib.contextmanager
def start_updated_fleet(directory: Path, node_count: int, *, is_managed: bool):
    options = {}
    if is_managed:
        (model_path := directory / "first.gguf").write_bytes(b"first")
        engine = EngineConfig(
            kind="fake", model=MODEL, model_path=model_path, idle_watts=0, active_watts=1
        )
        options["adjust_config"] = functools.partial(substitute_engine, engine)
    with start_cluster(directory / "state", node_count=node_count, **options) as cluster:
        yield UpdatedFleet(cluster)


def check_stop(fleet, agents, expected_cause, expected_restart_count):
    status = fleet.wait_for_end()
    assert status["state"] == "stopped", status
    assert expected_cause in status["stop_reason"]
    assert status["metros"]["local"]["phase"] == 1
    assert sum(not agent.is_running() for agent in agents) == expected_restart_count
    for node_id in fleet.node_ids:
        fleet.wait_until_serving(node_id, "")
    assert expected_cause in fleet.run_command("rollout", "status", exit_code=1)
