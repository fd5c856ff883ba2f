"""The files in deploy/, and the commands that create a deployment's secrets."""

import os
import re
import shlex
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from hearthline.cli._admin import AdminConfig
from hearthline.config import load_config
from hearthline.node.config import NodeConfig
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import Authority, derive_next_serial_number, read_certificate
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.protocol.pki.trust import TrustStore
from hearthline.replica.config import SupervisorConfig
from hearthline.router.config import RouterConfig
from tests.support.commands import HEARTHLINE, run_hearthline
from tests.support.operations import invoke_command

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"


def test_example_configs_load_and_agree():
    router = load_config(DEPLOY_DIRECTORY / "router.toml", RouterConfig)
    journal = load_config(DEPLOY_DIRECTORY / "journal.toml", SupervisorConfig)
    node = load_config(DEPLOY_DIRECTORY / "node.toml", NodeConfig)
    (metro,) = load_config(DEPLOY_DIRECTORY / "admin.toml", AdminConfig).metros
    assert router.metro == node.metro == metro.name
    assert router.advertised_link_address in node.routers
    assert f"https://{router.admin_address}" in metro.admin_urls
    client_urls = tuple(f"https://{replica.client_address}" for replica in journal.replicas)
    assert router.journal.etcd_endpoints == client_urls


@pytest.mark.parametrize(
    ("line", "replacement", "cause"),
    [
        ('advertised_link_address = "r1.denver.example:8600"', "", "homes cannot dial 0.0.0.0"),
        ('api_certificate_path = "api/fullchain.pem"', "", "set both"),
        ('router_id = "r1"', 'router_id = "r2"', "expected the router r2 in denver"),
        ('metro = "denver"', 'metro = "Denver"', "expected the router r1 in Denver"),
    ],
)
def test_router_refuses_a_mistaken_copy_of_the_example(tmp_path, line, replacement, cause):
    identity = Identity(Role.ROUTER, "r1", "denver")
    Authority.create(tmp_path).issue_credentials(tmp_path / "credentials", identity)
    text = (DEPLOY_DIRECTORY / "router.toml").read_text().replace(line, replacement)
    path = tmp_path / "router.toml"
    path.write_text(text, encoding="utf-8-sig", newline="\r\n")
    result = run_hearthline("router", "--config", path)
    assert result.returncode == 2
    assert cause in result.stderr


def test_runbook_covers_every_alert():
    alerts = re.findall(r"- alert: (\w+)", (DEPLOY_DIRECTORY / "alerts.yml").read_text())
    guide = (DEPLOY_DIRECTORY.parent / "docs" / "operations.md").read_text()
    assert alerts
    assert [name for name in alerts if f"`{name}`" not in guide.partition("## Runbook")[2]] == []


@pytest.mark.parametrize(
    "path",
    sorted(p for p in DEPLOY_DIRECTORY.glob("*.service") if "haproxy" not in p.name),
    ids=lambda p: p.name,
)
def test_unit_runs_an_existing_command(path):
    (arguments,) = re.findall(r"^ExecStart=\S+/hearthline (.*)$", path.read_text(), re.MULTILINE)
    assert "Usage:" in invoke_command(*shlex.split(arguments), "--help").stdout


@pytest.mark.parametrize("command", ["create-authority", "create-admin-token"])
def test_secret_is_private_and_never_overwritten(tmp_path, command):
    output = invoke_command("credentials", command, tmp_path / "secret").stdout
    (path,) = [path for path in tmp_path.rglob("*") if path.is_file() and path.stat().st_size]
    content = path.read_text()
    assert path.stat().st_mode & 0o077 == 0
    assert command == "create-authority" or output.strip() == hash_secret(content.strip())
    assert (
        "exists" in invoke_command("credentials", command, tmp_path / "secret", exit_code=2).stderr
    )
    assert path.read_text() == content


def issue_journal_credential(directory, metro, output_directory, *options, exit_code=0):
    return invoke_command(
        *("journal", "issue-credentials", "r1", "--metro", metro, *options),
        *("--authority-directory", directory, "--output-directory", output_directory),
        exit_code=exit_code,
    )


@pytest.mark.parametrize(("name", "metro"), [("authorty", "denver"), ("authority", "denvr")])
def test_typing_error_creates_no_journal_authority(tmp_path, name, metro):
    issue_journal_credential(tmp_path / "authority", "denver", tmp_path / "first")
    arguments = tmp_path / name, metro, tmp_path / "second"
    assert "--new-authority" in issue_journal_credential(*arguments, exit_code=2).stderr
    assert len(list(tmp_path.rglob("authority-key.pem"))) == 1
    issue_journal_credential(*arguments, "--new-authority")


def test_revoke_covers_the_issuer_and_unrecorded_credentials(tmp_path):
    directory = tmp_path / "authority"
    holder = "r1", "--metro", "denver", "--authority-directory", directory
    invoke_command("credentials", "create-authority", directory)
    assert "no record of r1" in invoke_command("credentials", "revoke", *holder, exit_code=2).stderr
    issue = "credentials", "issue-router", *holder, "--output-directory", tmp_path / "link"
    result = invoke_command(*issue, "--issuer-directory", directory, exit_code=2)
    assert "never overwritten" in result.stderr
    invoke_command(*issue, "--issuer-directory", tmp_path / "issuer")
    issue_journal_credential(directory, "denver", tmp_path / "journal")
    shutil.rmtree(directory / "journal-denver/issued")
    assert (
        "see --credential" in invoke_command("credentials", "revoke", *holder, exit_code=1).stderr
    )
    invoke_command(
        "credentials", "revoke", *holder, "--credential", tmp_path / "journal/credential.pem"
    )
    issuer = Authority.load(tmp_path / "issuer").certificate
    for source, name, others in ((".", "link", [issuer]), ("journal-denver", "journal", [])):
        shutil.copy(directory / source / "trust.json", tmp_path / name)
        expected = {each.serial_number for each in (read_certificate(tmp_path / name), *others)}
        for _ in range(2 if name == "link" else 0):  # Renewals that the records may lack.
            expected |= set(map(derive_next_serial_number, expected))
        assert TrustStore(tmp_path / name).revoked_serial_numbers == expected


def test_sighup_does_not_end_a_starting_router(tmp_path):
    os.mkfifo(path := tmp_path / "router.toml")
    with subprocess.Popen([*HEARTHLINE, "router", "--config", path]) as process, path.open("w"):
        process.send_signal(signal.SIGHUP)  # The router is reading its file, which stays empty.
    assert process.returncode == 2
