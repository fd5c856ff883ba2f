"""Enrolment, renewal, draining, revocation and upgrades of homes."""

import asyncio
import contextlib
import datetime
import json
import shutil
import ssl
import sys
import time
import tomllib
from pathlib import Path
from unittest import mock

import pytest
import tomli_w
from msgspec.structs import replace

from hearthline.config import load_config
from hearthline.node.config import NodeConfig
from hearthline.node.enrolment import EnrolmentError, Renewal
from hearthline.protocol.enrolment import Token
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import Authority, read_certificate
from hearthline.router.config import RouterConfig
from hearthline.runtime import Runtime
from hearthline.testbed.cluster.ports import PortReservations
from tests.support.cluster import start_cluster
from tests.support.commands import HEARTHLINE, run_hearthline
from tests.support.operations import (
    TWO_METROS,
    administer_cluster,
    call_url,
    invoke_command,
    list_home_states,
    run_program,
)
from tests.support.sdk import (
    assert_single_run,
    build_chat_request,
    expect_error,
    fetch_text,
    join_text,
    read_until_error,
)
from tests.support.waiting import wait_until

NEXT_VERSION = (sys.executable, Path(__file__).parents[1] / "support" / "next_version.py")
LIFETIME_S = 9


def shorten_lifetime(member_id, config):
    if not isinstance(config, RouterConfig):
        return config
    return replace(config, enrolment=replace(config.enrolment, credential_lifetime_s=LIFETIME_S))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Two neighbouring metros, each with one router and one home."""
    directory = tmp_path_factory.mktemp("homes")
    with start_cluster(directory, scenario=TWO_METROS, adjust_config=shorten_lifetime) as cluster:
        yield cluster


def write_home_config(cluster, directory, node_id):
    """Describe another home in `east`, which shares the first one's engine and panel."""
    table = tomllib.loads((cluster.state_directory / "east-node-0" / "node.toml").read_text())
    del table["engines"][0]["active_requests_metric"]
    table |= {
        "node_id": node_id,
        "credentials_directory": "credentials",
        "state_directory": "state",
        "watchdog": "off",
        "enrolment_addresses": [cluster.description.routers[0].enrolment_address],
    }
    path = directory / node_id / "node.toml"
    path.parent.mkdir()
    path.write_text(tomli_w.dumps(table))
    return path


def create_token(cluster, node_id, *options):
    return administer_cluster(cluster, "home", "token", node_id, "--metro", "east", *options).stdout


def enrol_home(config_path, token, exit_code=0):
    arguments = ("home", "enrol", "--config", config_path)
    return invoke_command(*arguments, stdin=token, exit_code=exit_code).stderr


@contextlib.contextmanager
def drain_homes(cluster):
    for node in cluster.description.nodes:
        administer_cluster(cluster, "home", "drain", node.id)
    for node in cluster.description.nodes:
        wait_until(lambda node_id=node.id: list_home_states(cluster, node_id) == {"drained"})
    yield
    for node in cluster.description.nodes:
        administer_cluster(cluster, "home", "undrain", node.id)
    for node in cluster.description.nodes:
        wait_until(lambda node_id=node.id: "drained" not in list_home_states(cluster, node_id))


async def attempt_renewal(config_path):
    """Run the agent's renewal with a clock at which it is due, and return why it failed."""
    runtime = Runtime(get_wall_time=lambda: 1e12)
    config = load_config(config_path, NodeConfig)
    with pytest.raises(EnrolmentError) as refusal:
        await Renewal(config, runtime).renew_if_due()
    return str(refusal.value)


def test_drained_home_finishes_its_stream_and_gets_no_new_work(cluster):
    with cluster.create_client() as client:
        stream = client.chat.completions.create(**build_chat_request(200), stream=True)
        with drain_homes(cluster):
            with expect_error(429, "fleet_busy"):
                client.chat.completions.create(**build_chat_request())
            assert_single_run(join_text(stream), 200)
        assert client.chat.completions.create(**build_chat_request()).choices


