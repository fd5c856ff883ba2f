"""`deploy install --restart` with new addresses, against a model of the machine's services."""

import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest
from cryptography import x509

from hearthline.config import ConfigError, load_config
from hearthline.deployment import bundle, configs, installer
from hearthline.objects.identity import IDENTITY_PATH
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.credentials import read_alternative_names
from hearthline.router.config import RouterConfig
from hearthline.testbed.simulator.objects import MemoryObjectStore
from tests.support.generated_fleet import write_api_certificate
from tests.support.operations import invoke_command
from tests.support.operator_commands import EXAMPLE_PATH, regenerate_files


class MachineModel:
    """Each service uses the addresses that its file had at its last start or reload."""

    def __init__(self, directory, machine_id, monkeypatch):
        self.router_addresses, self.proxy_addresses, self.replica_addresses = {}, {}, {}
        self.unrouted_counts = []
        """At each restart of a router: the others that HAProxy does not reach."""
        self._bundle_directory = directory / "generated/machines" / machine_id
        self._installer = installer.Installer(directory / "root", "server")
        self._installer.config_directory.mkdir(parents=True)
        self._installer._is_live = True
        self._active_units = set()
        self.objects = MemoryObjectStore()
        self.objects.database.write_object(IDENTITY_PATH, b"fleet", None)
        monkeypatch.setattr(installer, "_run_command", self._run_command)
        monkeypatch.setattr(installer, "_has_succeeded", self._has_succeeded)
        monkeypatch.setattr(installer, "_is_router_ready", lambda address: True)
        monkeypatch.setattr(installer, "S3ObjectStore", lambda config: self.objects)
        monkeypatch.setattr(installer, "_is_listening", lambda address: True)
        monkeypatch.setattr(installer, "_READY_TIMEOUT_S", -1)
        monkeypatch.setattr(installer, "_NEW_REPLICA_TIMEOUT_S", -1)
        self.install_bundle(should_restart=False)

    def install_bundle(self, should_restart):
        files = bundle.read_bundle(self._bundle_directory)
        self._installer.install_bundle(files, should_restart=should_restart)

    def _run_command(self, program, action, *units):
        for unit in units if action in ("start", "restart", "reload") else ():
            is_started = action == "restart" or unit not in self._active_units
            if is_started or (action == "reload" and unit == bundle.HAPROXY_UNIT):
                self._load_config(unit, is_restart=action == "restart")
            self._active_units.add(unit)

    def _load_config(self, unit, is_restart):
        directory = self._installer.config_directory
        if unit == bundle.HAPROXY_UNIT:
            servers = configs.parse_haproxy_servers(
                (directory / "haproxy/haproxy.cfg").read_bytes()
            )
            self.proxy_addresses = {index: each.decode() for index, each in servers.items()}
        elif unit == bundle.JOURNAL_UNIT:
            config = load_config(directory / "journal.toml", SupervisorConfig)
            self.replica_addresses = self.replica_addresses or read_replica_addresses(config)
            self.replica_addresses[config.name] = config.own_replica.client_address
        elif unit.startswith(bundle.ROUTER_UNIT_PREFIX):
            index = int(unit.removeprefix(bundle.ROUTER_UNIT_PREFIX).removesuffix(".service"))
            if is_restart:
                unrouted = self.router_addresses.items() - self.proxy_addresses.items()
                self.unrouted_counts.append(len(unrouted))
            config = load_config(directory / f"router-{index}.toml", RouterConfig)
            self.router_addresses[index] = config.api_address

    def _has_succeeded(self, *command):
        if command[1] == "is-active":
            return command[2] in self._active_units
        index = command.index("status")
        config = load_config(Path(command[index - 1].removeprefix("--config=")), SupervisorConfig)
        excluded_names = {flag.removeprefix("--exclude=") for flag in command[index + 1 :]}
        return all(
            self.replica_addresses.get(name) == address and self._has_valid_certificate(name)
            for name, address in read_replica_addresses(config).items()
            if name not in excluded_names
        )

    def _has_valid_certificate(self, name):
        """The running replica serves the installed certificate, which must name its host."""
        config = load_config(self._installer.config_directory / "journal.toml", SupervisorConfig)
        host = x509.DNSName(self.replica_addresses[name].rpartition(":")[0])
        return name != config.name or host in read_alternative_names(config.credentials_directory)


