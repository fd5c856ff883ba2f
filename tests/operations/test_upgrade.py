"""Upgrades of a cluster that the real release 0.6.0 started."""

import collections
import contextlib
import itertools
import json
import subprocess
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import openai
import psutil
import pytest

from hearthline.protocol.pki.credentials import hash_secret
from hearthline.testbed.cluster.description import read_description
from hearthline.testbed.cluster.entry_points import HEARTHLINE_COMMAND
from tests.support.operations import call_url, invoke_command, read_metrics, run_program
from tests.support.releases import extract_previous_release
from tests.support.waiting import wait_until

TOKEN_COUNT = 20


class Customer:
    """Uses the cluster in `directory`, and later checks everything that it was told."""

    def __init__(self, directory):
        self.directory, self.revoked_keys, self.completions = directory, [], {}
        self.description = read_description(directory)
        self._client = openai.OpenAI(api_key=self.description.api_keys[0], max_retries=0)
        self._counter = itertools.count()

    def run_command(self, *arguments, **options):
        return invoke_command(*arguments, "--state-dir", self.directory, **options)

    def revoke_new_key(self):
        self.revoked_keys.append(self.run_command("key", "create", "tenant-1").stdout.strip())
        self.run_command("key", "revoke", hash_secret(self.revoked_keys[-1]))

    def stream_chat(self, key=None):
        """Repeat one keyed request at the routers in turn, and return its ID."""
        key, routers, deadline = key or uuid.uuid4().hex, self.description.routers, time.time() + 60
        while True:
            url = routers[next(self._counter) % len(routers)].url
            try:
                chunks = list(
                    self._client.with_options(base_url=f"{url}/v1").chat.completions.create(
                        model=self.description.model,
                        messages=[{"role": "user", "content": "Hello"}],
                        max_tokens=TOKEN_COUNT,
                        stream=True,
                        extra_headers={"Idempotency-Key": key},
                    )
                )
                break
            except openai.APIError as error:
                assert getattr(error, "status_code", 503) in (429, 503) and time.time() < deadline
                time.sleep(0.05)
        result = chunks[0].id, "".join(c.delta.content or "" for e in chunks for c in e.choices)
        assert self.completions.setdefault(key, result) == result
        return result[0]

    @contextlib.contextmanager
    def generate_load(self):
        is_stopped = threading.Event()

        def stream_until_stopped():
            while not is_stopped.wait(0.1):
                self.stream_chat()

        with ThreadPoolExecutor() as executor:
            futures = [executor.submit(stream_until_stopped) for _ in range(3)]
            try:
                yield
            finally:
                is_stopped.set()
        for future in futures:
            future.result()

    def export_usage(self):
        path = self.directory / "usage.jsonl"
        self.run_command("usage", "export", path)
        return [json.loads(line) for line in path.read_text().splitlines()]

    def switch_format(self):
        routers = self.description.routers
        assert {read_metrics(router)["hearthline_journal_format",] for router in routers} == {1}
        self.run_command("registry", "upgrade")
        wait_until(lambda: {read_metrics(r)["hearthline_journal_format",] for r in routers} == {2})

    def check_history(self):
        last_id = self.stream_chat()
        wait_until(lambda: len(self.export_usage()) >= len(self.completions))
        for key in self.completions:
            self.stream_chat(key)
        rows = self.export_usage()
        billed = collections.Counter((row["request_id"], row["completion_tokens"]) for row in rows)
        assert billed == {(each, TOKEN_COUNT): 1 for each, _ in self.completions.values()}
        (last_row,) = (row for row in rows if row["request_id"] == last_id)
        assert last_row["key_id"] == hash_secret(self._client.api_key)[:12] and last_row["gpu_ms"]
        for router, api_key in itertools.product(self.description.routers, self.revoked_keys):
            assert call_url(f"{router.url}/v1/models", api_key)[0] == 401
        self._client.close()


@contextlib.contextmanager
def run_cluster(command, directory, journal, router_count=1):
    options = ["--state-dir", directory, "--journal", journal, "--port", 0]
    options += ["--nodes", 1, "--routers", router_count]
    with run_program([*command, "up", *options], directory.with_name("up.log")) as process:
        wait_until(lambda: (directory / "cluster.json").exists() or process.poll() is not None)
        assert process.poll() is None, directory.with_name("up.log").read_text()
        yield


def is_ready(router):
    with contextlib.suppress(OSError):
        return call_url(f"{router.url}/readyz")[0] == 200


@pytest.mark.parametrize("journal", ["sqlite"])
def test_stopped_journal_opens_whole(tmp_path, journal):
    directory = tmp_path / "state"
    with run_cluster(extract_previous_release(), directory, journal):
        customer = Customer(directory)
        customer.revoke_new_key()
        with customer.generate_load():
            wait_until(customer.export_usage)
    with run_cluster(HEARTHLINE_COMMAND, directory, journal):
        customer.description = read_description(directory)
        customer.run_command("registry", "upgrade")
        routers = customer.description.routers
        wait_until(lambda: {read_metrics(r)["hearthline_journal_format",] for r in routers} == {2})
        customer.check_history()


@pytest.mark.parametrize("journal", ["etcd"])
def test_rolling_upgrade_of_routers_loses_nothing(tmp_path, journal):
    directory, previous_command = tmp_path / "state", extract_previous_release()
    with run_cluster(previous_command, directory, journal, 2), contextlib.ExitStack() as stack:
        customer = Customer(directory)
        with customer.generate_load():
            wait_until(lambda: len(customer.completions) > 5)
            for router in customer.description.routers:
                customer.revoke_new_key()
                customer.export_usage()
                customer.run_command("registry", "upgrade", exit_code=1)
                process = psutil.Process(router.pid)
                process.terminate()
                process.wait(60)
                arguments = ["router", "--config", directory / router.id / "router.toml"]
                log_path = tmp_path / f"{router.id}.log"
                stack.enter_context(run_program([*HEARTHLINE_COMMAND, *arguments], log_path))
                wait_until(lambda router=router: is_ready(router))
            customer.switch_format()
            customer.revoke_new_key()
        customer.check_history()

        stack.close()
        result = subprocess.run([*previous_command, *arguments], capture_output=True, timeout=60)
        assert result.returncode and b"format version 2" in result.stderr