def test_home_of_the_next_version_enrols_renews_serves_and_is_revoked(cluster, tmp_path):
    config_path = write_home_config(cluster, tmp_path, "garage")
    credentials, log_path = config_path.with_name("credentials"), tmp_path / "node.log"
    token = create_token(cluster, "garage")
    enrol_home(config_path, token)
    first_certificate = read_certificate(credentials)
    assert "already used" in enrol_home(config_path, token, exit_code=2)
    assert (credentials / "credential.pem").stat().st_mode & 0o077 == 0

    with (
        run_program([*NEXT_VERSION, "node", "--config", config_path], log_path),
        cluster.create_client() as client,
    ):
        with drain_homes(cluster):
            wait_until(lambda: list_home_states(cluster, "garage") == {"idle"})
            expires_at = first_certificate.not_valid_after_utc.timestamp()
            wait_until(lambda: time.time() > expires_at + 1)
            assert read_certificate(credentials).public_key() != first_certificate.public_key()
            # Only a renewed certificate can open a link to the restarted router.
            cluster.kill_member("router", "west-router-0")
            cluster.restart_member("router", "west-router-0")
            cluster.wait_until_ready()
            wait_until(lambda: list_home_states(cluster, "garage") == {"idle"})
            assert client.chat.completions.create(**build_chat_request()).choices
            stream = client.chat.completions.create(**build_chat_request(250), stream=True)
            request_id = next(stream).id
            administer_cluster(cluster, "home", "revoke", "garage")
            assert read_until_error(stream)[1].code == "attempt_abandoned"
        assert "garage was revoked" in asyncio.run(attempt_renewal(config_path))
        assert_single_run(fetch_text(client, request_id), 250)
        assert list_home_states(cluster, "garage") == {None}
        status = invoke_command("node", "status", "--config", config_path).stdout
    assert "home garage was revoked" in status
    history = administer_cluster(cluster, "inspect", request_id).stdout
    assert "garage" in history
    assert "abandoned: link_closed" in history


def test_id_of_another_metros_home_needs_a_drain(cluster, tmp_path):
    """K1548."""
    enrol_home(write_home_config(cluster, tmp_path, "shed"), create_token(cluster, "shed"))
    arguments = "home", "token", "shed", "--metro", "west"
    assert "is enrolled in east" in administer_cluster(cluster, *arguments, exit_code=1).stderr
    administer_cluster(cluster, "home", "drain", "shed")
    administer_cluster(cluster, *arguments)


def test_bad_token_enrols_nobody_and_is_not_spent(cluster, tmp_path):
    config_path = write_home_config(cluster, tmp_path, "attic")
    text = create_token(cluster, "attic")
    token = Token.decode_text(text)
    other_authority = ssl.PEM_cert_to_DER_cert(Authority.create(tmp_path).certificate_pem.decode())
    for bad_token, cause in [
        (text[:100], "damaged or incomplete"),
        (create_token(cluster, "cellar"), "the token is for cellar"),
        (create_token(cluster, "attic", "--lifetime-s", 0.001), "expired"),
        (replace(token, secret="guess").encode_text(), "unknown"),
        (replace(token, authority=other_authority).encode_text(), "verify failed"),
    ]:
        assert cause in enrol_home(config_path, bad_token, exit_code=2)
    assert not (config_path.with_name("credentials") / "credential.pem").exists()
    enrol_home(config_path, text)


@pytest.mark.parametrize(("role", "metro"), [(Role.ROUTER, "east"), (Role.NODE, "west")])
async def test_only_a_home_of_the_metro_can_renew(cluster, tmp_path, role, metro):
    config_path = write_home_config(cluster, tmp_path, "other")
    authority = Authority.load(cluster.state_directory)
    authority.issue_credentials(config_path.with_name("credentials"), Identity(role, "x", metro))
    assert "needs the certificate of a home in east" in await attempt_renewal(config_path)


def test_added_router_of_the_next_version_serves_through_running_homes(cluster, tmp_path):
    table = tomllib.loads((cluster.state_directory / "east-router-0" / "router.toml").read_text())
    del table["enrolment"]
    invoke_command(
        *("credentials", "issue-router", "added", "--metro", "east"),
        *("--authority-directory", cluster.state_directory, "--output-directory", tmp_path),
    )
    with contextlib.closing(PortReservations()) as ports:
        for service in ("api", "admin", "link"):
            table[f"{service}_address"] = f"127.0.0.1:{ports.reserve_free_port()}"
        table |= {"router_id": "added", "credentials_directory": str(tmp_path)}
        config_path, log_path = tmp_path / "router.toml", tmp_path / "router.log"
        config_path.write_text(tomli_w.dumps(table))
        url = f"http://{table['api_address']}"
        with run_program([*NEXT_VERSION, "router", "--config", config_path], log_path) as router:
            wait_until(lambda: "router started" in log_path.read_text())
            wait_until(lambda: call_url(f"{url}/readyz")[0] == 200)
            with cluster.create_client() as client:
                added_client = client.with_options(base_url=f"{url}/v1")
                request = build_chat_request(60)
                stream = added_client.chat.completions.create(**request, stream=True)
                router.terminate()
                chunks = list(stream)
                assert_single_run(join_text(chunks), 60)
                assert fetch_text(client, chunks[0].id) == join_text(chunks)
            assert router.wait() == 0


def issue_expired_credential(cluster, config_path, node_id, expired_days):
    """Sign as an authority whose clock is back in the certificate's lifetime."""
    issued_at = datetime.datetime.now(datetime.UTC) - datetime.timedelta(365 + expired_days)
    with mock.patch("hearthline.protocol.pki.certificates.datetime") as clock:
        clock.datetime.now.return_value = issued_at
        Authority.load(cluster.state_directory).issue_credentials(
            config_path.with_name("credentials"), Identity(Role.NODE, node_id, "east")
        )


