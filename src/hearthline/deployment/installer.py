"""Installs a bundle on the machine that runs this, through systemd's own tools."""

import asyncio
import contextlib
import http.client
import os
import socket
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Literal

import msgspec
from cryptography import x509

from hearthline.config import ConfigError, load_config
from hearthline.deployment import bundle, configs
from hearthline.objects.config import ObjectStoreConfig
from hearthline.objects.identity import IDENTITY_PATH
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.objects.s3 import S3ObjectStore
from hearthline.protocol.addresses import split_address
from hearthline.protocol.files import update_private_file, write_private_file
from hearthline.protocol.pki.certificates import is_signed_by
from hearthline.protocol.pki.credentials import AUTHORITY_FILE
from hearthline.protocol.pki.trust import TRUST_FILE, TrustList
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.disk import ReplicaDisk
from hearthline.router.config import RouterConfig

DEFERRAL_MESSAGE = "was not restarted, because the new replica has not started"
"""`deploy push` repeats an installation that fails with this, after those of the other machines."""

_READY_TIMEOUT_S = 300.0
_SCAN_TIMEOUT_S_PER_GB = 300.0
"""Added for a replica, whose start scans its own database and possibly the others'."""
_NEW_REPLICA_TIMEOUT_S = 10.0
_NEW_ROUTER_TIMEOUT_S = 20.0
"""The wait for a new router. In a metro without homes, a router does not become ready."""
_HAPROXY_FILE = "haproxy/haproxy.cfg"
_JOURNAL_FILE = "journal.toml"
_PREVIOUS_JOURNAL_FILE = "journal-previous.toml"
"""The addresses at which the replicas run, from a change of `journal.toml` until its restart."""


