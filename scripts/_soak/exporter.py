"""Exports usage as an operator's timer would, and reads the exported records."""

import asyncio
import functools
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import msgspec
import tomli_w

from hearthline.billing.usage import UsageRecord
from hearthline.testbed.cluster.entry_points import HEARTHLINE_COMMAND

EXPORT_INTERVAL_S = 60


class UsageExporter:
    """Runs the command of deploy/hearthline-usage.service."""

    def __init__(self, cluster, metro):
        self._executor = ThreadPoolExecutor(1)  # Exports to one file must not overlap.
        self._directory = directory = cluster.state.path
        (directory / "admin-token").write_text(cluster.state.saved.admin_token)
        addresses = {"name": metro.plan.name, "admin_urls": [r.admin_url for r in metro.routers]}
        config = {"token_path": "admin-token", "metros": [addresses]}
        if metro.routers[0].has_admin_tls:
            config["trust_directory"] = f"{metro.routers[0].router_id}/credentials"
        (directory / "admin.toml").write_text(tomli_w.dumps(config))

    async def export_usage(self):
        command = [*HEARTHLINE_COMMAND, "usage", "export", "usage.jsonl"]
        command += ["--admin-config", "admin.toml"]
        await asyncio.get_running_loop().run_in_executor(
            self._executor,
            functools.partial(subprocess.run, command, cwd=self._directory, stdout=sys.stderr),
        )

    async def run(self):
        while True:
            await asyncio.gather(self.export_usage(), asyncio.sleep(EXPORT_INTERVAL_S))

    def read_records(self):
        """Return the exported records, without adjustments."""
        decode = msgspec.json.Decoder(UsageRecord).decode
        with (self._directory / "usage.jsonl").open("rb") as file:
            return [record for record in map(decode, file) if not record.is_adjustment]
