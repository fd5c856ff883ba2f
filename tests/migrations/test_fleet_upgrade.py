"""A generated fleet of release 0.8.0 is upgraded one metro at a time. Its homes are not."""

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
            for metro in METROS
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


def get_url(fleet, metro):
    return f"http://{HOST}:{fleet.machines[metro]['ports']['router_api']}/v1"


def has_succeeded(run_command, *arguments):
    with contextlib.suppress(AssertionError):
        return run_command(*arguments)


def start_old_fleet(fleet):
    fleet.program = extract_release("0.8.0")
    keys = {"router_count": 1, "is_replica": True, "enrols_homes": True}
    fleet.machines = {metro: fleet.build_machine(f"{metro}1", **keys) for metro in METROS}
    fleet.table["metros"] = [
        {"name": metro, "weight": 1, "machines": [fleet.machines[metro]]} for metro in METROS
    ]
    for metro in METROS:
        fleet.add_hardware(f"{metro}-home")
    fleet.generate_files()
    for metro in METROS:
        fleet.start_units(f"{metro}/{metro}1", "(?:router|journal)")
    for metro in METROS:
        path = fleet.get_bundle_directory(f"{metro}/{metro}1") / "journal.toml"
        arguments = fleet.run_command, "journal", "--config", path, "bootstrap"
        wait_until(lambda arguments=arguments: has_succeeded(*arguments))
    wait_until(lambda: has_succeeded(fleet.run_admin_command, "tenant", "create", "acme"))
    for metro in METROS:
        options = "--config", fleet.install_home(f"{metro}-home", metro)
        fleet.start_process(f"{metro}-watchdog", *fleet.program, "node", "watchdog", *options)
        fleet.start_process(f"{metro}-home", *fleet.program, "node", *options)
    fleet.run_admin_command("model", "add", MODEL, "--allow-field", "fake_*")


def upgrade_metro(fleet, metro):
    """The router drains, so the streams that the other metro has forwarded to it finish."""
    for unit in ("router@0", "journal"):
        (process := fleet.processes[f"{metro}/{metro}1/{unit}"]).terminate()
        process.wait(60)
    fleet.start_units(f"{metro}/{metro}1", "(?:router|journal)")


def export_usage(fleet):
    fleet.run_admin_command("usage", "export", path := fleet.directory / "usage.jsonl")
    return [json.loads(line) for line in path.read_text().splitlines()]


def test_each_metro_serves_while_the_other_is_upgraded(tmp_path):
    with GeneratedFleet(tmp_path) as fleet:
        start_old_fleet(fleet)
        api_key, revoked_key = (
            fleet.run_admin_command("key", "create", "acme").stdout.strip() for _ in "ab"
        )
        fleet.run_admin_command("key", "revoke", hash_secret(revoked_key))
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
                upgrade_metro(fleet, metro)
                wait_until(lambda metro=metro: customer.is_served_by(metro, metro))

        for entry_metro, metro in (METROS, METROS[::-1]):
            wait_until(lambda pair=(entry_metro, metro): customer.is_served_by(*pair))
        for metro, client in customer.clients.items():
            assert call_url(f"{get_url(fleet, metro)}/models", revoked_key)[0] == 401
            for key in customer.keyed_ids:
                customer.stream_chat(metro, key)
            for request_id, text in customer.texts.items():
                assert (
                    client.chat.completions.retrieve(request_id).choices[0].message.content == text
                )
            request = build_response_request(previous_response_id=first_turn.id)
            assert (
                client.responses.create(**request).usage.input_tokens
                > first_turn.usage.total_tokens
            )
        wait_until(lambda: customer.texts.keys() <= {r["request_id"] for r in export_usage(fleet)})
        bills = [(row["request_id"], row["completion_tokens"]) for row in export_usage(fleet)]
        expected = [(request_id, TOKEN_COUNT) for request_id in customer.texts]
        assert sorted(each for each in bills if each[0] in customer.texts) == sorted(expected)