def test_expired_home_renews_itself_and_its_copy_is_refused(cluster, tmp_path):
    config_path = write_home_config(cluster, tmp_path, "cabin")
    issue_expired_credential(cluster, config_path, "cabin", expired_days=29)
    copy_path = shutil.copytree(config_path.parent, tmp_path / "copy") / "node.toml"
    with run_program([*HEARTHLINE, "node", "--config", config_path], tmp_path / "node.log"):
        wait_until(lambda: list_home_states(cluster, "cabin") == {"idle"})
        token = create_token(cluster, "cabin")
        assert "a machine is linked as cabin" in enrol_home(copy_path, token, exit_code=2)
        wait_until(lambda: read_home(cluster, "cabin").get("used_serial_number"))
    assert "a later certificate" in asyncio.run(attempt_renewal(copy_path))


def test_long_expired_home_learns_the_cause_and_so_does_the_router(cluster, tmp_path):
    config_path = write_home_config(cluster, tmp_path, "barn")
    issue_expired_credential(cluster, config_path, "barn", expired_days=31)
    log_path = tmp_path / "node.log"
    (router_log_path,) = (cluster.state_directory / "east-router-0").glob("*.log")
    with run_program([*HEARTHLINE, "node", "--config", config_path], log_path):
        wait_until(lambda: "credential not renewed" in log_path.read_text())
        wait_until(lambda: "certificate has expired" in router_log_path.read_text())
        status_command = ("node", "status", "--config", config_path)
        wait_until(lambda: "with a new token" in run_hearthline(*status_command).stdout)


async def test_certificate_from_a_clock_that_is_ahead_waits_until_it_is_valid(cluster, tmp_path):
    config_path = write_home_config(cluster, tmp_path, "porch")
    issue_expired_credential(cluster, config_path, "porch", expired_days=-100)
    config, offsets_s = load_config(config_path, NodeConfig), [-7200]
    first_certificate = read_certificate(config.credentials_directory)
    renewal = Renewal(config, Runtime(get_wall_time=lambda: time.time() + offsets_s[-1]))
    with pytest.raises(EnrolmentError, match="this home's clock says"):
        await renewal.renew_if_due()
    assert read_certificate(config.credentials_directory) == first_certificate
    offsets_s.append(0)
    assert await renewal.renew_if_due()
    assert read_certificate(config.credentials_directory) != first_certificate


def test_interrupted_enrolment_can_be_repeated(cluster, tmp_path):
    config_path, token = write_home_config(cluster, tmp_path, "shed"), create_token(cluster, "shed")
    with mock.patch("hearthline.node.enrolment.write_credentials", side_effect=OSError("killed")):
        enrol_home(config_path, token, exit_code=2)
    enrol_home(config_path, token)
    assert "shed" in read_certificate(config_path.with_name("credentials")).subject.rfc4514_string()


async def test_home_with_a_slow_clock_installs_the_only_certificate_that_it_requested(
    cluster, tmp_path
):
    config_path = write_home_config(cluster, tmp_path, "loft")
    issue_expired_credential(cluster, config_path, "loft", expired_days=-100)
    config, times = load_config(config_path, NodeConfig), [time.time() - 7200]
    renewal = Renewal(config, Runtime(get_wall_time=lambda: times[-1]))
    for _ in range(5):
        with pytest.raises(EnrolmentError, match="this home's clock says"):
            await renewal.renew_if_due()
    times.append(times[0] + 7200)
    assert await renewal.renew_if_due()
    serial_number = read_certificate(config.credentials_directory).serial_number
    assert read_home(cluster, "loft")["issued_serial_number"] == f"{serial_number:x}"


async def test_renewal_that_is_not_installed_leaves_the_recorded_expiry(cluster, tmp_path):
    config_path = write_home_config(cluster, tmp_path, "vault")
    issue_expired_credential(cluster, config_path, "vault", expired_days=-10)
    config = load_config(config_path, NodeConfig)
    renewal = Renewal(config, Runtime())
    with mock.patch("hearthline.node.enrolment.write_credentials", side_effect=OSError("full")):
        for _ in range(2):
            with pytest.raises(OSError, match="full"):
                await renewal.renew_if_due()
    expires_at = read_certificate(config.credentials_directory).not_valid_after_utc.timestamp()
    assert read_home(cluster, "vault")["expires_at"] == expires_at


def read_home(cluster, node_id):
    url = f"{cluster.description.routers[0].admin_url}/registry/tables/homes"
    rows = json.loads(call_url(url, cluster.description.admin_token)[1])["rows"]
    return rows.get(node_id, {})
