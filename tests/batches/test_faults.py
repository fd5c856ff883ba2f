"""A batch on real processes, through the failures of its feeder and of the object store."""

import contextlib
import signal
import socket
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

import httpx2
import pytest
from msgspec.structs import replace

from hearthline.objects.config import DEFAULT_SQLITE_NAME
from hearthline.router.config import BatchLimits, RouterConfig
from hearthline.testbed.cluster.local import DEFAULT_SCENARIO
from hearthline.testbed.scenario import Journal
from tests.support.batches import (
    assert_billed_once,
    build_line,
    connect_object_store,
    create_batch,
    find_feeder_index,
    read_results,
    upload_file,
    wait_for_batch,
    wait_for_progress,
)
from tests.support.cluster import override_config, start_cluster
from tests.support.sdk import expect_error

LINE_COUNT = 250


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The open bill of a direct call would last for 1 s."""
    scenario = replace(DEFAULT_SCENARIO, journal=Journal(retention_s=1))
    limits = override_config(RouterConfig, batch_limits=BatchLimits(64, 2))
    directory = tmp_path_factory.mktemp("batch-faults")
    with start_cluster(directory, node_count=2, scenario=scenario, adjust_config=limits) as cluster:
        yield cluster


def start_batch(cluster, token_count=8):
    client = cluster.create_client()
    batch = create_batch(client, [build_line(index, token_count) for index in range(LINE_COUNT)])
    return wait_for_progress(client, batch)


def find_feeder(cluster):
    """Return the feeder's ID, and a client of the other router."""
    index = find_feeder_index(cluster)
    client = cluster.create_client(router_index=1 - index).with_options(max_retries=8)
    return cluster.description.routers[index].id, client


def assert_completed_once(cluster, client, batch):
    batch = wait_for_batch(client, batch)
    assert (batch.status, batch.request_counts.completed) == ("completed", LINE_COUNT)
    assert len(read_results(client, batch.output_file_id)) == LINE_COUNT
    cluster.wait_until_ready()
    assert_billed_once(cluster, client, batch)


def test_feeder_is_paused_and_killed_and_drained(cluster):
    batch = start_batch(cluster, token_count=30)
    feeder_id, client = find_feeder(cluster)
    with contextlib.ExitStack() as stack:  # A router that is paused in a commit blocks all (K27).
        for path in (
            cluster.state_directory / each for each in (DEFAULT_SQLITE_NAME, "local.sqlite")
        ):
            connection = stack.enter_context(contextlib.closing(sqlite3.connect(path, timeout=30)))
            connection.execute("BEGIN IMMEDIATE")
        cluster.pause_member("router", feeder_id)
        time.sleep(0.1)
    time.sleep(0.5)  # For a commit that is on its way.
    wait_for_progress(client, batch)
    cluster.resume_member("router", feeder_id)
    cluster.wait_until_ready()
    for is_drained in (False, True):
        feeder_id, client = find_feeder(cluster)
        if is_drained:
            (process := cluster.find_router_process(feeder_id)).send_signal(signal.SIGTERM)
            wait_for_progress(client, batch)
        cluster.kill_member("router", feeder_id)
        cluster.restart_member("router", feeder_id)
        cluster.wait_until_ready()
    assert process.exit_code is not None
    assert_completed_once(cluster, client, batch)


def test_store_stalls_during_a_batch_and_an_upload(cluster):
    batch, client = start_batch(cluster), cluster.create_client()
    with connect_object_store(cluster) as connection, ThreadPoolExecutor() as executor:
        connection.execute("BEGIN IMMEDIATE")
        time.sleep(2)
        # As for HAProxy's `tcp-ut 2s`, the connection ends if the router reads nothing.
        options = [(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 2000)]
        http_client = httpx2.Client(transport=httpx2.HTTPTransport(socket_options=options))
        uploader = client.with_options(http_client=http_client)
        upload = executor.submit(upload_file, uploader, bytes(30 << 20))
        time.sleep(4)
        connection.execute("ROLLBACK")
        assert upload.result().bytes == 30 << 20
    assert_completed_once(cluster, client, batch)


def test_limits_of_a_tenant(cluster):
    client = cluster.create_client(tenant_index=1)
    file = upload_file(client, bytes(40 << 20))
    with expect_error(429, "storage_limit_exceeded"):
        upload_file(client, bytes(40 << 20))
    client.files.delete(file.id)
    upload_file(client, bytes(40 << 20))
    batches = [create_batch(client, [build_line(0, 5000)]) for _ in range(2)]
    with expect_error(429, "batch_limit_exceeded"):
        create_batch(client, [build_line(0)])
    for batch in batches:
        client.batches.cancel(batch.id)
        assert wait_for_batch(client, batch).status == "cancelled"
