"""The generated files of a metro and an entry, on real routers, replicas, HAProxy and homes.

The authority is of release 0.6.0, and one home of 0.8.0. The tests share the fleet, in order.
"""

import asyncio
import contextlib
import dataclasses
import json
import os
import re
import shutil
import ssl
import threading
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException, HTTPSConnection

import openai
import pytest
import uvloop
from click.testing import CliRunner
from cryptography import x509

from hearthline.cli import main
from hearthline.cli._admin import AdminError, load_deployment
from hearthline.config import load_config
from hearthline.deployment.published_lists import record_copy_location
from hearthline.node.config import NodeConfig
from hearthline.node.enrolment import EnrolmentError, Renewal
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import (
    Authority,
    generate_key,
    read_certificate,
    write_credentials,
)
from hearthline.protocol.pki.credentials import create_client_context
from hearthline.protocol.tls_network import TlsNetwork
from hearthline.registry.changes import CreateTenant
from hearthline.runtime import Runtime
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.commands import HEARTHLINE
from tests.support.generated_fleet import HOST, GeneratedFleet
from tests.support.operations import call_url, invoke_command
from tests.support.operator_commands import revoke_router
from tests.support.releases import extract_release
from tests.support.sdk import assert_single_run, build_chat_request, join_text
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not all(map(shutil.which, ("/usr/sbin/haproxy", "systemd-sysusers"))),
    reason="needs root, HAProxy and systemd's tools",
)
REPLICAS = ("j1", "j2", "j3")
RENEW_AS_PREVIOUS_RELEASE = """
import asyncio, pathlib, sys, time
from hearthline.config import load_config
from hearthline.node.config import NodeConfig
from hearthline.node.enrolment import Renewal
from hearthline.runtime import Runtime
config = load_config(pathlib.Path(sys.argv[1]), NodeConfig)
assert asyncio.run(Renewal(config, Runtime(get_wall_time=lambda: time.time() + 4e6)).renew_if_due())
"""


def has_succeeded(*arguments):
    time.sleep(0.3)  # A command costs too much CPU to repeat it at `wait_until`'s rate.
    return CliRunner().invoke(main, list(map(str, arguments))).exit_code == 0


def stream_chat(client, token_count=20):
    chunks = client.chat.completions.create(**build_chat_request(token_count), stream=True)
    assert_single_run(join_text(chunks), token_count)


def is_serving(client):
    with contextlib.suppress(openai.APIError):
        stream_chat(client)
        return True


def count_serving_homes(fleet):
    return len(re.findall(" idle | busy ", fleet.run_admin_command("home", "list").stdout))


def are_routers_ready(fleet):
    return all(
        call_url(f"http://{HOST}:{machine['ports']['router_api'] + index}/readyz")[0] == 200
        for machine in fleet.machines.values()
        for index in range(machine.get("router_count", 0))
    )


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with GeneratedFleet(tmp_path_factory.mktemp("fleet")) as fleet:
        fleet.previous_release = extract_release("0.8.0")
        arguments = "credentials", "create-authority", fleet.directory / "authority"
        fleet.start_process("authority", *extract_release("0.6.0"), *arguments)
        machines = fleet.machines = {
            "r1": fleet.build_machine("r1", router_count=1, enrols_homes=True),
            "r2": fleet.build_machine("r2", router_count=2, enrols_homes=True, exports_usage=True),
            **{name: fleet.build_machine(name, is_replica=True) for name in REPLICAS},
        }
        fleet.table["metros"] = [{"name": "denver", "weight": 2, "machines": [*machines.values()]}]
        machines["e1"] = fleet.build_machine("e1", router_count=1, is_replica=True)
        fleet.table["entries"] = [{"name": "east", "machines": [machines["e1"]]}]
        fleet.table["admin_tokens"] = {"admin": "all", "support": "read", "installers": "homes"}
        fleet.add_hardware("garage")
        fleet.add_hardware("attic")
        assert fleet.processes["authority"].wait() == 0
        fleet.generate_files()
        start_servers(fleet)
        start_homes(fleet)
        fleet.run_admin_command("tenant", "create", "acme")
        fleet.run_admin_command("model", "add", MODEL, "--allow-field", "fake_*")
        api_key = fleet.run_admin_command("key", "create", "acme").stdout.strip()
        fleet.client, fleet.entry_client = (
            fleet.create_client(machines[n], api_key) for n in ("r2", "e1")
        )
        wait_until(lambda: is_serving(fleet.client) and is_serving(fleet.entry_client))
        wait_until(lambda: count_serving_homes(fleet) == 2)
        wait_until(lambda: are_routers_ready(fleet))
        yield fleet


