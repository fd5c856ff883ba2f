"""A certificate renewal and a rolling restart behind HAProxy, under load from the stock SDKs."""

import contextlib
import datetime
import ipaddress
import os
import select
import signal
import ssl
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx2
import openai
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from hearthline.protocol.addresses import split_address
from hearthline.testbed.cluster.local import DEFAULT_SCENARIO
from hearthline.testbed.cluster.ports import LOOPBACK_HOST, PortReservations
from hearthline.testbed.peers.haproxy import find_program
from tests.support.cluster import start_cluster
from tests.support.operations import call_url, run_program
from tests.support.sdk import assert_single_run, build_chat_request, join_text
from tests.support.waiting import wait_until

TOKENS_PER_S = 20
SHORT_TOKEN_COUNT = 8
NODE_DIRECTORY = Path(__file__).parents[1] / "e2e" / "node_sdk"

# The health checks have HAProxy's defaults: a router is down after three failures, 2 s apart.
HAPROXY_CONFIG = """\
global
  nbthread 1
  maxconn 500
defaults
  timeout connect 2s
  timeout client 11m
  timeout server 11m
  option redispatch
frontend status
  mode http
  bind {host}:{status_port}
  http-request return status 200 content-type text/plain lf-string "%[nbsrv(routers)]"
listen routers
  mode {mode}
  bind {host}:{port}
  option httpchk GET /readyz
  default-server check {tls_option} verify none
"""


def issue_certificate(path):
    """Write a self-signed certificate for loopback with its key, and return the certificate."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
    serial, day = x509.random_serial_number(), datetime.timedelta(days=1)
    name = x509.Name.from_rfc4514_string(f"CN={serial}")
    addresses = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(LOOPBACK_HOST))])
    builder = x509.CertificateBuilder(name, name, key.public_key(), serial, now - day, now + day)
    certificate = builder.add_extension(addresses, critical=False).sign(key, hashes.SHA256())
    pem = serialization.Encoding.PEM
    key_pem = key.private_bytes(
        pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    path.write_bytes(certificate.public_bytes(pem) + key_pem)
    return certificate.public_bytes(pem).decode()


def enable_tls(cluster, certificate_path):
    """The launcher checks routers over plain HTTP, so TLS begins after the start."""
    keys = f'api_certificate_path = "{certificate_path}"\napi_key_path = "{certificate_path}"\n'
    for router in cluster.description.routers:
        config_path = cluster.state_directory / router.id / "router.toml"
        config_path.write_text(keys + config_path.read_text())
        cluster.kill_member("router", router.id)
        cluster.restart_member("router", router.id)


@contextlib.contextmanager
def run_haproxy(directory, routers, mode):
    """Yield the API's base URL, and a function that waits until every router is up."""
    with contextlib.closing(PortReservations()) as ports:
        port, status_port = ports.reserve_free_port(), ports.reserve_free_port()
        scheme, tls_option = ("https", "check-ssl") if mode == "tcp" else ("http", "ssl")
        config = HAPROXY_CONFIG.format(
            host=LOOPBACK_HOST, port=port, status_port=status_port, mode=mode, tls_option=tls_option
        )
        config += "".join(f"  server {r.id} {r.url.removeprefix('http://')}\n" for r in routers)
        (config_path := directory / "haproxy.cfg").write_text(config)

        def are_routers_up():
            with contextlib.suppress(OSError):
                return int(call_url(f"http://{LOOPBACK_HOST}:{status_port}")[1]) == len(routers)

        with run_program([*find_program(), "-db", "-f", config_path], directory / "haproxy.log"):
            yield f"{scheme}://{LOOPBACK_HOST}:{port}/v1", lambda: wait_until(are_routers_up)


def run_calls(client, is_stopping, token_count, pause_s):
    """Return the result of each call of one client. The SDK reuses no stream's connection."""
    results, messages = [], [{"role": "user", "content": "word " * 1000}]
    request = build_chat_request(token_count, messages=messages)
    with client:
        while not (results and is_stopping.wait(pause_s)):
            try:
                if pause_s > 1:
                    text = client.chat.completions.create(**request).choices[0].message.content
                else:
                    text = join_text(client.chat.completions.create(**request, stream=True))
                assert_single_run(text, token_count)
                results.append("completed")
            except openai.APIError as error:
                results.append(error.code or repr(error))
    return results


