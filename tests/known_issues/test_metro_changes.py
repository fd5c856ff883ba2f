"""Changes to a running fleet's metros and replicas."""

import asyncio
import shutil
from types import SimpleNamespace
from unittest.mock import AsyncMock

import click
import pytest
from cryptography import x509

from hearthline.cli import forwarding
from hearthline.config import ConfigError, load_config
from hearthline.journal.requests import RequestJournal
from hearthline.journal.supervisor.config import SupervisorConfig
from tests.operations.test_fleet_file import EXAMPLE_PATH, regenerate_files
from tests.operations.test_installer import MachineModel
from tests.simulator.test_forwarding import (
    ENTRY_ROUTER,
    create_fleet,
    create_requests,
    set_weights,
    submit_keyed,
)
from tests.support.generated_fleet import write_api_certificate
from tests.support.operations import invoke_command


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K302: every new key gets 503")
def test_new_entry_does_not_block_keys_before_its_bootstrap():
    cluster = create_fleet()
    metros = [SimpleNamespace(name=name) for name in (*cluster.journals, "north")]

    async def run_script():
        await cluster.wait_until_ready()
        await asyncio.sleep(10)
        replica = cluster.routers[ENTRY_ROUTER].router.forwarding
        states = dict.fromkeys(cluster.journals, replica)
        with click.Context(forwarding.command) as context:
            context.params["names"] = ()
            replica.merge_table(forwarding._build_table(metros, {"north": "0"}, {}, (), states))
        await asyncio.sleep(10)
        return await submit_keyed(cluster, create_requests(4, output_tokens=2))

    assert {record.calls[0].http_status for record in cluster.scheduler.run(run_script())} == {200}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K316: claims are checked only once")
def test_metro_settles_once_its_journal_has_no_claim(monkeypatch):
    cluster, has_claims = create_fleet(), AsyncMock(return_value=True)

    async def run_script():
        await cluster.wait_until_ready()
        monkeypatch.setattr(RequestJournal, "has_claims", has_claims)
        set_weights(cluster, ENTRY_ROUTER, 2, east=1.0, west=0.0)
        await asyncio.sleep(10)
        has_claims.return_value = False
        await asyncio.sleep(120)
        return cluster.routers["west-router-0"].router.forwarding.is_unused("west")

    assert cluster.scheduler.run(run_script())


class TlsMachineModel(MachineModel):
    """The running replica serves the installed certificate, which must name its host."""

    def _has_succeeded(self, *command):
        has_succeeded = super()._has_succeeded(*command)
        if not has_succeeded or command[1] == "is-active":
            return has_succeeded
        config = load_config(self._installer.config_directory / "journal.toml", SupervisorConfig)
        content = (config.credentials_directory / "credential.pem").read_bytes()
        extensions = x509.load_pem_x509_certificate(content).extensions
        names = extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        host = self.replica_addresses[config.name].rpartition(":")[0]
        return host in names.get_values_for_type(x509.DNSName)


@pytest.mark.xfail(strict=True, raises=ConfigError, reason="K303: `journal status` never passes")
def test_replica_restarts_when_it_gets_a_new_host(tmp_path, monkeypatch):
    write_api_certificate(tmp_path)
    invoke_command("deploy", "generate", shutil.copy(EXAMPLE_PATH, tmp_path))
    machine = TlsMachineModel(tmp_path, "denver/j1", monkeypatch)
    regenerate_files(tmp_path, '"j1",', '"j1", private_host = "new.denver.internal",')
    machine.install_bundle(should_restart=True)
    assert "new.denver.internal" in machine.replica_addresses["j1"]