def start_servers(fleet):
    """Most machines get no later files, so they must learn of a revocation from the others."""
    for machine_id in (*(f"denver/{name}" for name in ("r1", "r2", *REPLICAS)), "east/e1"):
        fleet.start_units(machine_id, "", gets_updates=machine_id in ("denver/r2", "denver/j1"))
    for machine_id in ("denver/j1", "east/e1"):
        path = fleet.get_bundle_directory(machine_id) / "journal.toml"
        wait_until(lambda path=path: has_succeeded("journal", "--config", path, "bootstrap"))
    wait_until(lambda: has_succeeded("model", "list", *fleet.get_admin_options()))


def start_homes(fleet):
    fleet.home_paths = {name: fleet.install_home(name, "denver") for name in ("garage", "attic")}
    for name, program in (("garage", HEARTHLINE), ("attic", fleet.previous_release)):
        options = "--config", fleet.home_paths[name]
        fleet.start_process(f"{name}-watchdog", *program, "node", "watchdog", *options)
        fleet.start_process(name, *program, "node", *options)


@contextlib.contextmanager
def stream_continuously(*clients):
    """Fail if any stream fails. The clients do not retry."""
    is_done = threading.Event()

    def send_streams(client):
        while not is_done.is_set():
            stream_chat(client, 50)

    with ThreadPoolExecutor(len(clients)) as executor:
        futures = [executor.submit(send_streams, client) for client in clients]
        try:
            yield
        finally:
            is_done.set()
        for future in futures:
            future.result()


async def read_close_reason(credentials_directory, machine):
    """Needs uvloop, like a router: asyncio 3.11.2 cannot abort a closed TLS transport."""
    reason = asyncio.get_running_loop().create_future()

    class Handler:
        handle_message = staticmethod(lambda message: None)
        handle_close = staticmethod(reason.set_result)

    network = TlsNetwork(credentials_directory)
    await network.dial(f"{HOST}:{machine['ports']['link']}", lambda link: Handler())
    try:
        return await asyncio.wait_for(reason, 30)
    finally:
        await network.abort_connections()


def open_journal_connection(credentials_directory, machine, port_offset=0):
    context = create_client_context(credentials_directory)
    return HTTPSConnection(HOST, machine["ports"]["journal"] + port_offset, context=context)


def post_json(connection, path="/v3/kv/put", body='{"key": "dGVzdA=="}'):
    """Return the status, or None if the connection fails."""
    with contextlib.suppress(OSError, HTTPException):
        connection.request("POST", path, body, {"Content-Type": "application/json"})
        response = connection.getresponse()
        response.read()
        return response.status


def sign_credential(issuer_directory, output_directory, identity):
    key, authority_pem = generate_key(), (output_directory / "authority.pem").read_bytes()
    chain_pem = Authority.load(issuer_directory).sign_key(
        key.public_key(), identity, serial_number=9 << 80
    )
    write_credentials(output_directory, key, chain_pem, authority_pem)


def read_issuer(config_path):
    directory = tomllib.loads(config_path.read_text())["credentials_directory"]
    content = (config_path.parent / directory / "credential.pem").read_bytes()
    return x509.load_pem_x509_certificates(content)[1]


def revoke_first_router(fleet):
    fleet.table["metros"][0]["machines"].remove(fleet.machines["r1"])
    assert "--restart" not in fleet.generate_files("--revoke", "denver/r1")


def wait_for_replica_restarts(fleet):
    for name in REPLICAS:
        fleet.wait_for_log(f"denver/{name}/journal", '"phase": "voter"', count=2)


