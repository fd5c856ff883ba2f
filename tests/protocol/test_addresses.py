import pytest

from hearthline.config import ConfigError, load_config
from hearthline.protocol.addresses import split_address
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
