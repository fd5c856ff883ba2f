"""`hearthline deploy` on the example fleet file, without running the fleet."""

import json
import os
import random
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes

from hearthline.cli._admin import load_deployment
from hearthline.config import ConfigError, load_config
from hearthline.deployment import installer
from hearthline.deployment.bundle import build_systemd_files
from hearthline.deployment.fleet_file import FleetFile
from hearthline.deployment.installer import DEFERRAL_MESSAGE
from hearthline.protocol.pki.authority import Authority, read_certificate
from hearthline.router.config import RouterConfig, StandbyPeer
from tests.support.generated_fleet import write_api_certificate
from tests.support.operations import invoke_command
from tests.support.operator_commands import EXAMPLE_PATH, regenerate_files
from tests.support.s3 import write_credentials

R2_LINE = '  { name = "r2", router_count = 3, enrols_homes = true },\n'
needs_systemd = pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("systemd-analyze"),
    reason="needs root and systemd's tools",
)


@pytest.fixture(scope="module")
def example_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("example")
    write_api_certificate(directory)
    invoke_command("deploy", "generate", shutil.copy(EXAMPLE_PATH, directory))
    return directory


@pytest.fixture
def directory(example_directory, tmp_path):
    return shutil.copytree(example_directory, tmp_path / "fleet")


def load_router(directory, machine_id, index=0):
    path = directory / f"generated/machines/{machine_id}/router-{index}.toml"
    return load_config(path, RouterConfig)


def test_routers_know_neighbours_weights_and_entries(example_directory):
    router = load_router(example_directory, "boulder/m2", 1)
    assert (router.router_id, router.advertised_link_address) == ("m2-1", "m2.boulder.example:8601")
    others = [
        (metro.name, len(metro.link_addresses), metro.is_neighbour) for metro in router.metros
    ]
    assert others == [("denver", 6, True), ("virginia", 24, False)]
    entry = load_router(example_directory, "virginia/e1")
    assert entry.forwarding_weights == {"denver": 400, "boulder": 150, "virginia": 0}
    assert entry.enrolment is router.enrolment is None


def test_standby_may_use_the_other_router_machines_of_its_metro(example_directory):
    chain = (example_directory / "api/denver/r1/fullchain.pem").read_bytes()
    digest = x509.load_pem_x509_certificate(chain).fingerprint(hashes.SHA256()).hex()
    peers = load_router(example_directory, "denver/r2").standby_peers
    assert peers == (StandbyPeer("r1.denver.example:443", digest),)


def test_no_root_key_leaves_the_authority_directory(example_directory):
    paths = list(filter(Path.is_file, (example_directory / "generated").rglob("*")))
    content = "".join(path.read_text() for path in paths)
    key_paths = list(example_directory.glob("authority/**/authority-key.pem"))
    assert [path.read_text().splitlines()[2] in content for path in key_paths] == [False] * 4
    assert {path.stat().st_mode & 0o777 for path in paths} == {0o600}


def test_repeat_changes_only_what_an_edit_affects(directory):
    assert regenerate_files(directory)[1] == set()
    output, changed = regenerate_files(directory, "weight = 150", "weight = 200")
    assert "forwarding set denver=400 boulder=200 virginia=0" in output
    assert {Path(name).suffix for name in changed} == {".toml"}
    output, changed = regenerate_files(directory, "router_count = 3", "router_count = 4")
    assert {Path(name).parts[3] for name in changed if name.endswith(".pem")} == {"router-3"}
    assert "--restart" not in output
    output, changed = regenerate_files(directory, '"j2",', '"j2", private_host = "fd00::2",')
    expected = ["machines/denver/j2/journal-credentials/credential.pem"]
    assert [name for name in changed if name.endswith(".pem")] == expected
    assert "--restart" in output
    regenerate_files(directory, 'support = "read"', "")
    tokens = load_router(directory, "denver/r1").admin_tokens
    assert [token.name for token in tokens] == ["admin", "installers", "prometheus", "usage-export"]


