"""An idle TLS connection keeps no buffer of the size of an earlier read."""

import asyncio
import contextlib
import http.client
import json
import os
import ssl

import psutil
import pytest
from msgspec.structs import replace

from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import CREDENTIAL_FILE, Authority
from hearthline.router.config import RouterConfig
from hearthline.testbed.cluster.local import DEFAULT_SCENARIO, resize_scenario, run_local_cluster
from hearthline.testbed.cluster.settings import ClusterSettings

CONNECTION_COUNT = 500
MAX_BYTES_PER_CONNECTION = 100 << 10
"""With the default limit of 10,000 connections, their total is below 1 GiB."""


def measure_bytes_per_connection(router, api_key, has_idle_connections):
    """Pins the calling thread and the router to one core, so that the router's reads are large."""
    process, cores = psutil.Process(router.pid), [min(os.sched_getaffinity(0))]
    for process_id in (0, router.pid):
        os.sched_setaffinity(process_id, cores)
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    body = json.dumps({"model": "absent", "messages": [{"role": "user", "content": "a" * 2**19}]})
    headers, initial_bytes = {"Authorization": f"Bearer {api_key}"}, process.memory_info().rss
    with contextlib.ExitStack() as stack:
        for _ in range(CONNECTION_COUNT):
            connection = http.client.HTTPSConnection(router.url.partition("//")[2], context=context)
            stack.callback(connection.close)
            try:
                connection.request("POST", "/v1/chat/completions", body, headers)
                connection.getresponse().read()
            except (ConnectionError, ssl.SSLEOFError):
                connection.close()
            if has_idle_connections:
                connection.close()
                connection.request("GET", "/healthz")
                connection.getresponse().read()
        return (process.memory_info().rss - initial_bytes) / CONNECTION_COUNT


async def measure_router(tmp_path, has_idle_connections):
    identity = Identity(role=Role.ROUTER, metro="metro", name="router")
    Authority.create(tmp_path / "authority").issue_credentials(tmp_path / "router", identity)
    path = tmp_path / "router" / CREDENTIAL_FILE

    def adjust_config(member_id, config):
        if isinstance(config, RouterConfig):
            return replace(
                config,
                api_certificate_path=path,
                api_key_path=path,
            )
        return config

    scenario = resize_scenario(DEFAULT_SCENARIO, 1, 1)
    settings = ClusterSettings(adjust_config=adjust_config)
    async with run_local_cluster(scenario, tmp_path / "cluster", settings, 0) as (_, cluster):
        return await asyncio.to_thread(
            measure_bytes_per_connection,
            cluster.routers[0],
            cluster.api_keys[0],
            has_idle_connections,
        )


@pytest.mark.parametrize("has_idle_connections", [False, True])
async def test_idle_tls_connections_are_small_after_large_bodies(tmp_path, has_idle_connections):
    assert await measure_router(tmp_path, has_idle_connections) < MAX_BYTES_PER_CONNECTION
