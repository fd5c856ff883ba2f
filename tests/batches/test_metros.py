"""A batch that an entry feeds to two metros of real processes."""

import pytest
from msgspec.structs import replace

from hearthline.protocol.pki.credentials import hash_secret
from hearthline.protocol.request_ids import parse_metro
from hearthline.registry.state import KEY_ID_LENGTH
from hearthline.testbed.scenario import Metro
from tests.support.batches import (
    CHAT_PATH,
    assert_billed_once,
    build_line,
    connect_object_store,
    create_batch,
    encode_lines,
    read_results,
    upload_file,
    wait_for_batch,
    wait_for_progress,
)
from tests.support.cluster import start_cluster
from tests.support.operations import TWO_METROS, administer_cluster
from tests.support.sdk import expect_error


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The routers are those of `entry`, `east` and `west`."""
    metros = (Metro(name="entry", nodes=0), *TWO_METROS.metros)
    scenario = replace(TWO_METROS, metros=metros, forwarding=True)
    with start_cluster(tmp_path_factory.mktemp("batch-metros"), scenario=scenario) as cluster:
        yield cluster


def list_metros(client, batch):
    results = read_results(client, batch.output_file_id).values()
    return {parse_metro(each["response"]["request_id"]) for each in results}


def test_any_metro_serves_each_call_and_both_run_lines(cluster):
    entry, east, west = (
        cluster.create_client(index).with_options(max_retries=3) for index in range(3)
    )
    file = upload_file(entry, encode_lines(build_line(index, 10) for index in range(200)))
    batch = east.batches.create(input_file_id=file.id, endpoint=CHAT_PATH, completion_window="24h")
    with connect_object_store(cluster) as connection:
        (data,) = connection.execute(
            "SELECT data FROM objects WHERE path GLOB '*/queue/*'"
        ).fetchone()
    assert east.api_key.encode() not in data
    batch = wait_for_batch(west, batch)
    assert batch.request_counts.completed == 200
    assert list_metros(west, batch) == {"east", "west"}
    assert_billed_once(cluster, west, batch)
    west_file = upload_file(west, b"")
    file_ids = [each.id for each in east.files.list(limit=1)]
    assert file_ids == [west_file.id, batch.output_file_id, file.id]
    with expect_error(404, "file_not_found"):
        cluster.create_client(1, tenant_index=1).files.content(batch.output_file_id)
    assert east.files.delete(file.id).deleted


def test_lines_follow_their_key_and_tenant(cluster):
    administer_cluster(cluster, "tenant", "create", "fixed")
    api_key = administer_cluster(cluster, "key", "create", "fixed").stdout.split()[0]
    administer_cluster(cluster, "forwarding", "set", "--tenant", "fixed=west")
    client = cluster.create_client().with_options(api_key=api_key, max_retries=8)
    batch = create_batch(client, [build_line(index, 10) for index in range(2000)])
    wait_for_progress(client, batch)
    other_key = administer_cluster(cluster, "key", "create", "fixed").stdout.split()[0]
    administer_cluster(cluster, "key", "revoke", key_id := hash_secret(api_key)[:KEY_ID_LENGTH])
    client = client.with_options(api_key=other_key)
    batch = wait_for_batch(client, batch)
    (error,) = batch.errors.data
    assert (batch.status, error.code) == ("failed", "invalid_api_key")
    assert key_id in error.message
    errors = read_results(client, batch.error_file_id)
    assert {(each["error"]["code"], each["error"]["message"]) for each in errors.values()} == {
        (error.code, error.message)
    }
    outputs = read_results(client, batch.output_file_id)
    assert len(outputs) + len(errors) == len(outputs | errors) == 2000
    assert list_metros(client, batch) == {"west"}
    assert_billed_once(cluster, client, batch)


def test_batch_outlasts_a_metro(cluster):
    client = cluster.create_client(tenant_index=1)
    batch = create_batch(client, [build_line(index, 10) for index in range(200)])
    wait_for_progress(client, batch)
    cluster.kill_member("router", router_id := cluster.description.routers[2].id)
    batch = wait_for_batch(client, batch)
    assert batch.request_counts.completed == 200
    assert [each.id for each in client.batches.list()] == [batch.id]
    cluster.restart_member("router", router_id)
    cluster.wait_until_ready()
    assert_billed_once(cluster, client, batch)