@contextlib.contextmanager
def generate_load(description, base_url, trust_path, stream_s, client_count):
    """Yield a `Counter` of the results, which is complete after the block."""
    results, is_stopping, api_key = Counter(), threading.Event(), description.api_keys[0]
    token_counts = sorted([SHORT_TOKEN_COUNT, int(stream_s * TOKENS_PER_S)] * client_count)
    clients = [(count, 0.05, {}) for count in token_counts]
    # The SDKs of other languages keep an idle connection for over a minute.
    limits = httpx2.Limits(keepalive_expiry=90)
    clients += [(SHORT_TOKEN_COUNT, 9 + index / 2, {"limits": limits}) for index in range(4)]
    with ThreadPoolExecutor(len(clients)) as pool, contextlib.ExitStack() as stack:
        if (NODE_DIRECTORY / "node_modules").exists():
            variables = {"OPENAI_BASE_URL": base_url, "OPENAI_API_KEY": api_key}
            node = subprocess.Popen(
                ["node", NODE_DIRECTORY / "load.mjs", description.model, *map(str, token_counts)],
                env=os.environ | variables | {"NODE_EXTRA_CA_CERTS": trust_path},
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            stack.callback(lambda: results.update(node.communicate()[0].splitlines()))
            select.select([node.stdout], [], [])  # Its long streams must precede the restart.
        stack.callback(is_stopping.set)
        futures = []
        for token_count, pause_s, options in clients:
            context = ssl.create_default_context(cafile=trust_path)
            http_client = openai.DefaultHttpxClient(verify=context, **options)
            client = openai.OpenAI(
                base_url=base_url, api_key=api_key, max_retries=0, http_client=http_client
            )
            futures.append(pool.submit(run_calls, client, is_stopping, token_count, pause_s))
            time.sleep(0.1)
        yield results
    results.update(result for future in futures for result in future.result())


def run_deploy(directory, *, mode, journal, router_count, restart_count, stream_s):
    """Return a `Counter` of the streams' results. Routers have their default settings."""
    gpu_class = replace(
        DEFAULT_SCENARIO.gpu_classes[0],
        slots=16,
        prefill_tokens_per_s=100_000,
        decode_tokens_per_s=TOKENS_PER_S,
        decode_slowdown_per_stream=0,
    )
    scenario = replace(DEFAULT_SCENARIO, gpu_classes=(gpu_class,))
    path, next_path, trust_path = (directory / f"{name}.pem" for name in ("api", "next", "trust"))
    renewed = issue_certificate(next_path)
    trust_path.write_text(issue_certificate(path) + renewed)
    with start_cluster(
        directory / "cluster", journal, router_count, router_count, scenario
    ) as cluster:
        routers = cluster.description.routers
        enable_tls(cluster, path)
        for router in routers:
            wait_until_ready(router, trust_path)
        with run_haproxy(directory, routers, mode) as (base_url, wait_for_routers):
            wait_for_routers()
            with generate_load(
                cluster.description, base_url, trust_path, stream_s, 2 * router_count - 1
            ) as results:
                next_path.replace(path)
                for router in routers:
                    cluster.find_router_process(router.id).send_signal(signal.SIGHUP)
                    address = split_address(router.url.removeprefix("http://"))
                    wait_until(lambda a=address: ssl.get_server_certificate(a) == renewed)
                for router in routers[:restart_count]:
                    process = cluster.find_router_process(router.id)
                    process.send_signal(signal.SIGTERM)
                    # A connection from before the drain may carry one more stream.
                    cluster.wait_for_exit(process, 2 * stream_s + 30)
                    cluster.restart_member("router", router.id)
                    wait_until_ready(router, trust_path)
                    wait_for_routers()
    return results


def wait_until_ready(router, trust_path):
    url = f"{router.url.replace('http', 'https')}/readyz"
    context = ssl.create_default_context(cafile=trust_path)

    def is_ready():
        with contextlib.suppress(httpx2.TransportError):
            return httpx2.get(url, verify=context).is_success

    wait_until(is_ready)