def test_removed_machine_is_revoked_and_returns_with_new_credentials(directory):
    path = directory / "generated/machines/denver/r2/issuer/authority-key.pem"
    issuer = path.read_bytes()
    regenerate_files(directory, R2_LINE, "#r2\n", "--revoke", "denver/r2")
    assert not path.parents[1].exists()
    regenerate_files(directory, "#r2\n", R2_LINE)
    assert path.read_bytes() != issuer
    output, _ = regenerate_files(directory, "", "", "--revoke", "denver/r2", exit_code=2)
    assert "remove denver/r2 from the fleet file" in output


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        (R2_LINE, "", "pass --revoke denver/r2"),
        ('["boulder"]', '["bolder"]', "`neighbours` of denver has bolder"),
        ('"j3", is_replica = true', '"j3", router_count = 1', "2 machines with `is_replica`"),
        ('"j3"', '"J2"', "j2 appears 2 times"),
        ("router_count = 3", "routers = 3", "unknown field `routers`"),
        ("{machine}.{metro}.internal", "{metro}.internal", "the address denver.internal:"),
        ("{machine}.{metro}.example", "https://{machine}", "`$.public_host`"),
        ("weight = 400", "weight = nan", "`$.metros[0].weight`"),
        ('site = "south"', 'site = "North"', "site north of boulder has a majority"),
        ('site = "south", ', "", "boulder/m3 has no `site`"),
        (
            'site = "east", router_count = 2, is_replica = true, enrols_homes = true',
            'site = "east", is_replica = true',
            "has all of its routers",
        ),
        ("slots = 8", "slot = 8", "[hardware.rtx-4090]"),
        ("[admin_tokens]", "[router]\nadmin_tls = false\n[admin_tokens]", "which is generated"),
        ("[admin_tokens]", "[router.journal]\nretention_s = 0\n[admin_tokens]", "retention_s"),
        (
            "[admin_tokens]",
            'authority_directory = "authorty"\n[admin_tokens]',
            "lacks the authority",
        ),
        (
            "api/{metro}/{machine}/key.pem",
            "api/authority-key.pem",
            "cannot load the API's certificate",
        ),
    ],
)
def test_mistake_is_named_and_changes_nothing(directory, old, new, cause):
    output, changed = regenerate_files(directory, old, new, exit_code=2)
    assert cause in output
    assert changed == set()


def test_mutated_file_loads_or_is_refused(tmp_path):
    rng, lines, loaded_count = random.Random(1), EXAMPLE_PATH.read_text().splitlines(), 0
    for _ in range(300):
        mutated = [line for line in lines for _ in range(rng.choices([0, 1, 2], [2, 60, 1])[0])]
        (tmp_path / "fleet.toml").write_text("\n".join(mutated))
        try:
            fleet = load_config(tmp_path / "fleet.toml", FleetFile)
        except ConfigError:
            continue
        loaded_count += 1
        addresses = [address for metro in fleet.all_metros for address in metro.link_addresses]
        assert len(set(addresses)) == len(addresses) > 0
    assert 0 < loaded_count < 300


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")
def test_promtool_accepts_the_configuration(example_directory):
    path = example_directory / "generated/prometheus/prometheus.yml"
    assert b"rules found" in subprocess.check_output(["promtool", "check", "config", path])


def test_push_repeats_a_replica_that_waits_for_a_new_one(directory, tmp_path):
    """K1397. `j1` defers its restart until `j3` has been installed."""
    script = (
        f"cd {tmp_path} && touch $0 && [ $0 != j1.denver.internal -o -e j3.denver.internal ] "
        f'|| {{ echo "{DEFERRAL_MESSAGE}" >&2; exit 1; }}'
    )
    regenerate_files(directory, "[admin", f"ssh_command = ['sh', '-c', '{script}']\n[admin")
    push = "deploy", "push", "--restart", directory / "fleet.toml"
    assert DEFERRAL_MESSAGE in invoke_command(*push, "denver/j1", exit_code=1).stderr
    assert invoke_command(*push, "denver").stdout.endswith("denver/j1: installed\n")