def read_replica_addresses(config):
    return {replica.name: replica.client_address for replica in config.replicas}


@pytest.fixture
def directory(tmp_path):
    write_api_certificate(tmp_path)
    invoke_command("deploy", "generate", shutil.copy(EXAMPLE_PATH, tmp_path))
    return tmp_path


def test_proxy_follows_each_router_to_its_new_port(directory, monkeypatch):
    machine = MachineModel(directory, "denver/r1", monkeypatch)
    regenerate_files(directory, '"r1",', '"r1", ports = { router_api = 9400 },')
    machine.install_bundle(should_restart=True)
    assert machine.unrouted_counts == [0, 0, 0]
    assert machine.proxy_addresses == machine.router_addresses
    assert machine.router_addresses[2] == "127.0.0.1:9402"


def test_new_router_port_is_refused_without_a_restart(directory, monkeypatch):
    machine = MachineModel(directory, "denver/r1", monkeypatch)
    regenerate_files(directory, '"r1",', '"r1", ports = { router_api = 9400 },')
    with pytest.raises(ConfigError, match="needs --restart"):
        machine.install_bundle(should_restart=False)
    assert machine.proxy_addresses == machine.router_addresses


@pytest.mark.parametrize("moved_name", ["j1", "j3"])
@pytest.mark.parametrize("is_pushed_first", [False, True])
def test_replica_restarts_when_one_gets_a_new_port(
    directory, monkeypatch, moved_name, is_pushed_first
):
    machine = MachineModel(directory, "denver/j1", monkeypatch)
    regenerate_files(
        directory, f'"{moved_name}",', f'"{moved_name}", ports = {{ journal = 3379 }},'
    )
    if is_pushed_first:
        machine.install_bundle(should_restart=False)
    machine.install_bundle(should_restart=True)
    assert machine.replica_addresses["j1"].endswith(":3379") is (moved_name == "j1")


@pytest.mark.parametrize("is_pushed_first", [False, True])
def test_replica_restarts_when_it_gets_a_new_host(directory, monkeypatch, is_pushed_first):
    machine = MachineModel(directory, "denver/j1", monkeypatch)
    regenerate_files(directory, '"j1",', '"j1", private_host = "new.denver.internal",')
    if is_pushed_first:
        machine.install_bundle(should_restart=False)
    machine.install_bundle(should_restart=True)
    assert "new.denver.internal" in machine.replica_addresses["j1"]


def test_replica_with_a_new_host_keeps_running_while_another_is_down(directory, monkeypatch):
    machine = MachineModel(directory, "denver/j1", monkeypatch)
    del machine.replica_addresses["j2"]
    regenerate_files(directory, '"j1",', '"j1", private_host = "new.denver.internal",')
    with pytest.raises(ConfigError, match="was not restarted"):
        machine.install_bundle(should_restart=True)


def test_replica_restarts_for_a_replacement_unless_another_is_down(directory, monkeypatch):
    machine = MachineModel(directory, "denver/j1", monkeypatch)
    regenerate_files(directory, '"j3",', '"j9",', "--revoke", "denver/j3")
    del machine.replica_addresses["j3"]
    address = machine.replica_addresses.pop("j2")
    with pytest.raises(ConfigError, match="was not restarted"):
        machine.install_bundle(should_restart=True)
    machine.replica_addresses["j2"] = address
    machine.install_bundle(should_restart=True)


def test_new_ports_on_two_replicas_at_once_are_refused(directory):
    path = directory / "fleet.toml"
    path.write_text(path.read_text().replace('"j1",', '"j1", ports = { journal = 3379 },', 1))
    output, changed = regenerate_files(
        directory, '"j2",', '"j2", ports = { journal = 3379 },', exit_code=2
    )
    assert "change one replica" in output
    assert changed == set()