@pytest.fixture
def revoked_router(fleet):
    """Revoke `r1`, unless an earlier test has."""
    if fleet.machines["r1"] in fleet.table["metros"][0]["machines"]:
        revoke_first_router(fleet)
        wait_for_replica_restarts(fleet)


def test_entry_forwards_and_prometheus_can_verify_every_router(fleet):
    assert "denver" in fleet.entry_client.chat.completions.create(**build_chat_request()).id
    directory = fleet.directory / "generated/prometheus"
    (job,) = json.loads((directory / "prometheus.yml").read_text())["scrape_configs"]
    context = ssl.create_default_context(cafile=directory / job["tls_config"]["ca_file"])
    targets = [target for group in job["static_configs"] for target in group["targets"]]
    assert len(targets) == 4
    token = (directory / job["authorization"]["credentials_file"]).read_text().strip()
    for target in targets:
        for path, expected in [("metrics", b"hearthline_ready"), ("overview", b"router_id")]:
            request = urllib.request.Request(f"https://{target}/{path}")
            request.add_header("Authorization", f"Bearer {token}")
            with urllib.request.urlopen(request, context=context) as response:
                assert expected in response.read()
    with pytest.raises((OSError, HTTPException)):
        urllib.request.urlopen(f"http://{targets[0]}/metrics")


def test_routers_export_the_expiry_of_their_replicas_certificates(fleet):
    """K2440."""
    directory = fleet.directory / "generated/prometheus"
    (job,) = json.loads((directory / "prometheus.yml").read_text())["scrape_configs"]
    context = ssl.create_default_context(cafile=directory / job["tls_config"]["ca_file"])
    token = (directory / job["authorization"]["credentials_file"]).read_text().strip()
    url = f"https://{job['static_configs'][0]['targets'][0]}/metrics"
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    pattern = r'hearthline_credential_expiry_timestamp_seconds\{credential="replica-(\w+)"\} (.+)'

    def fetch_expiry_times():
        with urllib.request.urlopen(request, context=context) as response:
            return {n: float(value) for n, value in re.findall(pattern, response.read().decode())}

    paths = {n: fleet.get_bundle_directory(f"denver/{n}") / "journal-credentials" for n in REPLICAS}
    expected = {n: read_certificate(p).not_valid_after_utc.timestamp() for n, p in paths.items()}
    wait_until(lambda: fetch_expiry_times() == expected)


def test_streams_outlast_a_routers_crash(fleet):
    fleet.wait_for_log("denver/r2/router@1", "standby connected")
    request = build_chat_request(200)
    streams = [fleet.client.chat.completions.create(**request, stream=True) for _ in range(4)]
    first_chunks = [next(stream) for stream in streams]
    fleet.processes["denver/r2/router@1"].kill()
    for chunk, stream in zip(first_chunks, streams, strict=True):
        assert_single_run(join_text([chunk, *stream]), 200)
    assert re.search(r'"streams": [1-4]', fleet.get_log_path("denver/r2/standby").read_text())
    fleet.start_units("denver/r2", "router@1")
    fleet.wait_for_log("denver/r2/router@1", "router started", count=2)
    wait_until(lambda: are_routers_ready(fleet))


def test_token_is_limited_to_its_scope_and_named_in_the_log(fleet, tmp_path):
    export = "usage", "export", tmp_path / "usage.jsonl"
    assert "acme" in fleet.run_admin_command("tenant", "list", token_name="support").stdout
    for token_name, arguments in [
        ("support", ("home", "undrain", "garage")),
        ("support", export),
        ("installers", ("key", "create", "acme")),
        ("installers", ("forwarding", "set", "denver=3")),
    ]:
        result = fleet.run_admin_command(*arguments, token_name=token_name, exit_code=1)
        assert f"the admin token {token_name} has the scope" in result.stderr
    fleet.run_admin_command("home", "undrain", "garage", token_name="installers")
    # A change goes through the metro that answers first.
    log_paths = [fleet.get_log_path(f"{each}/router@0") for each in ("denver/r1", "east/e1")]
    wait_until(lambda: any('"token_name": "installers"' in each.read_text() for each in log_paths))
    invoke_command(
        *export, "--admin-config", fleet.get_bundle_directory("denver/r2") / "admin.toml"
    )


