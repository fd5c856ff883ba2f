"""Measures the memory of a router's TLS connections."""

import asyncio
import contextlib
import http.client
import json
import os
import ssl

import psutil
from msgspec.structs import replace

from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import CREDENTIAL_FILE, Authority
from hearthline.router.config import RouterConfig
from hearthline.testbed.cluster.local import DEFAULT_SCENARIO, resize_scenario, run_local_cluster
from hearthline.testbed.cluster.settings import ClusterSettings

CONNECTION_COUNT = 2000
MEMORY_LIMIT_MIB = 128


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


async def measure_router(tmp_path, has_idle_connections=False):
    identity = Identity(role=Role.ROUTER, metro="metro", name="router")
    Authority.create(tmp_path / "authority").issue_credentials(tmp_path / "router", identity)
    path = tmp_path / "router" / CREDENTIAL_FILE

    def adjust_config(member_id, config):
        if isinstance(config, RouterConfig):
            return replace(
                config,
                api_certificate_path=path,
                api_key_path=path,
                api_memory_limit_mib=MEMORY_LIMIT_MIB,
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