@needs_systemd
def test_push_installs_valid_units_and_private_files(directory, tmp_path):
    """In place of SSH, a shell installs below a directory that has the host's name."""
    script = f'cd {tmp_path}/$0 && shift && {sys.executable} -m hearthline "$@" --root .'
    regenerate_files(directory, "[admin", f"ssh_command = ['sh', '-c', '{script}']\n[admin")
    roots = [tmp_path / f"{name}.denver.internal" for name in ("r1", "j1")]
    for root in roots:
        shutil.copytree("/lib/systemd/system", root / "lib/systemd/system", symlinks=True)
        for program in ("opt/hearthline/bin/hearthline", "usr/sbin/haproxy", "bin/kill"):
            (root / program).parent.mkdir(parents=True)
            (root / program).touch(0o755)
    result = invoke_command("deploy", "push", directory / "fleet.toml", "denver", exit_code=1)
    assert result.stdout.count("installed") == 2
    assert "denver/j3: " in result.stderr
    for path in EXAMPLE_PATH.parent.glob("*.service"):
        shutil.copy(path, roots[1] / "etc/systemd/system")
    for root in roots:
        units = sorted({path.name for path in root.glob("etc/systemd/system/**/hearthline-*")})
        command = ["systemd-analyze", "verify", "--recursive-errors=no", f"--root={root}", *units]
        assert subprocess.check_output(command, stderr=subprocess.STDOUT) == b""
    users = dict(line.split(":")[2::-2] for line in (roots[0] / "etc/passwd").read_text().split())
    for path in (roots[0] / "etc/hearthline").rglob("*.pem"):
        expected = "hearthline-haproxy" if path.parent.name == "haproxy" else "hearthline"
        assert (users[str(path.stat().st_uid)], path.stat().st_mode & 0o777) == (expected, 0o600)

    regenerate_files(directory, "router_count = 3", "router_count = 2")
    invoke_command("deploy", "push", directory / "fleet.toml", "denver/r1")
    assert len(list(roots[0].glob("etc/systemd/system/*.wants/hearthline-router@*"))) == 2
    assert list(roots[0].glob("etc/hearthline/router-2*/**/*.pem")) == []


@needs_systemd
def test_units_are_sandboxed():
    paths = list(EXAMPLE_PATH.parent.glob("*.service"))
    command = ["systemd-analyze", "security", "--offline=true", "--threshold=30", *paths]
    assert subprocess.check_output(command, text=True).count("Overall exposure") == len(paths)


@needs_systemd
def test_updater_keeps_the_capability_that_hides_it_from_the_agent():
    path = EXAMPLE_PATH.with_name("hearthline-updater.service")
    (capability,) = re.findall(r"(?m)^AmbientCapabilities=(\w+)$", path.read_text())
    environment = os.environ | {"SYSTEMD_LOG_LEVEL": "debug"}
    command = ["systemd-analyze", "verify", "--recursive-errors=no", path]
    output = subprocess.run(command, env=environment, capture_output=True, text=True).stdout
    assert re.findall(r"CapabilityBoundingSet:(.*)", output) == [f" {capability.lower()}"]


@pytest.mark.parametrize("content", ["", "\n", "hla-12\n"])
def test_empty_or_truncated_admin_token_is_refused(directory, content):
    (directory / "generated/operators/admin/admin-token").write_text(content)
    output, changed = regenerate_files(directory, exit_code=2)
    assert "expected an admin token of at least" in output
    assert changed == set()


def test_machine_that_only_exports_usage_can_be_revoked(directory):
    line = '  { name = "billing", exports_usage = true },\n'
    regenerate_files(directory, ", exports_usage = true", "")
    regenerate_files(directory, R2_LINE, R2_LINE + line)
    assert "usage-export" in [t.name for t in load_router(directory, "denver/r1").admin_tokens]
    regenerate_files(directory, line, "", "--revoke", "denver/billing")
    assert "usage-export" not in [t.name for t in load_router(directory, "denver/r1").admin_tokens]
    output, _ = regenerate_files(directory, "", "", "--revoke", "denver/biling", exit_code=2)
    assert "no record of biling" in output


