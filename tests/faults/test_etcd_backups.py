"""Backups of a cluster that has an etcd journal and the embedded object store."""

import pytest

from hearthline.replica.config import SupervisorConfig
from tests.support.cluster import SINGLE_REPLICA, override_config, start_cluster
from tests.support.operations import invoke_command
from tests.support.sdk import expect_error
from tests.support.usage_files import create_exported_response, export_usage


@pytest.mark.parametrize("is_store_lost", [False, True])
def test_backup_restores_the_embedded_object_store_only_if_that_is_lost(tmp_path, is_store_lost):
    def run_journal_command(*arguments, exit_code=0):
        return invoke_command("journal", "--config", config_path, *arguments, exit_code=exit_code)

    backup_path, usage_path = tmp_path / "backup", tmp_path / "usage"
    with start_cluster(tmp_path / "state", "etcd", scenario=SINGLE_REPLICA) as cluster:
        (config_path,) = cluster.state_directory.glob("*/journal.toml")
        store_path = cluster.state_directory / "object-store.db"
        first_id = create_exported_response(cluster, usage_path)
        run_journal_command("backup", backup_path)
        later_id = create_exported_response(cluster, usage_path)
        for router in cluster.description.routers:
            cluster.kill_member("router", router.id)
        if is_store_lost:
            for path in cluster.state_directory.glob("object-store.db*"):
                path.unlink()
            assert "has data" in run_journal_command("restore", backup_path, exit_code=2).output
            (tmp_path / "damaged").write_bytes(backup_path.read_bytes()[:-1])
            run_journal_command("restore", tmp_path / "damaged", "--accept-data-loss", exit_code=2)
            assert not store_path.exists()
            store_path.touch()
            run_journal_command("restore", backup_path, "--accept-data-loss", exit_code=2)
            store_path.unlink()
        output = run_journal_command("restore", backup_path, "--accept-data-loss").output
        assert ("Restored the object store" in output) == is_store_lost
        for router in cluster.description.routers:
            cluster.restart_member("router", router.id)
        cluster.wait_until_ready()
        with cluster.create_client().with_options(max_retries=8) as client:
            assert client.responses.retrieve(first_id).status == "completed"
            if is_store_lost:
                with expect_error(410, "request_lost"):
                    client.responses.retrieve(later_id)
                create_exported_response(cluster, tmp_path / "new-usage")
                export_usage(cluster, usage_path, exit_code=1)
            else:
                assert client.responses.retrieve(later_id).status == "completed"
                create_exported_response(cluster, usage_path)


def test_store_on_a_machine_without_a_replica_joins_the_backup(tmp_path):
    backup_path, usage_path = tmp_path / "backup", tmp_path / "usage"
    adjust_config = override_config(SupervisorConfig, object_store=None)
    with start_cluster(
        tmp_path / "state", "etcd", scenario=SINGLE_REPLICA, adjust_config=adjust_config
    ) as cluster:
        (config_path,) = cluster.state_directory.glob("*/journal.toml")
        paths = backup_path, cluster.state_directory / "object-store.db"
        response_id = create_exported_response(cluster, usage_path)
        result = invoke_command("journal", "--config", config_path, "backup", backup_path)
        assert "add-store" in result.stderr
        (tmp_path / "damaged").write_bytes(backup_path.read_bytes()[:-1])
        invoke_command("journal", "add-store", tmp_path / "damaged", paths[1], exit_code=2)
        invoke_command("journal", "restore-store", *paths, exit_code=2)
        invoke_command("journal", "add-store", *paths)
        invoke_command("journal", "add-store", *paths, exit_code=2)
        assert "Kept" in invoke_command("journal", "restore-store", *paths).output
        for router in cluster.description.routers:
            cluster.kill_member("router", router.id)
        for path in cluster.state_directory.glob("object-store.db*"):
            path.unlink()
        assert "Restored" in invoke_command("journal", "restore-store", *paths).output
        invoke_command(
            "journal", "--config", config_path, "restore", backup_path, "--accept-data-loss"
        )
        for router in cluster.description.routers:
            cluster.restart_member("router", router.id)
        cluster.wait_until_ready()
        with cluster.create_client().with_options(max_retries=8) as client:
            assert client.responses.retrieve(response_id).status == "completed"
