"""A generated fleet of an earlier release is upgraded by docs/upgrading.md. Its homes are not."""

import contextlib
import itertools
import json
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest

from hearthline.protocol.pki.credentials import hash_secret
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.commands import HEARTHLINE
from tests.support.generated_fleet import HOST, GeneratedFleet
from tests.support.operations import call_url
from tests.support.releases import extract_release
from tests.support.sdk import (
    assert_single_run,
    build_chat_request,
    build_response_request,
    fetch_text,
    join_text,
)
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("systemd-sysusers"),
    reason="`home install` needs root and systemd's tools",
)
METROS = ("east", "west")
TOKEN_COUNT = 20


class Customer:
    """The stock SDK with its default retries, and everything that it was told."""

    def __init__(self, fleet, api_key):
        self.clients = {
            metro: fleet.enter_context(
                openai.OpenAI(base_url=get_url(fleet, metro), api_key=api_key)
            )
            for metro in fleet.machines
        }
        self.texts, self.keyed_ids = {}, {}
        self._message_numbers = itertools.count()

    def stream_chat(self, metro, key=None):
        """The first message decides the metro."""
        messages = [{"role": "user", "content": key or f"Message {next(self._message_numbers)}"}]
        headers = {"Idempotency-Key": key} if key else {}
        request = build_chat_request(TOKEN_COUNT, messages=messages, extra_headers=headers)
        chunks = list(self.clients[metro].chat.completions.create(**request, stream=True))
        assert_single_run(text := join_text(chunks), TOKEN_COUNT)
        assert self.texts.setdefault(chunks[0].id, text) == text
        if key:
            assert self.keyed_ids.setdefault(key, chunks[0].id) == chunks[0].id
        return chunks[0].id

    def is_served_by(self, entry_metro, metro):
        with contextlib.suppress(openai.APIError):
            return self.stream_chat(entry_metro).startswith(f"req_{metro}_")

    @contextlib.contextmanager
    def stream_continuously(self, metro):
        """Fail if any stream fails."""
        is_done = threading.Event()

        def send_streams():
            while not is_done.is_set():
                self.stream_chat(metro)

        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(send_streams)
            try:
                yield
            finally:
                is_done.set()
            future.result()


def get_url(fleet, metro, router_index=0):
    return f"http://{HOST}:{fleet.machines[metro]['ports']['router_api'] + router_index}/v1"


def is_router_ready(fleet, metro, router_index):
    with contextlib.suppress(OSError):
        return call_url(get_url(fleet, metro, router_index).replace("/v1", "/readyz"))[0] == 200


def has_succeeded(run_command, *arguments):
    with contextlib.suppress(AssertionError):
        return run_command(*arguments)


def start_old_fleet(fleet, metros, machine_count=1, router_count=1, release="0.8.0"):
    """Each machine has routers and a replica. Clients call each metro's first machine."""
    fleet.program, fleet.machines, fleet.table["metros"] = extract_release(release), {}, []
    for metro in metros:
        keys = {"router_count": router_count, "is_replica": True, "enrols_homes": True}
        machines = [fleet.build_machine(f"{metro}{i}", **keys) for i in range(machine_count)]
        fleet.table["metros"].append({"name": metro, "weight": 1, "machines": machines})
        fleet.machines[metro] = machines[0]
        fleet.add_hardware(f"{metro}-home")
    fleet.generate_files()
    for metro, index in itertools.product(metros, range(machine_count)):
        fleet.start_units(f"{metro}/{metro}{index}", "(?:router|journal)")
    for metro in metros:
        wait_until(lambda metro=metro: run_journal_command(fleet, metro, "bootstrap"))
    wait_until(lambda: has_succeeded(fleet.run_admin_command, "tenant", "create", "acme"))
    for metro in metros:
        options = "--config", fleet.install_home(f"{metro}-home", metro)
        fleet.start_process(f"{metro}-watchdog", *fleet.program, "node", "watchdog", *options)
        fleet.start_process(f"{metro}-home", *fleet.program, "node", *options)
    # Release 0.8.0 refuses the first `model add` until the homes have had the time to link.
    arguments = "model", "add", MODEL, "--allow-field", "fake_*"
    wait_until(lambda: has_succeeded(fleet.run_admin_command, *arguments))
    return fleet.run_admin_command("key", "create", "acme").stdout.strip()


def run_journal_command(fleet, metro, name):
    path = fleet.get_bundle_directory(f"{metro}/{metro}0") / "journal.toml"
    return has_succeeded(fleet.run_command, "journal", "--config", path, name)


def restart_units(fleet, machine_id, *units):
    """A router drains, so the streams that another metro has forwarded to it finish."""
    for unit in units:
        (process := fleet.processes[f"{machine_id}/{unit}"]).terminate()
        process.wait(90)
    for unit in units:
        fleet.start_units(machine_id, unit)


def export_usage(fleet):
    fleet.run_admin_command("usage", "export", path := fleet.directory / "usage.jsonl")
    return [json.loads(line) for line in path.read_text().splitlines()]


def rotate_key_in_both_releases(fleet, tenant):
    """K1401. Follow docs/upgrading.md while only the first metro is upgraded; return the key."""
    api_key = fleet.run_admin_command("key", "rotate", tenant, exit_code=1).stdout.split()[0]
    fleet.program, options = extract_release("0.8.0"), ("--key-hash", hash_secret(api_key))
    fleet.run_admin_command("key", "rotate", tenant, "--metro", METROS[1], *options)
    fleet.program = HEARTHLINE
    return api_key


def check_keys(fleet, expected_statuses):
    for metro, (api_key, status) in itertools.product(METROS, expected_statuses.items()):
        call = f"{get_url(fleet, metro)}/models", api_key
        wait_until(lambda call=call, status=status: call_url(*call)[0] == status)


