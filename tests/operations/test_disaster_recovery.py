"""The runbook for the loss of every replica's disk, under running routers and homes."""

import json

import openai

from hearthline.protocol.pki.credentials import hash_secret
from hearthline.replica.backups import back_up_sqlite, restore_sqlite
from tests.support.operations import administer_cluster, call_url, invoke_command
from tests.support.sdk import build_chat_request
from tests.support.waiting import wait_until


def test_router_that_restarts_with_a_restore_revives_no_key(create_cluster, tmp_path):
    cluster = create_cluster(journal="sqlite", node_count=1, router_count=1)
    (router,), backup_path = cluster.description.routers, tmp_path / "journal.backup"
    (journal_path,) = cluster.state_directory.glob("*.sqlite")
    key = administer_cluster(cluster, "key", "create", "tenant-1").stdout.strip()
    back_up_sqlite(journal_path, backup_path)
    administer_cluster(cluster, "key", "revoke", hash_secret(key))
    cluster.kill_member("router", router.id)
    restore_sqlite(backup_path, journal_path, may_replace=True)
    cluster.restart_member("router", router.id)
    cluster.wait_until_ready()
    assert call_url(f"{router.url}/v1/models", key)[0] == 401


def test_restore_skips_and_repeats_no_usage_and_revives_no_key(create_cluster, tmp_path):
    cluster = create_cluster(journal="etcd", node_count=1, router_count=1)
    names, (router,) = (
        [replica.id for replica in cluster.description.journal],
        cluster.description.routers,
    )
    journal_command = "journal", "--config", cluster.state_directory / names[0] / "journal.toml"
    usage_path, backup_path = tmp_path / "usage.jsonl", tmp_path / "journal.backup"

    def complete_request():
        with cluster.create_client() as client:
            try:
                return client.chat.completions.create(**build_chat_request()).id
            except (openai.InternalServerError, openai.RateLimitError):
                return None

    def export_request_ids():
        administer_cluster(cluster, "usage", "export", usage_path)
        rows = map(json.loads, usage_path.read_text().splitlines())
        return [row["request_id"] for row in rows if row["status"] == "completed"]

    def get_key_status():
        return call_url(f"{router.url}/v1/models", key)[0]

    key = administer_cluster(cluster, "key", "create", "tenant-1").stdout.strip()
    saved_id = complete_request()
    invoke_command(*journal_command, "backup", backup_path)
    later_id = complete_request()
    wait_until(lambda: later_id in export_request_ids())
    assert get_key_status() == 200
    administer_cluster(cluster, "key", "revoke", hash_secret(key))
    wait_until(lambda: get_key_status() == 401)

    for name in names:
        cluster.kill_member("journal", name)
    for name in names:
        cluster.restart_member("journal", name, "empty")
    status_command = *journal_command, "status"
    wait_until(lambda: invoke_command(*status_command, exit_code=1).stdout.count("is empty") == 3)
    invoke_command(*journal_command, "restore", backup_path)

    new_id = wait_until(complete_request)
    assert get_key_status() == 401
    cluster.wait_until_ready()
    invoke_command(*status_command)
    with cluster.create_client() as client:
        for request_id in (saved_id, later_id):
            assert client.chat.completions.retrieve(request_id).choices[0].message.content
    wait_until(lambda: new_id in export_request_ids())
    assert sorted(export_request_ids()) == sorted([saved_id, later_id, new_id])
    cluster.kill_member("router", router.id)
    cluster.restart_member("router", router.id)
    cluster.wait_until_ready()
    assert get_key_status() == 401
