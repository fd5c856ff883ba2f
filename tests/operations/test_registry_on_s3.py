"""A generated fleet of two metros, whose registry is on a real S3 server behind a faulty proxy."""

import asyncio
import contextlib
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import msgspec
import openai
import pytest

from hearthline.objects.policy import format_policy
from hearthline.objects.s3 import S3ObjectStore
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.segments import get_entry_path
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.commands import HEARTHLINE
from tests.support.generated_fleet import HOST, GeneratedFleet
from tests.support.operations import call_url
from tests.support.registry import read_log
from tests.support.s3 import BUCKET, run_s3_proxy, run_s3_server
from tests.support.sdk import assert_single_run, build_chat_request, join_text
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not all(map(shutil.which, ("/usr/sbin/haproxy", "systemd-sysusers"))),
    reason="needs root, HAProxy and systemd's tools",
)
MACHINE_IDS = ("denver/d1", "east/e1")


def run_process(*arguments):
    return subprocess.run([*HEARTHLINE, *map(str, arguments)], capture_output=True, text=True)


def list_statuses(fleet, api_key):
    ports = (machine["ports"]["router_api"] for machine in fleet.machines)
    return [call_url(f"http://{HOST}:{port}/v1/models", api_key)[0] for port in ports]


def try_streams(fleet, api_key):
    with contextlib.suppress(openai.APIError):
        for machine in fleet.machines:
            chunks = fleet.create_client(machine, api_key).chat.completions.create(
                **build_chat_request(10), stream=True
            )
            assert_single_run(join_text(chunks), 10)
        return True


async def is_link_recorded(store_config):
    """A router appends that entry up to 2 s after the link, and a test counts the entries."""
    return (await read_log(S3ObjectStore(store_config))).current.homes["garage"].expires_at > 0


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    s3_directory = tmp_path_factory.mktemp("s3")
    policies = {metro: format_policy(BUCKET, "", [metro]) for metro in ("denver", "east")}
    with (
        run_s3_server(s3_directory, policies) as config,
        run_s3_proxy(config) as proxy,
        GeneratedFleet(tmp_path_factory.mktemp("fleet")) as fleet,
    ):
        fleet.proxy, fleet.store_config = proxy, config
        denver, east = fleet.machines = [
            fleet.build_machine("d1", router_count=1, is_replica=True, enrols_homes=True),
            fleet.build_machine("e1", router_count=1, is_replica=True),
        ]
        fleet.table |= {
            "metros": [{"name": "denver", "weight": 1, "machines": [denver]}],
            "entries": [{"name": "east", "machines": [east]}],
            "object_store": msgspec.to_builtins(proxy.config, enc_hook=str)
            | {"credentials_path": f"{s3_directory}/s3-credentials-{{metro}}"},
            "router": {
                "models": {MODEL: {"allowed_fields": ["fake_*"]}},
                "tenants": [{"name": "acme", "key_hashes": [hash_secret("from the file")]}],
            },
        }
        fleet.add_hardware("garage")
        fleet.generate_files()
        for machine_id in MACHINE_IDS:
            fleet.start_units(machine_id, "")
        for machine_id in MACHINE_IDS:
            options = "--config", fleet.get_bundle_directory(machine_id) / "journal.toml"
            wait_until(lambda o=options: run_process("journal", *o, "bootstrap").returncode == 0)
        wait_until(lambda: list_statuses(fleet, "from the file") == [200, 200])
        options = "--config", fleet.install_home("garage", "denver")
        fleet.start_process("watchdog", *HEARTHLINE, "node", "watchdog", *options)
        fleet.start_process("garage", *HEARTHLINE, "node", *options)
        wait_until(lambda: try_streams(fleet, "from the file"))
        wait_until(lambda: asyncio.run(is_link_recorded(config)))
        yield fleet


def test_concurrent_signed_commands_apply_although_replies_are_lost(fleet):
    def create_key(index):
        """Repeat a command that is not confirmed, as its message advises."""
        arguments = "key", "create", "acme", "--key-hash", hash_secret(str(index))
        wait_until(lambda: run_process(*arguments, *fleet.get_admin_options()).returncode == 0)
        return list_statuses(fleet, str(index))

    fleet.proxy.error_probability = fleet.proxy.loss_probability = 0.1
    with ThreadPoolExecutor(3) as executor:
        assert list(executor.map(create_key, range(3))) == [[200, 200]] * 3
    fleet.proxy.error_probability = fleet.proxy.loss_probability = 0


def test_command_restores_the_entries_that_the_store_has_lost(fleet):
    async def delete_entries():
        store = S3ObjectStore(fleet.store_config)
        infos = await store.list_objects(get_entry_path(0).rpartition("/")[0])
        for info in infos:
            await store.delete_object(info.path)
        return len(infos)

    api_key = fleet.run_admin_command("key", "create", "acme").stdout.strip()
    assert "Restored 0 of" in fleet.run_admin_command("registry", "restore").stdout
    count = asyncio.run(delete_entries())
    fleet.processes["east/e1/router@0"].kill()
    fleet.processes["east/e1/router@0"].wait()
    fleet.start_units("east/e1", "router@0")
    wait_until(lambda: try_streams(fleet, api_key))
    output = fleet.run_admin_command("registry", "restore", "--metro", "east").stdout
    assert f"Restored {count} of {count} entries" in output
    fleet.run_admin_command("key", "revoke", hash_secret(api_key))
    assert list_statuses(fleet, api_key) == [401, 401]


def test_routers_that_restart_during_an_outage_serve_and_refuse_as_before(fleet):
    api_key = fleet.run_admin_command("key", "rotate", "acme").stdout.strip()
    fleet.proxy.error_probability = 1
    for machine_id in MACHINE_IDS:
        fleet.processes[f"{machine_id}/router@0"].kill()
        fleet.processes[f"{machine_id}/router@0"].wait()
        fleet.start_units(machine_id, "router@0")
    wait_until(lambda: try_streams(fleet, api_key))
    assert list_statuses(fleet, "from the file") == [401, 401]
    assert list_statuses(fleet, "unknown") == [503, 503]
    assert hash_secret(api_key)[:12] in fleet.run_admin_command("tenant", "list").stdout
    assert "object store" in fleet.run_admin_command("tenant", "create", "b", exit_code=1).stderr
    revocation = "key", "revoke", hash_secret(api_key)
    assert "east: applied" in fleet.run_admin_command(*revocation).stderr  # K1601.
    assert list_statuses(fleet, api_key) == [401, 401]

    fleet.proxy.error_probability = 0
    wait_until(lambda: list_statuses(fleet, "unknown") == [401, 401])
    report = fleet.run_admin_command(*revocation).stderr
    assert report.splitlines() == ["denver: applied", "east: applied"]
    assert list_statuses(fleet, api_key) == [401, 401]
