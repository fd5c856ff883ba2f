"""Beyond loopback, no port of a router serves anything without TLS and a credential."""

import json
import shutil
from unittest import mock

import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from hearthline.config import ConfigError, load_config
from hearthline.deployment.admin_config import AdminConfig
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.router.admin.access import create_access_middleware
from hearthline.router.admin.application import _PUBLIC_PATHS
from hearthline.router.config import AdminToken, RouterConfig
from tests.support.generated_fleet import write_api_certificate
from tests.support.operations import invoke_command
from tests.support.operator_commands import EXAMPLE_PATH

ROUTER = {
    "router_id": "r",
    "metro": "m",
    "credentials_directory": "c",
    "journal": {"sqlite_path": "j"},
}
CERTIFICATE = {"api_certificate_path": "c.pem", "api_key_path": "k.pem"}


@pytest.mark.parametrize("host", ["0.0.0.0", "[::]", "10.0.0.1", "r1.internal"])
@pytest.mark.parametrize(
    ("key", "protection"),
    [
        ("api_address", CERTIFICATE),
        ("api_address", {"api_allows_plain_http": True}),
        ("admin_address", {"admin_tls": True}),
    ],
)
def test_router_refuses_plain_http_beyond_loopback(host, key, protection):
    table = ROUTER | {key: f"{host}:8000"}
    with pytest.raises(ConfigError, match=next(iter(protection))):
        load_config(None, RouterConfig, table)
    load_config(None, RouterConfig, table | protection)
    load_config(None, RouterConfig, ROUTER | {key: "[::1]:8000"})


def test_commands_send_no_token_in_plain_http_beyond_loopback():
    metros = [{"name": "m", "admin_urls": ["http://r1.internal:8500"]}]
    with pytest.raises(ConfigError, match="needs https"):
        load_config(None, AdminConfig, {"token_path": "t", "metros": metros})


@pytest.mark.parametrize("path", ["/metrics", "/status"])
@pytest.mark.parametrize(("host", "expected_status"), [("127.0.0.1", 200), ("10.0.0.1", 401)])
async def test_metrics_and_status_need_a_token_beyond_loopback(path, host, expected_status):
    async def answer(request):
        return web.Response()

    tokens = [AdminToken("prometheus", "read", hash_secret("secret"))]
    config = mock.Mock(admin_address=f"{host}:1", admin_tokens=tokens, admin_token_hashes=())
    application = web.Application(
        middlewares=[create_access_middleware(lambda: config, _PUBLIC_PATHS)]
    )
    application.router.add_get(path, answer)
    async with TestClient(TestServer(application)) as client:
        assert (await client.get(path)).status == expected_status
        assert (await client.get(path, headers={"Authorization": "Bearer secret"})).status == 200


def test_generated_fleet_has_a_token_for_prometheus_and_a_key_for_each_machine(tmp_path):
    write_api_certificate(tmp_path)
    (other_directory := tmp_path / "other").mkdir()
    write_api_certificate(other_directory)
    for name in ("fullchain.pem", "key.pem"):
        shutil.copy(other_directory / "api" / name, tmp_path / "api/denver/r2")
    invoke_command("deploy", "generate", shutil.copy(EXAMPLE_PATH, tmp_path))
    output_directory = tmp_path / "generated"
    key = (other_directory / "api/key.pem").read_text()
    holders = [each for each in output_directory.rglob("*.pem") if key in each.read_text()]
    assert holders == [output_directory / "machines/denver/r2/haproxy/certificate.pem"]
    (job,) = json.loads((output_directory / "prometheus/prometheus.yml").read_text())[
        "scrape_configs"
    ]
    secret = (
        output_directory / "prometheus" / job["authorization"]["credentials_file"]
    ).read_text()
    router = load_config(output_directory / "machines/denver/r1/router-0.toml", RouterConfig)
    assert AdminToken("prometheus", "read", hash_secret(secret.strip())) in router.admin_tokens
