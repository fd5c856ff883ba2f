"""A cluster whose SQLite journal loses its files, or fills its disk."""

import contextlib

import openai
import pytest

from tests.support.cluster import start_cluster
from tests.support.operations import invoke_command
from tests.support.sdk import build_chat_request, expect_error
from tests.support.sqlite_journal import run_on_small_disk
from tests.support.usage_files import create_exported_response, export_usage
from tests.support.waiting import wait_until

FULL_DISK_SCRIPT = """
import base64, os, pathlib, sys, tempfile
import openai
from msgspec.structs import replace
from hearthline.router.config import RouterConfig
from hearthline.testbed.cluster.local import DEFAULT_SCENARIO
from tests.support.cluster import start_cluster
from tests.support.sdk import build_chat_request, build_response_request
from tests.support.waiting import wait_until

def move_journal(_, config):
    if not isinstance(config, RouterConfig):
        return config
    path = pathlib.Path(sys.argv[1]) / "journal.db"
    journal = replace(config.journal, sqlite_path=path, retention_s=15, stored_retention_s=15)
    return replace(config, journal=journal, object_store=None)  # By default on the same disk.

def get_status(call):
    try:
        return call() and 200
    except openai.APIStatusError as error:
        return error.status_code

def create_response():
    text = base64.b85encode(os.urandom(40_000)).decode()
    request = build_response_request(1, input=text, background=True)
    response_ids.append(client.responses.create(**request).id)

gpu_class = replace(DEFAULT_SCENARIO.gpu_classes[0], prefill_tokens_per_s=1e6)
scenario = replace(DEFAULT_SCENARIO, gpu_classes=(gpu_class,))
with (
    tempfile.TemporaryDirectory() as directory,
    start_cluster(pathlib.Path(directory), "sqlite", 4, 1, scenario, move_journal) as cluster,
    cluster.create_client() as client,
    cluster.create_client(tenant_index=1) as other_client,
):
    response_ids = []
    wait_until(lambda: get_status(create_response) == 503, interval_s=0)
    assert len(response_ids) > 10, len(response_ids)
    wait_until(lambda: get_status(lambda: client.responses.retrieve(response_ids[0])) == 410)
    create_completion = lambda: other_client.chat.completions.create(**build_chat_request())
    wait_until(lambda: get_status(create_completion) == 200)
"""


def create_completion(cluster, router_index):
    with cluster.create_client(router_index) as client, contextlib.suppress(openai.APIError):
        return client.chat.completions.create(**build_chat_request())


def test_outcomes_expire_on_a_full_disk_and_service_resumes(tmp_path):
    assert run_on_small_disk(tmp_path, FULL_DISK_SCRIPT) == ""


@pytest.mark.parametrize("is_store_lost", [False, True])
def test_backup_restores_the_embedded_object_store_only_if_that_is_lost(tmp_path, is_store_lost):
    with start_cluster(tmp_path / "state") as cluster:
        directory = cluster.state_directory
        arguments = tmp_path / "backup", "--sqlite-path", directory / "local.sqlite"
        first_id = create_exported_response(cluster, tmp_path / "usage")
        invoke_command("journal", "backup", *arguments)
        later_id = create_exported_response(cluster, tmp_path / "usage")
    for path in [*directory.glob("local.sqlite*"), *directory.glob("object-store.db*")]:
        if is_store_lost or path.name.startswith("local"):
            path.unlink()
    if is_store_lost:
        (directory / "object-store.db").touch()
        invoke_command("journal", "restore", *arguments, exit_code=2)
        (directory / "object-store.db").unlink()
    invoke_command("journal", "restore", *arguments)
    with start_cluster(tmp_path / "state") as cluster, cluster.create_client() as client:
        client = client.with_options(max_retries=8)
        assert client.responses.retrieve(first_id).status == "completed"
        if is_store_lost:
            with expect_error(410, "request_lost"):
                client.responses.retrieve(later_id)
            create_exported_response(cluster, tmp_path / "new-usage")
            export_usage(cluster, tmp_path / "usage", exit_code=1)
        else:
            assert client.responses.retrieve(later_id).status == "completed"
            create_exported_response(cluster, tmp_path / "usage")


def test_restore_of_a_lost_store_does_not_bill_the_backups_last_requests_again(tmp_path):
    """K20."""
    with start_cluster(tmp_path / "state") as cluster:
        directory = cluster.state_directory
        arguments = tmp_path / "backup", "--sqlite-path", directory / "local.sqlite"
        with cluster.create_client() as client:
            request = build_chat_request(1)
            request_ids = [client.chat.completions.create(**request).id for _ in range(20)]
        invoke_command("journal", "backup", *arguments)
        create_exported_response(cluster, tmp_path / "usage")
    for path in [*directory.glob("local.sqlite*"), *directory.glob("object-store.db*")]:
        path.unlink()
    invoke_command("journal", "restore", *arguments)
    with start_cluster(tmp_path / "state") as cluster:
        create_exported_response(cluster, tmp_path / "new-usage")
    records = (tmp_path / "usage").read_text() + (tmp_path / "new-usage").read_text()
    assert set(map(records.count, request_ids)) == {1}


def test_completions_after_a_restore_of_lost_files_survive_the_routers(create_cluster, tmp_path):
    cluster = create_cluster(journal="sqlite", node_count=2, router_count=2)
    journal_path = cluster.state_directory / "local.sqlite"
    arguments = tmp_path / "journal.backup", "--sqlite-path", journal_path
    assert create_completion(cluster, 0)
    invoke_command("journal", "backup", *arguments)
    for path in cluster.state_directory.glob("local.sqlite*"):
        path.unlink()
    invoke_command("journal", "restore", *arguments, "--accept-data-loss")
    completions = [wait_until(lambda i=i: create_completion(cluster, i % 2)) for i in range(8)]
    for router in cluster.description.routers:
        cluster.kill_member("router", router.id)
        cluster.restart_member("router", router.id)
        cluster.wait_until_ready()
        for router_index in range(2):
            with cluster.create_client(router_index) as client:
                for expected in completions:
                    assert client.chat.completions.retrieve(expected.id).choices == expected.choices
