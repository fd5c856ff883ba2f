import asyncio
import shutil
from pathlib import Path

import pytest

from hearthline.config import ConfigError, load_config
from hearthline.deployment.fleet_file import FleetFile
from hearthline.objects.config import ObjectStoreConfig
from hearthline.objects.s3 import read_credentials
from hearthline.objects.sqlite import SqliteObjectStore
from hearthline.router.config import RouterConfig
from tests.support.generated_fleet import write_api_certificate
from tests.support.operations import invoke_command
from tests.support.operator_commands import EXAMPLE_PATH
from tests.support.s3 import SECRET

S3_TABLE = {"endpoint": "https://127.0.0.1:1", "bucket": "bucket", "credentials_path": "file"}
CREDENTIALS = "[default]\naws_access_key_id = id\naws_secret_access_key = a%b/c+d=\n"


@pytest.mark.parametrize(
    ("table", "cause"),
    [
        ({}, "exactly one"),
        (S3_TABLE | {"sqlite_path": "file"}, "exactly one"),
        ({"sqlite_path": "file", "bucket": "bucket"}, "excludes"),
        (S3_TABLE | {"credentials_path": None}, "needs `bucket` and `credentials_path`"),
        (S3_TABLE | {"endpoint": "http://s3.example"}, "must use https"),
        (S3_TABLE | {"endpoint": "https://s3.example/bucket"}, "endpoint"),
        (S3_TABLE | {"prefix": "a" * 100 + "/../b"}, "prefix"),
    ],
)
def test_invalid_table_names_the_cause(table, cause):
    with pytest.raises(ConfigError, match=cause):
        load_config(None, ObjectStoreConfig, table)


@pytest.mark.parametrize(
    "text",
    [
        CREDENTIALS,
        "\ufeff" + CREDENTIALS.replace("\n", " \r\n"),
        "# A comment\n" + CREDENTIALS.replace("default", "hearthline").replace(" = ", "=").strip(),
        "[other]\naws_access_key_id = other\n\n" + CREDENTIALS,
    ],
)
def test_credentials_load_as_people_save_them(tmp_path, text):
    (path := tmp_path / "credentials").write_bytes(text.encode())
    assert read_credentials(path) == ("id", "a%b/c+d=")


@pytest.mark.parametrize("text", ["", "a%b/c+d=", CREDENTIALS.replace("= id", "=")])
def test_invalid_credentials_are_refused_without_quoting_them(tmp_path, text):
    (path := tmp_path / "credentials").write_text(text)
    with pytest.raises(ConfigError, match="aws_access_key_id") as raised:
        read_credentials(path)
    assert "a%b" not in str(raised.value)


def test_generated_fleet_gives_the_credentials_only_to_machines_with_routers(tmp_path):
    write_api_certificate(tmp_path)
    invoke_command("deploy", "generate", shutil.copy(EXAMPLE_PATH, tmp_path))
    machines = tmp_path / "generated/machines"
    config = load_config(machines / "denver/r1/router-0.toml", RouterConfig).resolve_object_store()
    assert read_credentials(config.credentials_path) == ("key-of-denver", SECRET)
    assert config.credentials_path.is_relative_to(machines / "denver/r1")
    policy = (tmp_path / "generated/object-store/denver-policy.json").read_text()
    options = "--metro", "denver", "--bucket", "hearthline"
    assert policy == invoke_command("credentials", "print-store-policy", *options).stdout
    assert not (machines / "denver/j1/object-store").exists()
    assert "[object_store]" in (machines / "boulder/m1/journal.toml").read_text()


def test_fleet_file_refuses_one_credential_for_several_metros(tmp_path):
    (path := tmp_path / "fleet.toml").write_text(EXAMPLE_PATH.read_text().replace("-{metro}", ""))
    with pytest.raises(ConfigError, match=r"must contain \{metro\}"):
        load_config(path, FleetFile)


def test_fleet_needs_s3_only_for_routers_on_several_hosts(tmp_path):
    before, _, after = EXAMPLE_PATH.read_text().partition("[object_store]")
    (path := tmp_path / "fleet.toml").write_text(before + after.partition("\n\n")[2])
    with pytest.raises(ConfigError, match="routers on 7 hosts need an S3 service"):
        load_config(path, FleetFile)
    machine = {"name": "m", "router_count": 2, "is_replica": True, "enrols_homes": True}
    metros = [{"name": "denver", "weight": 1, "machines": [machine]}]
    fleet = load_config(path, FleetFile, {"metros": metros, "entries": []})
    assert fleet.resolve_object_store().sqlite_path == Path("/var/lib/hearthline/object-store.db")


def test_bootstrap_refuses_a_store_that_ignores_conditions(tmp_path, monkeypatch):
    async def ignore_condition(self, path, data, version):
        await asyncio.sleep(0)
        return True

    monkeypatch.setattr(SqliteObjectStore, "write_object", ignore_condition)
    addresses = [
        f'{kind}_address = "127.0.0.1:{port}"'
        for port, kind in enumerate(("client", "peer", "supervisor"), 1)
    ]
    lines = ['name = "a"', 'data_directory = "data"', "[[replicas]]", 'name = "a"', *addresses]
    lines += ["[object_store]", 'sqlite_path = "objects.sqlite"']
    (path := tmp_path / "journal.toml").write_text("\n".join(lines))
    result = invoke_command("journal", "--config", path, "bootstrap", exit_code=2)
    assert "conditional writes are not atomic" in result.output
