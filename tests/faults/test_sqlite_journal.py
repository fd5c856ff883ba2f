"""A cluster whose SQLite journal loses its files."""

import contextlib

import openai

from tests.support.operations import invoke_command
from tests.support.sdk import build_chat_request
from tests.support.waiting import wait_until


def create_completion(cluster, router_index):
    with cluster.create_client(router_index) as client, contextlib.suppress(openai.APIError):
        return client.chat.completions.create(**build_chat_request())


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