@pytest.mark.parametrize(("role", "metro"), [(Role.ROUTER, "denver"), (Role.NODE, "east")])
def test_issuer_signs_only_homes_of_its_metro(fleet, tmp_path, role, metro):
    directory = fleet.get_bundle_directory("denver/r1")
    shutil.copy(directory / "router-0/credentials/authority.pem", tmp_path)
    sign_credential(directory / "issuer", tmp_path, Identity(role, "forged", metro))
    assert "connection lost" in uvloop.run(read_close_reason(tmp_path, fleet.machines["r2"]))
    fleet.wait_for_log("denver/r2/router@0", "permitted subtree violation")


def test_routers_credential_cannot_command_a_supervisor(fleet):
    directory = fleet.get_bundle_directory("denver/r2") / "router-0/journal-credentials"
    with contextlib.closing(open_journal_connection(directory, fleet.machines["j1"], 2)) as each:
        assert [post_json(each, path) for path in ("/exchange", "/restore")] == [403, 403]


@pytest.mark.exclusive
def test_revoked_router_is_shut_out_without_an_outage(fleet, tmp_path):
    """The revoked router keeps running, and both homes have certificates from its issuer."""
    stolen = shutil.copytree(fleet.get_bundle_directory("denver/r1"), tmp_path / "stolen")
    operator = shutil.copytree(fleet.get_admin_options()[1].parent, tmp_path / "operator")
    journal_directory = stolen / "router-0/journal-credentials"
    connections = [open_journal_connection(journal_directory, fleet.machines[n]) for n in REPLICAS]
    assert list(map(post_json, connections)) == [200] * 3
    assert all("CN=r1" in str(read_issuer(path).subject) for path in fleet.home_paths.values())

    with stream_continuously(fleet.client, fleet.client):
        revoke_first_router(fleet)
        # A stream that the entry had forwarded to the revoked router itself may restart.
        fleet.wait_for_log("east/e1/router@0", "trust list applied", count=2)
        with stream_continuously(fleet.entry_client):
            wait_for_replica_restarts(fleet)
        fleet.wait_for_log("garage", "the certificate of r1-0, or its issuer, is revoked")

    assert list(map(post_json, connections)) == [None] * 3
    for connection in connections:
        connection.close()  # The next request connects again.
    assert list(map(post_json, connections)) == [None] * 3
    supervisor = open_journal_connection(journal_directory, fleet.machines["j1"], 2)
    assert post_json(supervisor, "/witness") == 403
    for name in ("r2", "e1"):
        reason = read_close_reason(stolen / "router-0/credentials", fleet.machines[name])
        assert "r1-0, or its issuer, is revoked" in uvloop.run(reason)

    path, url = operator / "admin.toml", f"https://{HOST}:{fleet.machines['r1']['ports']['admin']}"
    head = path.read_text().partition("[[metros]]")[0]
    path.write_text(f'{head}[[metros]]\nname = "denver"\nadmin_urls = ["{url}"]')
    arguments = "key", "create", "acme", "--admin-config", path
    assert "the journal is unavailable" in invoke_command(*arguments, exit_code=1).stderr
    shutil.copy(fleet.directory / "authority/trust.json", operator)
    assert "r1-0 is revoked" in invoke_command(*arguments, exit_code=1).stderr

    sign_credential(stolen / "issuer", operator, Identity(Role.NODE, "garage", "denver"))
    assert "is revoked" in uvloop.run(read_close_reason(operator, fleet.machines["r2"]))
    config = load_config(
        fleet.home_paths["garage"], NodeConfig, {"credentials_directory": operator}
    )
    renewal = Renewal(config, Runtime(get_wall_time=lambda: time.time() + 2e7))
    with pytest.raises(EnrolmentError, match="issuer of garage's certificate is revoked"):
        asyncio.run(renewal.renew_if_due())
    assert count_serving_homes(fleet) == 2


