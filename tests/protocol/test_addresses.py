import pytest

from hearthline.config import ConfigError, load_config
from hearthline.protocol.addresses import split_address
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.tls_network import TlsNetwork
from hearthline.router.config import RouterConfig

ROUTER_KEYS = {
    "router_id": "router",
    "metro": "denver",
    "credentials_directory": "credentials",
    "journal": {"sqlite_path": "journal.sqlite"},
}


def test_address_splits_into_host_and_port():
    assert split_address("localhost:65535") == ("localhost", 65535)
    assert split_address("[::1]:0") == ("::1", 0)


@pytest.mark.parametrize(
    "keys",
    [
        {"api_address": "127.0.0.1:84000"},
        {"admin_address": "127.0.0.1:84000"},
        {"link_address": "127.0.0.1:84000"},
        {"metros": [{"name": "other", "link_addresses": ["127.0.0.1:84000"]}]},
        {"journal": {"etcd_endpoints": ["http://127.0.0.1:84000"]}},
    ],
)
def test_port_above_65535_is_refused_and_not_truncated(keys):
    with pytest.raises(ConfigError, match="port 84000"):
        load_config(None, RouterConfig, ROUTER_KEYS | keys)


@pytest.mark.parametrize(
    "keys",
    [
        {"advertised_link_address": "r1..example:8600"},
        {"metros": [{"name": "other", "link_addresses": [f"{'a' * 64}.example:8600"]}]},
    ],
)
def test_host_that_cannot_be_resolved_by_its_form_is_refused(keys):
    with pytest.raises(ConfigError, match="DNS label"):
        load_config(None, RouterConfig, ROUTER_KEYS | keys)


async def test_dial_of_a_malformed_host_fails_like_any_other(tmp_path):
    Authority.create(tmp_path).issue_credentials(tmp_path, Identity(Role.ROUTER, "r1", "denver"))
    with pytest.raises(OSError, match="not a valid address"):
        await TlsNetwork(tmp_path).dial("r1..invalid:8600", print)


@pytest.mark.parametrize("key", ["weight", "requests_per_s"])
def test_infinite_limit_of_a_seed_is_refused(key):
    tenant = {"name": "acme", "key_hashes": [], key: float("inf")}
    with pytest.raises(ConfigError, match=key):
        load_config(None, RouterConfig, ROUTER_KEYS | {"tenants": [tenant]})
