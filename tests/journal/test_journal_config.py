"""Unsafe or inconsistent journal settings are refused before anything starts."""

import pytest

from hearthline.config import ConfigError, load_config
from hearthline.journal.config import JournalConfig
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import Authority
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.credentials import check_journal_credentials
from hearthline.replica.programs import check_etcd_version, find_etcd

REPLICA = {
    "name": "a",
    "client_address": "127.0.0.1:1",
    "peer_address": "127.0.0.1:2",
    "supervisor_address": "127.0.0.1:3",
}


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"name": "b"}, "`name` is b"),
        ({"replicas": [REPLICA] * 2}, "has 2 entries"),
        ({"replicas": [REPLICA] * 3}, "uses a twice"),
        ({"replicas": [REPLICA | {"peer_address": "127.0.0.1:1"}]}, "uses 127.0.0.1:1 twice"),
        ({"replicas": [REPLICA | {"peer_address": "a.example:2"}]}, "not a loopback address"),
        ({"election_timeout_ms": 100}, "at least 5"),
    ],
)
def test_bad_replica_config_names_its_cause(changes, message):
    table = {"name": "a", "data_directory": "data", "replicas": [REPLICA]} | changes
    with pytest.raises(ConfigError, match=message):
        load_config(None, SupervisorConfig, table)


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ({}, "exactly one"),
        ({"etcd_endpoints": ["127.0.0.1:1"]}, "etcd_endpoints"),
        ({"etcd_endpoints": ["http://a.example:1"]}, "not a loopback address"),
        ({"etcd_endpoints": ["https://a.example:1"]}, "credentials_directory"),
    ],
)
def test_bad_store_config_names_its_cause(table, message):
    with pytest.raises(ConfigError, match=message):
        load_config(None, JournalConfig, table)


@pytest.mark.parametrize("hosts", [[], ["127.0.0.1"]])
def test_credential_from_the_homes_authority_is_refused(tmp_path, hosts):
    identity = Identity(Role.JOURNAL, "a", "denver")
    Authority.create(tmp_path).issue_credentials(tmp_path / "a", identity, hosts)
    with pytest.raises(ConfigError, match="not a journal credential"):
        check_journal_credentials(tmp_path / "a")


def test_missing_etcd_is_a_config_error(tmp_path):
    with pytest.raises(ConfigError, match="install etcd"):
        find_etcd(str(tmp_path / "etcd"))


@pytest.mark.parametrize(
    ("output", "error"),
    [
        ("etcd Version: 3.6.18", None),
        ("etcd Version: 3.7.5", "is etcd 3.7.5, and Hearthline does not support etcd 3.7;"),
        ("etcd Version: 3.40.1", "does not support etcd 3.40;"),
        ("etcd Version: 3.3.25", "does not support etcd 3.3;"),
        ("hello", "printed no etcd version"),
    ],
)
async def test_untested_etcd_version_is_refused_by_name(tmp_path, output, error):
    (path := tmp_path / "etcd").write_text(f"#!/bin/sh\necho {output}\n")
    path.chmod(0o700)
    if error:
        with pytest.raises(ConfigError, match=error):
            await check_etcd_version(str(path))
    else:
        assert await check_etcd_version(str(path)) == "3.6"


async def test_etcd_without_tls_1_3_is_refused_only_with_tls(tmp_path):
    (path := tmp_path / "etcd").write_text("#!/bin/sh\necho etcd Version: 3.5.16\n")
    path.chmod(0o700)
    assert await check_etcd_version(str(path), has_tls=True) == "3.5"
    path.write_text("#!/bin/sh\necho etcd Version: 3.5.1\n")
    assert await check_etcd_version(str(path)) == "3.5"
    with pytest.raises(ConfigError, match="lacks TLS"):
        await check_etcd_version(str(path), has_tls=True)