@pytest.mark.usefixtures("revoked_router")
def test_previous_releases_home_renews_at_the_remaining_issuer(fleet):
    path, program = fleet.home_paths["attic"], fleet.previous_release
    fleet.processes["attic"].kill()
    wait_until(lambda: " gone " in fleet.run_admin_command("home", "list").stdout)
    fleet.start_process("renewal", *program[:-2], "-c", RENEW_AS_PREVIOUS_RELEASE, path)
    assert fleet.processes["renewal"].wait(60) == 0
    assert "CN=r2" in str(read_issuer(path).subject)
    fleet.start_process("attic", *program, "node", "--config", path)
    wait_until(lambda: count_serving_homes(fleet) == 2)


@pytest.mark.usefixtures("revoked_router")
def test_backup_of_the_authority_on_another_machine_gets_the_revocations(
    fleet, tmp_path, monkeypatch
):
    backup = shutil.copytree(fleet.directory / "authority", tmp_path / "backup")
    record_copy_location(backup, tmp_path / "first-machine")
    directories = backup, backup / "journal-denver"
    for directory in directories:
        (directory / "trust.json").unlink()
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "other-machine"))
    revoke_router("r2", backup, *fleet.get_admin_options())
    for authority in map(Authority.load, directories):
        assert {*map(authority.is_revoked, authority.list_issued("denver", "r1"))} == {True}


def test_command_signs_by_itself_and_routers_see_only_a_stand_in(fleet):
    metros = load_deployment(fleet.get_admin_options()[1])
    (denver, east), change = metros, CreateTenant("forged")
    token = denver.config.token_path.read_text().strip()
    assert token not in (denver.token, east.token)
    with pytest.raises(AdminError, match="not in the signer list"):
        denver.call_any_router("/registry", object, change)
    with pytest.raises(AdminError, match="the admin token is missing"):
        dataclasses.replace(east, token=denver.token).call_any_router("/registry", object)
    assert "forged" not in fleet.run_admin_command("tenant", "list").stdout
    dataclasses.replace(denver, token=token).call_any_router("/registry", object, change)
    assert "forged" in fleet.run_admin_command("tenant", "list", "--metro", "denver").stdout


@pytest.mark.usefixtures("revoked_router")
def test_root_is_replaced_without_an_outage(fleet, tmp_path):
    config = load_config(fleet.home_paths["garage"], NodeConfig)
    old_credentials = shutil.copytree(config.credentials_directory, tmp_path / "old")
    authority_path = config.credentials_directory / "authority.pem"
    fleet.run_admin_command("home", "drain", "attic")
    for name, process in fleet.processes.items():
        if name.startswith(("east/", "denver/r1/", "attic")):
            process.terminate()

    def rotate_root(step):
        previous = authority_path.read_text()
        invoke_command("credentials", "rotate-authority", step, fleet.directory / "authority")
        fleet.generate_files()
        wait_until(lambda: authority_path.read_text() != previous)

    with stream_continuously(fleet.client, fleet.client):
        rotate_root("add")
        rotate_root("switch")
        text = "ready/router-0 is UP"
        count = fleet.get_log_path("denver/r2/haproxy").read_text().count(text)
        fleet.processes["denver/r2/router@0"].terminate()  # It must load its new issuer.
        assert fleet.processes["denver/r2/router@0"].wait() == 0
        fleet.start_units("denver/r2", "router@0")
        fleet.wait_for_log("denver/r2/haproxy", text, count + 1)
        assert asyncio.run(Renewal(config, Runtime()).renew_if_due())
        rotate_root("retire")

    assert authority_path.read_text().count("BEGIN") == 1
    (old_credentials / "trust.json").unlink()
    shutil.copy(authority_path, old_credentials)
    time.sleep(0.5)  # The home may have learned of the step from the machine's other router.
    assert "connection lost" in uvloop.run(read_close_reason(old_credentials, fleet.machines["r2"]))
    fleet.processes["garage"].terminate()
    fleet.processes["garage"].wait()
    fleet.start_process("garage", *HEARTHLINE, "node", "--config", fleet.home_paths["garage"])
    wait_until(lambda: is_serving(fleet.client))