@pytest.mark.parametrize("size_bytes", [20_000_000, 2_000_000_000])
def test_restarted_replica_gets_time_to_scan_its_database(directory, monkeypatch, size_bytes):
    machine = MachineModel(directory, "denver/j1", monkeypatch)
    config = load_config(machine._installer.config_directory / "journal.toml", SupervisorConfig)
    path = machine._installer.resolve_path(config.data_directory) / "etcd/member/snap/db"
    path.parent.mkdir(parents=True)
    with path.open("wb") as file:
        file.truncate(size_bytes)
    sleeps_s = []

    def is_journal_ready(_, is_before_restart):
        return is_before_restart or sum(sleeps_s) >= 400

    clock = SimpleNamespace(monotonic=lambda: sum(sleeps_s), sleep=sleeps_s.append)
    monkeypatch.setattr(installer, "time", clock)
    monkeypatch.setattr(installer, "_READY_TIMEOUT_S", 300)
    monkeypatch.setattr(installer.Installer, "_is_journal_ready", is_journal_ready)
    if size_bytes > 1e9:
        machine.install_bundle(should_restart=True)
        assert sum(sleeps_s) == 400
    else:
        with pytest.raises(ConfigError, match="is not ready 306 s after"):
            machine.install_bundle(should_restart=True)


def test_no_router_restarts_with_a_store_that_it_could_not_use(directory, monkeypatch):
    """K1398."""
    machine = MachineModel(directory, "denver/r1", monkeypatch)
    machine.objects.database.delete_object(IDENTITY_PATH)
    with pytest.raises(ConfigError, match="nothing was restarted"):
        machine.install_bundle(should_restart=True)
    assert not machine.unrouted_counts


def test_store_does_not_move_under_running_routers(directory, monkeypatch):
    """K1803."""
    machine = MachineModel(directory, "denver/r1", monkeypatch)
    regenerate_files(directory, 'bucket = "', 'bucket = "copy-')
    with pytest.raises(ConfigError, match="stop every router"):
        machine.install_bundle(should_restart=True)
    assert not machine.unrouted_counts


def test_replica_keeps_running_until_a_replacement_votes(directory, monkeypatch):
    """K1397."""
    machine = MachineModel(directory, "denver/j1", monkeypatch)
    del machine.replica_addresses["j3"]
    regenerate_files(directory, '"j3"', '"j4"', "--revoke", "denver/j3")
    voters_at_restart = []

    def load_unit(unit, is_restart):
        if unit == bundle.JOURNAL_UNIT:
            voters_at_restart.extend(machine.replica_addresses)

    def join_replacement(_):
        path = directory / "generated/machines/denver/j4/journal.toml"
        machine.replica_addresses = read_replica_addresses(load_config(path, SupervisorConfig))

    monkeypatch.setattr(machine, "_load_config", load_unit)
    monkeypatch.setattr(installer, "_is_listening", lambda address: False)
    with pytest.raises(ConfigError, match=f"{installer.DEFERRAL_MESSAGE}; push to j4"):
        machine.install_bundle(should_restart=True)
    monkeypatch.setattr(installer, "_is_listening", lambda address: True)
    monkeypatch.setattr(installer, "_READY_TIMEOUT_S", 60)
    monkeypatch.setattr(installer.time, "sleep", join_replacement)
    machine.install_bundle(should_restart=True)
    assert voters_at_restart == ["j1", "j2", "j4"]


def test_new_replica_that_cannot_join_yet_does_not_stop_the_push(directory, monkeypatch):
    """K2143."""
    machine = MachineModel(directory, "denver/j1", monkeypatch)
    with machine._installer._open_replica_disk().hold_lock():
        monkeypatch.setattr(installer, "_check_journal_status", lambda *_: False)
        machine.install_bundle(should_restart=True)
