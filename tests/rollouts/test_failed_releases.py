"""Faulty releases and commands. `scripts/rollout-benchmark --release` has further faults."""

import contextlib
import http.client
import ssl

import msgspec
import pytest

from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import Authority
from hearthline.release.plan import PLAN_COPY_FILE, SignedPlan
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.rollouts import (
    build_agent_wheel,
    check_stop,
    corrupt_chunks,
    start_updated_fleet,
)
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with start_updated_fleet(tmp_path_factory.mktemp("fleet"), 2, is_managed=False) as fleet:
        yield fleet


def test_crashing_agent_reverts_although_its_updater_is_killed(fleet, tmp_path):
    agents = [fleet.find_process(node_id, "agent") for node_id in fleet.node_ids]
    fleet.start_rollout("--agent", build_agent_wheel(tmp_path, "99.0", "crashing"))
    (node_id,) = wait_until(lambda: [i for i in fleet.node_ids if fleet.read_state(i).trial])
    fleet.find_process(node_id, "updater").kill()
    check_stop(fleet, agents, "the agent exited 3 times", 1)


def test_corrupt_download_restarts_no_agent(fleet, tmp_path):
    agents = [fleet.find_process(node_id, "agent") for node_id in fleet.node_ids]
    wheels = build_agent_wheel(tmp_path, "99.1")
    profile = fleet.run_command("release", "publish", "--agent", wheels).strip()
    corrupt_chunks(fleet.cluster.state_directory)
    fleet.run_command("rollout", "start", profile)
    check_stop(fleet, agents, "is corrupt", 0)


def test_chunks_are_only_for_this_metros_homes(fleet, tmp_path):
    directory, router = fleet.cluster.state_directory, fleet.cluster.description.routers[0]
    authority = Authority.load(directory)
    for identity, expected_status in (
        (None, 403),
        (Identity(Role.NODE, "stranger", "elsewhere"), 403),
        (Identity(Role.ROUTER, "router", "local"), 403),
        (Identity(Role.NODE, "neighbour", "local"), 404),
    ):
        context = ssl.create_default_context(cadata=authority.certificate_pem.decode())
        context.check_hostname = False
        if identity:
            authority.issue_credentials(tmp_path, identity)
            context.load_cert_chain(tmp_path / "credential.pem")
        connection = http.client.HTTPSConnection(router.enrolment_address, context=context)
        with contextlib.closing(connection):
            connection.request("GET", f"/updates/chunks/{'0' * 64}")
            assert connection.getresponse().status == expected_status


def test_commands_name_the_cause_of_bad_input(fleet, tmp_path):
    (settings := tmp_path / "settings.toml").write_text("idle_watts = 0")
    (other_model := tmp_path / "other.gguf").write_text("other")
    (canaries := tmp_path / "canaries.json").write_text('[{"prompt": "Hi", "pattern": "."}]')
    publish, start = ("release", "publish"), ("rollout", "start")
    fleet.run_command(*publish, "--name", "v2", "--model", f"{MODEL}@v2", settings)
    fleet.run_command("model", "add", MODEL, "--canaries", canaries)
    stranger = "--authority-directory", Authority.create(tmp_path / "stranger").directory
    for arguments, exit_code, cause in (
        ((*publish, "--settings", settings), 2, "cannot set `idle_watts`"),
        ((*publish, "--agent", tmp_path), 2, "has 0 hearthline-*.whl"),
        ((*publish, "--engine", tmp_path), 2, "has no executable llama-server"),
        ((*publish, "--model", MODEL, settings), 2, "expected NAME@VERSION"),
        ((*publish, "--model", f"{MODEL}@v2", other_model), 2, "is another file in v2"),
        ((*start, "v3"), 1, "there is no profile v3"),
        ((*start, "v2", "--phases", "10%,50%"), 2, "end with 100%"),
        ((*start, "v2", "--max-unavailable", "5"), 2, "such as 5%"),
        ((*start, "v2", "--select", "metro=locl"), 2, "expected one of ['local']"),
        ((*start, "v2", *stranger), 1, "no root of this fleet has signed"),
        ((*start, "v2"), 1, "--version v2 --canaries FILE"),
    ):
        assert cause in fleet.run_command(*arguments, exit_code=exit_code)
    fleet.run_command("model", "add", MODEL, "--version", "v2", "--canaries", canaries)
    fleet.run_command(*start, "v2")
    assert "is not complete" in fleet.run_command(*start, "v2", exit_code=1)
    number = fleet.fetch_status()["number"]
    assert "already started" in fleet.run_command(*start, "v2", "--force")
    fleet.run_command(*start, "v2", "--force", "--soak-s", 700)
    (plan_path,) = fleet.cluster.state_directory.rglob(PLAN_COPY_FILE)
    rollouts = msgspec.json.decode(plan_path.read_bytes(), type=SignedPlan).decode_plan().rollouts
    assert [each.is_withdrawn for each in rollouts[number - 1 :]] == [True, False]
    fleet.run_command("rollout", "pause")
    assert fleet.fetch_status()["state"] == "paused"
    fleet.run_command("rollout", "rollback")
    assert fleet.wait_for_end()["state"] == "rolled back"