def read_revocations(directory):
    paths = directory.glob("generated/machines/denver/r1/router-0/*/trust.json")
    return {number for path in paths for number in json.loads(path.read_text())["revoked"]}


def restore_directory(backup, directory):
    shutil.rmtree(directory)
    shutil.copytree(backup, directory)


def test_backup_of_the_authority_loses_no_revocation_and_no_certificate(directory, tmp_path):
    backup = shutil.copytree(directory / "authority", tmp_path / "backup")
    line = '  { name = "r3", router_count = 1 },\n'
    regenerate_files(directory, R2_LINE, line, "--revoke", "denver/r2")
    revoked = read_revocations(directory)
    restore_directory(backup, directory / "authority")
    regenerate_files(directory)
    assert read_revocations(directory) == revoked != set()
    regenerate_files(directory, line, "", "--revoke", "denver/r3")
    assert len(read_revocations(directory) - revoked) == 2


def test_backup_from_before_a_rotation_is_refused(directory, tmp_path):
    backup = shutil.copytree(directory / "authority", tmp_path / "backup")
    for step in ("add", "switch", "retire"):
        invoke_command("credentials", "rotate-authority", step, directory / "authority")
        regenerate_files(directory)
    restore_directory(backup, directory / "authority")
    output, changed = regenerate_files(directory, exit_code=2)
    assert "restore a later backup" in output
    assert changed == set()


def test_machine_refuses_files_from_before_a_revocation(directory, tmp_path, monkeypatch):
    monkeypatch.setattr(installer, "_run_command", lambda *command: None)
    backup, root = shutil.copytree(directory, tmp_path / "backup"), tmp_path / "root"
    (root / "etc/hearthline").mkdir(parents=True)
    arguments = "deploy", "install", directory / "generated/machines/denver/r1", "--root", root
    regenerate_files(directory, R2_LINE, "", "--revoke", "denver/r2")
    invoke_command(*arguments)
    revoked = read_revocations(directory)
    restore_directory(backup, directory)
    assert "revocations of" in invoke_command(*arguments, exit_code=2).stderr
    for name in ("router-0/credentials/trust.json", "router-0/journal-credentials/trust.json"):
        shutil.copy(root / "etc/hearthline" / name, arguments[2] / name)
    regenerate_files(directory)
    invoke_command(*arguments)
    assert read_revocations(directory) == revoked


def test_backup_of_both_directories_revives_no_replaced_token(directory, tmp_path, monkeypatch):
    """K1375."""
    monkeypatch.setattr(installer, "_run_command", lambda *command: None)
    backup, root = shutil.copytree(directory, tmp_path / "backup"), tmp_path / "root"
    (root / "etc/hearthline").mkdir(parents=True)
    arguments = "deploy", "install", directory / "generated/machines/denver/r1", "--root", root
    token_path = directory / "generated/operators/support/admin-token"
    leaked_token = token_path.read_text()
    token_path.unlink()
    regenerate_files(directory)
    invoke_command(*arguments)
    restore_directory(backup, directory)
    regenerate_files(directory)
    assert "revocations of" in invoke_command(*arguments, exit_code=2).stderr
    name = "router-0/credentials/trust.json"
    shutil.copy(root / "etc/hearthline" / name, arguments[2] / name)
    regenerate_files(directory)
    invoke_command(*arguments)
    assert token_path.read_text() != leaked_token


@pytest.mark.parametrize("is_preview", [False, True])
def test_only_a_run_for_their_own_directory_revokes_tokens(directory, tmp_path, is_preview):
    """K1806."""
    token_path = directory / "generated/operators/support/admin-token"
    token, fleet_text = token_path.read_text(), (directory / "fleet.toml").read_text()
    if is_preview:
        regenerate_files(directory, "", 'output_directory = "preview"\n')
        (directory / "fleet.toml").write_text(fleet_text)
    else:
        shutil.move(directory / "generated", tmp_path / "backup")
        regenerate_files(directory)
        shutil.rmtree(directory / "generated")
        shutil.move(tmp_path / "backup", directory / "generated")
    regenerate_files(directory)
    assert (token_path.read_text() == token) == is_preview