class Installer:
    """Writes a bundle's files, and starts or reloads its systemd units.

    Under a `root` other than /, as for a disk image, units are enabled and not started.
    """

    def __init__(self, root: Path, kind: Literal["server", "home"]) -> None:
        """A machine may have one bundle of each `kind`."""
        self._kind = kind
        self._root = root.resolve()
        self._is_live = self._root == Path("/")
        self._root_flags = [] if self._is_live else [f"--root={self._root}"]
        self.config_directory = self.resolve_path(bundle.CONFIG_DIRECTORY)

    def resolve_path(self, absolute_path: Path | str) -> Path:
        return self._root / Path(absolute_path).relative_to("/")

    def install_bundle(self, files: bundle.Bundle, *, should_restart: bool) -> None:
        """Install `files`, and reload routers and HAProxy.

        With `should_restart`, restart services in turn.
        """
        units = files[bundle.UNITS_FILE].decode().split()
        self._check_trust_lists(files)
        running = [
            u for u in units if self._is_live and _has_succeeded("systemctl", "is-active", u)
        ]
        self._check_store_move(files, running)
        old_addresses = self._list_moving_routers(files, running)
        if old_addresses and not should_restart:
            raise ConfigError("a new `ports.router_api` needs --restart")
        if bundle.JOURNAL_UNIT in running:
            self._save_journal_config(files[_JOURNAL_FILE])
        previous_units = self._read_installed("units")
        if removed := [unit for unit in previous_units if unit not in units]:
            _run_command("systemctl", *self._root_flags or ["--now"], "disable", *removed)
        self._write_system_files(files)
        self._write_config_files(files, old_addresses)
        self._record_installed("units", units)
        _run_command("systemctl", *self._root_flags, "enable", *units)
        if not self._is_live:
            return
        _run_command("systemctl", "daemon-reload")
        _run_command("systemctl", "start", *units)
        if bundle.HAPROXY_UNIT in running:
            # After a reload, HAProxy uses every router until its first check.
            added = [
                u for u in units if u.startswith(bundle.ROUTER_UNIT_PREFIX) and u not in running
            ]
            _wait_until(lambda: all(map(self._is_ready, added)), _NEW_ROUTER_TIMEOUT_S)
        if should_restart and (indexes := [i for i in map(_parse_router_index, running) if i >= 0]):
            _check_object_store(self.config_directory / f"router-{indexes[0]}.toml")
        for unit in running:
            if should_restart and unit != bundle.HAPROXY_UNIT:
                self._restart_unit(unit)
                if old_addresses.pop(_parse_router_index(unit), None):
                    self._write_config_files(files, old_addresses)
                    _run_command("systemctl", "reload", bundle.HAPROXY_UNIT)
            elif unit == bundle.HAPROXY_UNIT or unit.startswith(bundle.ROUTER_UNIT_PREFIX):
                _run_command("systemctl", "reload", unit)

    def _check_store_move(self, files: bundle.Bundle, running: list[str]) -> None:
        """Refuse another bucket or prefix while a router still writes to the present one."""
        for name in (f"router-{i}.toml" for i in map(_parse_router_index, running) if i >= 0):
            if (path := self.config_directory / name).exists():
                old, new = (
                    tomllib.loads(each.decode()).get("object_store", {})
                    for each in (path.read_bytes(), files[name])
                )
                if old and any(old.get(key) != new.get(key) for key in ("bucket", "prefix")):
                    raise ConfigError(
                        "nothing was changed, because `[object_store]` has another bucket or "
                        "prefix; stop every router, copy every object, and then push"
                    )

    def _list_moving_routers(self, files: bundle.Bundle, running: list[str]) -> dict[int, bytes]:
        """Return the present address of each running router that `files` give another, by index."""
        path = self.config_directory / _HAPROXY_FILE
        if bundle.HAPROXY_UNIT not in running or not path.exists():
            return {}
        new_addresses = configs.parse_haproxy_servers(files[_HAPROXY_FILE])
        indexes = set(map(_parse_router_index, running))
        return {
            index: address
            for index, address in configs.parse_haproxy_servers(path.read_bytes()).items()
            if index in indexes and address != new_addresses[index]
        }

    def _save_journal_config(self, new_content: bytes) -> None:
        path, copy_path = map(
            self.config_directory.joinpath, (_JOURNAL_FILE, _PREVIOUS_JOURNAL_FILE)
        )
        if path.exists() and not copy_path.exists() and path.read_bytes() != new_content:
            write_private_file(copy_path, path.read_bytes())

    def _check_trust_lists(self, files: bundle.Bundle) -> None:
        """Refuse a bundle from before a revocation or a rotation that this machine has."""
        for name in [each for each in files if Path(each).name == AUTHORITY_FILE]:
            trust_name = Path(name).with_name(TRUST_FILE).as_posix()
            if not (path := self.config_directory / trust_name).exists():
                continue
            installed = msgspec.json.decode(path.read_bytes(), type=TrustList)
            roots = x509.load_pem_x509_certificates(installed.authorities.encode())
            new_roots = x509.load_pem_x509_certificates(files[name])
            new = TrustList(0, "", ())
            if trust_name in files:
                new = msgspec.json.decode(files[trust_name], type=TrustList)
            if not any(is_signed_by(root, new_roots) for root in roots):
                raise ConfigError(
                    f"the new files have no root of {path}; restore a later backup of the "
                    "authority, or delete that file if it is this machine that is out of date"
                )
            if new.version < installed.version or not set(installed.revoked).issubset(new.revoked):
                raise ConfigError(
                    f"the new files lack rotations or revocations of {path}; copy that file to "
                    f"{trust_name} in this machine's generated directory, and run `generate` again"
                )

    def _write_system_files(self, files: bundle.Bundle) -> None:
        config_name = f"hearthline-{self._kind}.conf"
        paths = {
            bundle.USERS_FILE: f"/etc/sysusers.d/{config_name}",
            bundle.DIRECTORIES_FILE: f"/etc/tmpfiles.d/{config_name}",
        }
        units = (name for name in files if name.endswith((".service", ".timer")))
        paths |= {name: f"/etc/systemd/system/{Path(name).name}" for name in units}
        for name, absolute_path in paths.items():
            path = self.resolve_path(absolute_path)
            path.parent.mkdir(parents=True, exist_ok=True)
            update_private_file(path, files[name])
            path.chmod(0o644)
        _run_command("systemd-sysusers", *self._root_flags, config_name)
        _run_command("systemd-tmpfiles", *self._root_flags, "--create", config_name)

    def _write_config_files(self, files: bundle.Bundle, old_addresses: dict[int, bytes]) -> None:
        """Write the bundle's files, each with its directory's owner.

        Trust lists apply at once, so they come last.

        HAProxy keeps the `old_addresses` of the routers that have not restarted yet.
        """
        files = {name: files[name] for name in files if not name.startswith("systemd/")}
        if old_addresses:
            content = configs.replace_haproxy_servers(files[_HAPROXY_FILE], old_addresses)
            files[_HAPROXY_FILE] = content
        for name in sorted(files, key=lambda name: name.endswith(TRUST_FILE)):
            path = self.config_directory / name
            status = next(filter(Path.exists, path.parents)).stat()
            owner = status.st_uid, status.st_gid
            for directory in [each for each in reversed(path.parents) if not each.exists()]:
                directory.mkdir(mode=0o700)
                os.chown(directory, *owner)
            if not path.exists() or path.read_bytes() != files[name]:
                write_private_file(path, files[name], owner)
        for name in set(self._read_installed("files")) - files.keys():
            (self.config_directory / name).unlink(missing_ok=True)
        self._record_installed("files", list(files))

    def _record_installed(self, suffix: str, names: list[str]) -> None:
        path = self.config_directory / f"installed-{self._kind}-{suffix}"
        update_private_file(path, "\n".join(names).encode())

    def _read_installed(self, suffix: str) -> list[str]:
        path = self.config_directory / f"installed-{self._kind}-{suffix}"
        return path.read_text().split() if path.exists() else []

    def _restart_unit(self, unit: str) -> None:
        if unit == bundle.JOURNAL_UNIT and self._is_waiting_to_join():
            # It has no vote to lose, and may get one only after the other replicas' restarts.
            _run_command("systemctl", "restart", unit)
            (self.config_directory / _PREVIOUS_JOURNAL_FILE).unlink(missing_ok=True)
            return
        is_ready = partial(self._is_ready, unit)
        may_stop = partial(self._is_journal_ready, is_before_restart=True)
        timeout_s = _READY_TIMEOUT_S
        if unit == bundle.JOURNAL_UNIT:
            timeout_s += _SCAN_TIMEOUT_S_PER_GB * self._read_database_size_bytes() / 1e9
            self._wait_for_replacement(timeout_s)
        if unit == bundle.JOURNAL_UNIT and not _wait_until(may_stop, _READY_TIMEOUT_S):
            raise ConfigError(
                f"{unit} was not restarted, because `journal status` fails; if most replicas are "
                "new, push to those first, and if certificates have expired, push without --restart"
            )
        _run_command("systemctl", "restart", unit)
        if not _wait_until(is_ready, timeout_s):
            raise ConfigError(f"{unit} is not ready {timeout_s:.0f} s after its restart")
        if unit == bundle.JOURNAL_UNIT:
            (self.config_directory / _PREVIOUS_JOURNAL_FILE).unlink(missing_ok=True)

    def _wait_for_replacement(self, timeout_s: float) -> None:
        """Let a new replica take an absent one's vote, so that a restart keeps the majority.

        Beside supervisors of release 0.9.0 it joins only after their restart, so that follows
        after `timeout_s` in any case.
        """
        paths = [self.config_directory / each for each in (_JOURNAL_FILE, _PREVIOUS_JOURNAL_FILE)]
        if not paths[1].exists():
            return
        config, previous = (load_config(each, SupervisorConfig) for each in paths)
        previous_names = {each.name for each in previous.replicas}
        added = [each for each in config.replicas if each.name not in previous_names]
        if len(added) != 1 or _check_journal_status(paths[1]):
            return
        is_listening = partial(_is_listening, added[0].supervisor_address)
        if not _wait_until(is_listening, _NEW_REPLICA_TIMEOUT_S):
            raise ConfigError(f"{bundle.JOURNAL_UNIT} {DEFERRAL_MESSAGE}; push to {added[0].name}")
        _wait_until(partial(_check_journal_status, paths[0]), timeout_s)

    def _open_replica_disk(self) -> ReplicaDisk:
        config = load_config(self.config_directory / _JOURNAL_FILE, SupervisorConfig)
        return ReplicaDisk(self.resolve_path(config.data_directory))

    def _is_waiting_to_join(self) -> bool:
        disk = self._open_replica_disk()
        return disk.lock_path.exists() and disk.is_empty()

    def _read_database_size_bytes(self) -> int:
        try:
            return self._open_replica_disk().database_path.stat().st_size
        except OSError:
            return 0

    def _is_journal_ready(self, *, is_before_restart: bool) -> bool:
        path, previous_path = map(
            self.config_directory.joinpath, (_JOURNAL_FILE, _PREVIOUS_JOURNAL_FILE)
        )
        if _check_journal_status(path):
            return True
        if not previous_path.exists():
            return False
        # A replica whose address changes answers at the old one until its own restart.
        if _check_journal_status(previous_path):
            return True
        versions = [load_config(each, SupervisorConfig) for each in (path, previous_path)]
        # Some replacements join only once the other replicas have restarted with their names.
        names, previous_names = ({each.name for each in config.replicas} for config in versions)
        excluded_names = names - previous_names
        # etcd serves its new certificate at once, and that does not name its old host.
        hosts = {split_address(config.own_replica.client_address)[0] for config in versions}
        if is_before_restart and len(hosts) > 1:
            excluded_names.add(versions[0].name)
        flags = [f"--exclude={name}" for name in sorted(excluded_names)]
        return bool(flags) and _check_journal_status(path, *flags)

    def _is_ready(self, unit: str) -> bool:
        if unit == bundle.JOURNAL_UNIT:
            return self._is_journal_ready(is_before_restart=False)
        if (index := _parse_router_index(unit)) >= 0:
            config = load_config(self.config_directory / f"router-{index}.toml", RouterConfig)
            return _is_router_ready(config.api_address)
        return _has_succeeded("systemctl", "is-active", unit)