def test_each_metro_serves_while_the_other_is_upgraded(tmp_path):
    with GeneratedFleet(tmp_path) as fleet:
        api_key = start_old_fleet(fleet, METROS)
        revoked_key = fleet.run_admin_command("key", "create", "acme").stdout.strip()
        fleet.run_admin_command("key", "revoke", hash_secret(revoked_key))
        fleet.run_admin_command("tenant", "create", "beta")
        key_statuses = {fleet.run_admin_command("key", "create", "beta").stdout.strip(): 401}
        customer = Customer(fleet, api_key)
        for metro in METROS:
            wait_until(lambda metro=metro: customer.is_served_by("east", metro))
        for index in range(6):
            customer.stream_chat(METROS[index % 2], f"key-{index}")
        first_turn = customer.clients["east"].responses.create(**build_response_request())
        wait_until(lambda: export_usage(fleet))

        fleet.program = HEARTHLINE
        fleet.generate_files()
        for metro, other_metro in (METROS, METROS[::-1]):
            with customer.stream_continuously(other_metro):
                restart_units(fleet, f"{metro}/{metro}0", "router@0", "journal")
                wait_until(lambda metro=metro: customer.is_served_by(metro, metro))
            if metro == METROS[0]:
                key_statuses[rotate_key_in_both_releases(fleet, "beta")] = 200
            check_keys(fleet, key_statuses)
            for key, request_id in list(customer.keyed_ids.items()) if metro == METROS[0] else ():
                # A key stays with its metro's release, and the other release refuses it.
                own_metro, foreign_metro = METROS if f"_{metro}_" in request_id else METROS[::-1]
                customer.stream_chat(own_metro, key)
                with pytest.raises(openai.InternalServerError, match="503"):
                    customer.stream_chat(foreign_metro, key)

        for entry_metro, metro in (METROS, METROS[::-1]):
            wait_until(lambda pair=(entry_metro, metro): customer.is_served_by(*pair))
        for metro, client in customer.clients.items():
            assert call_url(f"{get_url(fleet, metro)}/models", revoked_key)[0] == 401
            request = build_response_request(previous_response_id=first_turn.id)
            usage = client.responses.create(**request).usage
            assert usage.input_tokens > first_turn.usage.total_tokens
        check_history(fleet, customer)


def test_metro_of_0_9_0_serves_through_an_upgrade_and_a_rollback(tmp_path):
    (metro,) = metros = METROS[:1]
    with GeneratedFleet(tmp_path) as fleet:
        api_key = start_old_fleet(fleet, metros, router_count=2, release="0.9.0")
        customer = Customer(fleet, api_key)
        client, conversation_ids, file_ids = customer.clients[metro], [], []
        wait_until(lambda: customer.is_served_by(metro, metro))
        for step, program in enumerate((HEARTHLINE, fleet.program)):
            customer.stream_chat(metro, f"key-{step}")
            conversation_ids.append(client.conversations.create().id)
            client.responses.create(**build_response_request(conversation=conversation_ids[-1]))
            file_ids.append(client.files.create(file=("a.jsonl", b"{}\n"), purpose="batch").id)
            fleet.program = program
            fleet.generate_files()
            restart_units(fleet, f"{metro}/{metro}0", "journal")
            for index in range(2):
                client.base_url = get_url(fleet, metro, 1 - index)
                wait_until(lambda: customer.is_served_by(metro, metro))
                with customer.stream_continuously(metro):
                    restart_units(fleet, f"{metro}/{metro}0", f"router@{index}")
                    wait_until(lambda index=index: is_router_ready(fleet, metro, index))
            check_history(fleet, customer)
            for conversation_id, file_id in zip(conversation_ids, file_ids, strict=True):
                assert len(client.conversations.items.list(conversation_id).data) == 2
                assert client.files.content(file_id).content == b"{}\n"


def test_migration_waits_until_every_replica_is_upgraded(tmp_path):
    """A replica of 0.8.0 would overwrite migrated outcomes. Old routers serve until the fence."""
    with GeneratedFleet(tmp_path) as fleet:
        customer = Customer(fleet, start_old_fleet(fleet, ["east"], machine_count=3))
        wait_until(lambda: customer.is_served_by("east", "east"))
        customer.stream_chat("east", "old-key")
        fleet.program = HEARTHLINE
        fleet.generate_files()
        restart_units(fleet, "east/east2", "router@0")
        for index in range(3):
            fleet.wait_for_log("east/east2/router@0", "upgrade and start every replica")
            wait_until(lambda: customer.is_served_by("east", "east"))
            assert "migrating" not in fleet.get_log_path("east/east2/router@0").read_text()
            restart_units(fleet, f"east/east{index}", "journal")
            wait_until(lambda: run_journal_command(fleet, "east", "status"))
        assert fleet.processes["east/east0/router@0"].wait(30) != 0
        fleet.start_units("east/east0", "router@0")
        wait_until(lambda: customer.is_served_by("east", "east"))
        check_history(fleet, customer)
        assert not list(tmp_path.glob("*-state/*/archived/*"))


def check_history(fleet, customer):
    """Each key gives its first request, each text is unchanged, and each stream is billed once."""
    for metro, client in customer.clients.items():
        for key in customer.keyed_ids:
            customer.stream_chat(metro, key)
        for request_id, text in customer.texts.items():
            assert fetch_text(client, request_id) == text
    wait_until(lambda: customer.texts.keys() <= {row["request_id"] for row in export_usage(fleet)})
    bills = [(row["request_id"], row["completion_tokens"]) for row in export_usage(fleet)]
    expected = [(request_id, TOKEN_COUNT) for request_id in customer.texts]
    assert sorted(each for each in bills if each[0] in customer.texts) == sorted(expected)