def test_exporter_and_readers_send_each_metro_a_token_that_opens_no_other(example_directory):
    """K1382."""
    paths = list(example_directory.glob("generated/*/**/admin.toml"))
    assert any(path.is_relative_to(example_directory / "generated/machines") for path in paths)
    for path in paths:
        tokens = [metro.token for metro in load_deployment(path)]
        assert len({*tokens, path.with_name("admin-token").read_text().strip()}) == len(tokens) + 1


@pytest.mark.parametrize("has_record", [True, False])
@pytest.mark.parametrize("port", ["link = 9600", "enrolment = 9700"])
def test_change_that_would_strand_homes_is_refused(directory, port, has_record):
    ports = f"ports = {{ {port} }}, name = "
    regenerate_files(directory, 'name = "r1"', f'{ports}"r1"')
    if not has_record:  # As release 0.7.0 wrote it.
        manifest = json.loads((path := directory / "generated/manifest.json").read_text())
        del manifest["home_addresses"]
        path.write_text(json.dumps(manifest))
        regenerate_files(directory, port, port.replace("00", "50"))
    output, changed = regenerate_files(directory, 'name = "r2"', f'{ports}"r2"', exit_code=2)
    assert "--homes-updated denver" in output
    assert changed == set()
    regenerate_files(directory, "", "", "--homes-updated", "denver")
    regenerate_files(directory)


def test_host_with_an_empty_label_is_refused(directory):
    output, changed = regenerate_files(directory, ".{metro}.example", "..example", exit_code=2)
    assert "DNS label" in output
    assert changed == set()


def test_byte_order_mark_of_the_api_key_does_not_reach_the_proxy(directory):
    path = directory / "api/key.pem"
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes())
    assert regenerate_files(directory)[1] == set()


@pytest.mark.parametrize(
    ("steps", "cause"), [(["add"], "lack rotations"), (["add", "switch", "retire"], "no root of")]
)
def test_machine_refuses_files_from_before_a_rotation(
    directory, tmp_path, monkeypatch, steps, cause
):
    monkeypatch.setattr(installer, "_run_command", lambda *command: None)
    backup, root = shutil.copytree(directory, tmp_path / "backup"), tmp_path / "root"
    (root / "etc/hearthline").mkdir(parents=True)
    arguments = "deploy", "install", directory / "generated/machines/denver/r1", "--root", root
    for step in steps:
        invoke_command("credentials", "rotate-authority", step, directory / "authority")
        regenerate_files(directory)
        invoke_command(*arguments)
    restore_directory(backup, directory)
    assert cause in invoke_command(*arguments, exit_code=2).stderr


def test_backup_from_before_a_renewal_revokes_the_renewed_certificates(directory, tmp_path):
    """K1384."""
    backup = shutil.copytree(directory / "authority", tmp_path / "backup")
    paths = list(directory.glob("generated/machines/denver/r2/*/credentials/credential.pem"))
    for _ in range(2):
        for path in paths:
            path.unlink()
        regenerate_files(directory)
    certificates = [read_certificate(path.parent) for path in paths]
    shutil.rmtree(directory / "generated")
    restore_directory(backup, directory / "authority")
    regenerate_files(directory, R2_LINE, "", "--revoke", "denver/r2")
    assert [Authority.load(directory / "authority").is_revoked(c) for c in certificates] == [
        True
    ] * 3


def test_new_credential_for_the_object_store_asks_for_a_restart(directory):
    """K1383."""
    write_credentials(directory / "s3-credentials-denver", key_id="another")
    assert "--restart" in regenerate_files(directory)[0]


def test_router_may_write_an_embedded_store_outside_its_state_directory():
    """K1399."""
    unit, store_path = "hearthline-router@0.service", Path("/srv/store/objects.db")
    files = build_systemd_files([unit], "/var/lib/hearthline", store_path)
    assert b"\nReadWritePaths=/srv/store\n" in files["systemd/hearthline-router@.service"]