def _parse_router_index(unit: str) -> int:
    """Return -1 for a unit that is not a router's."""
    if not unit.startswith(bundle.ROUTER_UNIT_PREFIX):
        return -1
    return int(unit.removeprefix(bundle.ROUTER_UNIT_PREFIX).removesuffix(".service"))


def _run_command(*command: str) -> None:
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        raise ConfigError(f"`{' '.join(command)}` failed: {result.stderr.strip()}")


def _has_succeeded(*command: str) -> bool:
    return not subprocess.run(command, capture_output=True).returncode


def _check_journal_status(config_path: Path, *flags: str) -> bool:
    command = sys.executable, "-P", "-m", "hearthline", "journal"
    return _has_succeeded(*command, f"--config={config_path}", "status", *flags)


def _check_object_store(router_path: Path) -> None:
    """Raise `ConfigError` unless a router that restarts would find a fleet's store on S3."""

    async def has_identity(config: ObjectStoreConfig) -> bool:
        return await S3ObjectStore(config).get_object(IDENTITY_PATH) is not None

    config = load_config(router_path, RouterConfig).resolve_object_store()
    try:
        if config.endpoint and not asyncio.run(has_identity(config)):
            raise ObjectStoreUnavailableError(f"it has no object `{IDENTITY_PATH}`")
    except ObjectStoreUnavailableError as error:
        raise ConfigError(
            f"nothing was restarted, because `[object_store]` fails: {error}"
        ) from error


def _is_router_ready(api_address: str) -> bool:
    connection = http.client.HTTPConnection(*split_address(api_address), timeout=2)
    with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
        connection.request("GET", "/readyz")
        return connection.getresponse().status == 200
    return False


def _is_listening(address: str) -> bool:
    with contextlib.suppress(OSError), socket.create_connection(split_address(address), timeout=2):
        return True
    return False


def _wait_until(is_done: Callable[[], bool], timeout_s: float) -> bool:
    timeout_at = time.monotonic() + timeout_s
    while not is_done():
        if time.monotonic() > timeout_at:
            return False
        time.sleep(1.0)
    return True
