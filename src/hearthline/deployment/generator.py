"""Writes a fleet's output directory. A file that is still correct is not touched.

machines/METRO/MACHINE/   a server's bundle
operators/TOKEN/          what the operator's commands need
prometheus/               Prometheus's configuration
manifest.json             what the last run wrote
"""

import codecs
import contextlib
import datetime
import os
import ssl
import time
import tomllib
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from msgspec.structs import replace

from hearthline.config import ConfigError, load_config
from hearthline.deployment import bundle, configs
from hearthline.deployment.configs import ADMIN_TOKEN_FILE
from hearthline.deployment.fleet_file import Entry, FleetFile, Machine, format_address
from hearthline.deployment.home_addresses import HomeAddresses, update_home_addresses
from hearthline.deployment.revocation import revoke_holder
from hearthline.migrations.operator_files import migrate_authority, migrate_manifest
from hearthline.objects.config import ObjectStoreConfig
from hearthline.objects.policy import format_policy
from hearthline.objects.s3 import S3ObjectStore
from hearthline.protocol.addresses import split_address
from hearthline.protocol.files import update_private_file
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import AUTHORITY_KEY_FILE, CREDENTIAL_LIFETIME, Authority
from hearthline.protocol.pki.certificates import is_signed_by, list_alternative_names
from hearthline.protocol.pki.credentials import (
    AUTHORITY_FILE,
    CREDENTIAL_FILE,
    generate_admin_token,
    hash_secret,
    read_admin_token,
)
from hearthline.protocol.pki.trust import TRUST_FILE, derive_token_serial_number
from hearthline.registry.credentials import (
    SIGNERS_FILE,
    read_signer_list,
    sign_tokens,
    write_signer_list,
)
from hearthline.registry.state import Scope
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.credentials import (
    JOURNAL_HOSTNAME,
    get_journal_authority_directory,
)
from hearthline.router.config import AdminToken, StandbyPeer
from hearthline.standby.table import MAX_PEER_COUNT

_MANIFEST_FILE = "manifest.json"
_OUTPUT_RECORD_FILE = "last-output-directory"
_RENEWAL_MARGIN = CREDENTIAL_LIFETIME / 3
_RELOADED_ROUTER_KEYS = frozenset(
    (
        "admin_tokens",
        "cors_origins",
        "forwarding_weights",
        "metros",
        "models",
        "standby_peers",
        "tenants",
    )
)
_OBJECT_STORE_PATHS = tuple(configs.OBJECT_STORE_FILES.values())


class _Manifest(msgspec.Struct, frozen=True):
    machine_ids: list[str] = []
    paths: list[str] = []
    forwarding_weights: dict[str, float] = {}
    home_addresses: list[HomeAddresses] = []
    """Each set that tokens have held."""
    object_store_path: str = ""
    """The embedded store's path. It stays the default after its machine has left the fleet file."""


@dataclass(frozen=True, slots=True)
class Changes:
    paths: list[str]
    """Written or deleted."""
    needs_restart: bool
    """Whether a service reads one of the changes only at its start."""
    has_new_weights: bool


class Generator:
    """Generates each machine's configuration and credentials from a fleet file.

    Its methods raise `ConfigError`, `OSError` or `ValueError`.
    """

    def __init__(self, fleet: FleetFile, base_directory: Path) -> None:
        self.output_directory = base_directory / fleet.output_directory
        self._authority_directory = base_directory / fleet.authority_directory
        self._files: dict[str, bytes] = {}
        self._credential_paths: list[str] = []
        self._tokens: dict[str, tuple[str, Scope]] = {}
        """The name and scope of each admin token."""
        path = self.output_directory / _MANIFEST_FILE
        fields = msgspec.json.decode(path.read_bytes(), type=dict) if path.exists() else {}
        migrate_manifest(fields, self.output_directory)
        self._previous = msgspec.convert(fields, _Manifest)
        if not fleet.object_store and (store_path := self._previous.object_store_path):
            fleet = replace(fleet, object_store=ObjectStoreConfig(Path(store_path)))
        self._fleet = fleet

    def generate_files(
        self,
        revoked_ids: Collection[str],
        updated_metros: Collection[str] = (),
        *,
        allows_import: bool = False,
    ) -> Changes:
        """Validate every configuration, and only then write the files that have changed.

        The homes of `updated_metros` no longer depend on the addresses of earlier tokens.
        """
        fleet, previous = self._fleet, self._previous
        self._check_revocations(revoked_ids)
        self._check_authorities()
        self._check_replica_ports()
        home_addresses = update_home_addresses(fleet, previous.home_addresses, updated_metros)
        self._recover_authorities()
        self._add_configs()
        before = self._read_files(previous.paths)
        for machine_id in revoked_ids:
            self._revoke_machine(machine_id)
        self._revoke_removed_tokens()
        self._write_credentials()
        self._write_signer_list(allows_import=allows_import)
        for path, content in self._files.items():
            update_private_file(self.output_directory / path, content)
        paths = sorted([*self._files, *self._credential_paths])
        self._delete_files(set(previous.paths).difference(paths))
        store_path = str(fleet.resolve_object_store().sqlite_path or "")
        manifest = _Manifest(
            list(fleet.machines), paths, fleet.forwarding_weights, home_addresses, store_path
        )
        update_private_file(self.output_directory / _MANIFEST_FILE, msgspec.json.encode(manifest))
        after = self._read_files(paths)
        changed = sorted({path for path, _ in before.items() ^ after.items()})
        replaced = set(changed).intersection(before, after)
        return Changes(
            changed,
            any(_needs_restart(path, before[path], after[path]) for path in replaced),
            bool(before) and fleet.forwarding_weights != previous.forwarding_weights,
        )

    def _check_revocations(self, revoked_ids: Collection[str]) -> None:
        machine_ids = self._fleet.machines.keys()
        if listed := sorted(machine_ids & set(revoked_ids)):
            raise ConfigError(f"remove {listed[0]} from the fleet file before revoking it")
        if removed := sorted(set(self._previous.machine_ids) - machine_ids - set(revoked_ids)):
            options = " ".join(f"--revoke {machine_id}" for machine_id in removed)
            raise ConfigError(f"machines have left the fleet file; restore them, or pass {options}")

    def _check_authorities(self) -> None:
        """Refuse a missing authority.

        A mistyped `authority_directory` must not give a running fleet new credentials.
        """
        directories = [self._authority_directory] * bool(self._previous.machine_ids)
        for metro in {machine_id.partition("/")[0] for machine_id in self._previous.machine_ids}:
            directories.append(get_journal_authority_directory(self._authority_directory, metro))
        for directory in directories:
            if not (directory / AUTHORITY_KEY_FILE).exists():
                raise ConfigError(
                    f"{directory} lacks the authority of the credentials in {self.output_directory}"
                )

    def _check_replica_ports(self) -> None:
        """Refuse to move so many replicas that a restarted process would find no majority."""
        for metro in self._fleet.all_metros:
            moved_names = []
            for machine in metro.replicas:
                path = (
                    self.output_directory / "machines" / metro.name / machine.name / "journal.toml"
                )
                if path.exists():
                    address = load_config(path, SupervisorConfig).own_replica.client_address
                    moved_names += [machine.name] * (
                        split_address(address)[1] != machine.ports.journal
                    )
            if len(moved_names) > 1:
                raise ConfigError(
                    f"`ports.journal` changes on {', '.join(moved_names)} of {metro.name}; change "
                    "one replica, run `generate` and `push --restart`, and then change the next"
                )

    def _recover_authorities(self) -> None:
        """Merge the published trust lists into each authority, which may be from a backup."""
        trust_lists: dict[Path, dict[bytes, Path]] = {}
        for name in self._previous.paths:
            if (path := self.output_directory / name).name == TRUST_FILE and path.exists():
                directory = self._select_authority_directory(name)
                trust_lists.setdefault(directory, {})[path.read_bytes()] = path
        for directory, paths in trust_lists.items():
            for path in paths.values():
                Authority.load(directory).merge_trust_list(path)

    def _select_authority_directory(self, path: str) -> Path:
        """Return the directory of the authority that wrote the output file `path`."""
        parts = Path(path).parts
        if parts[0] == "machines" and len(parts) > 4 and parts[-2] == "journal-credentials":
            return get_journal_authority_directory(self._authority_directory, parts[1])
        return self._authority_directory

    def _revoke_machine(self, machine_id: str) -> None:
        metro, _, name = machine_id.partition("/")
        paths = [
            path
            for path in self._previous.paths
            if path.startswith(f"machines/{machine_id}/")
            and path.endswith((CREDENTIAL_FILE, AUTHORITY_KEY_FILE))
        ]
        # A backup of the authority may be older than the machine's present certificates.
        unrecorded = [
            certificate
            for path, content in self._read_files(paths).items()
            if Authority.load(self._select_authority_directory(path)).has_issued(
                certificate := x509.load_pem_x509_certificate(content)
            )
        ]
        needs_record = bool(paths) or machine_id not in self._previous.machine_ids
        revoke_holder(self._authority_directory, metro, name, unrecorded, needs_record=needs_record)

    def _revoke_removed_tokens(self) -> None:
        """Revoke each token that a signer list has, and that the fleet no longer has.

        The trust list keeps them, so that no backup of the output directory makes one valid again.
        The authority's list counts only if the last run had the same output directory.
        """
        paths = (self.output_directory / name for name in self._previous.paths)
        directories = [path.parent for path in paths if path.name == SIGNERS_FILE]
        record_path = self._authority_directory / _OUTPUT_RECORD_FILE
        if record_path.exists() and record_path.read_bytes() == self._format_location():
            directories.append(self._authority_directory)
        lists = filter(None, map(read_signer_list, directories))
        listed_hashes = {signer.token_hash for each in lists for signer in each.signers}
        if removed_hashes := listed_hashes.difference(map(hash_secret, self._tokens)):
            root = Authority.load(self._authority_directory)
            root.revoke_numbers(map(derive_token_serial_number, removed_hashes))

    def _read_valid_token(self, path: Path) -> str | None:
        """Return None if the token is missing or revoked."""
        if not path.exists():
            return None
        serial_number = derive_token_serial_number(hash_secret(token := read_admin_token(path)))
        has_authority = (self._authority_directory / AUTHORITY_KEY_FILE).exists()
        root = Authority.load(self._authority_directory) if has_authority else None
        return None if root and root.is_number_revoked(serial_number) else token

    def _add_configs(self) -> None:
        fleet, tokens = self._fleet, []
        admin_config = configs.format_admin_config(fleet)
        for directory, (name, scope) in self._list_token_directories().items():
            path = self.output_directory / directory / ADMIN_TOKEN_FILE
            secret = self._read_valid_token(path) or generate_admin_token()
            self._tokens[secret] = name, scope
            tokens.append(AdminToken(name, scope, hash_secret(secret)))
            self._files[f"{directory}/{ADMIN_TOKEN_FILE}"] = f"{secret}\n".encode()
            self._files[f"{directory}/admin.toml"] = admin_config
        self._files["prometheus/prometheus.yml"] = configs.format_prometheus_config(fleet)
        self._files["prometheus/alerts.yml"] = bundle.read_packaged_file("alerts.yml").encode()
        store = fleet.resolve_object_store()
        for metro in fleet.all_metros if store.bucket else ():
            policy = format_policy(store.bucket or "", store.prefix, [metro.name])
            self._files[f"object-store/{metro.name}-policy.json"] = policy
        for machine_id, (metro, machine) in fleet.machines.items():
            files = _build_bundle(fleet, metro, machine, tokens)
            if machine.router_count:
                files |= _read_object_store_files(store, metro.name)
            self._files |= {f"machines/{machine_id}/{name}": files[name] for name in files}

    def _list_token_directories(self) -> dict[str, tuple[str, Scope]]:
        tokens = {f"operators/{item[0]}": item for item in self._fleet.admin_tokens.items()}
        tokens["prometheus"] = ("prometheus", "read")
        for machine_id, (_, machine) in self._fleet.machines.items():
            if machine.exports_usage:
                tokens[f"machines/{machine_id}"] = ("usage-export", "usage")
        return tokens

    def _write_credentials(self) -> None:
        self.output_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        root = Authority.load_or_create(self._authority_directory)
        migrate_authority(root)
        for directory in self._list_token_directories():
            self._write_trust_files(root, directory)
        for machine_id, (metro, machine) in self._fleet.machines.items():
            journal = Authority.load_or_create(
                get_journal_authority_directory(root.directory, metro.name)
            )
            directory, holder, hosts = (
                f"machines/{machine_id}",
                machine.name,
                [machine.private_host],
            )
            for index in range(machine.router_count):
                name, prefix = f"{holder}-{index}", f"{directory}/router-{index}"
                identity = Identity(Role.ROUTER, name, metro.name)
                self._ensure_credential(root, f"{prefix}/credentials", identity, hosts, holder)
                identity, path = (
                    Identity(Role.JOURNAL, name, metro.name),
                    f"{prefix}/journal-credentials",
                )
                self._ensure_credential(journal, path, identity, [JOURNAL_HOSTNAME], holder)
            if machine.is_replica:
                identity, path = (
                    Identity(Role.JOURNAL, holder, metro.name),
                    f"{directory}/journal-credentials",
                )
                self._ensure_credential(journal, path, identity, [JOURNAL_HOSTNAME, *hosts], holder)
            if machine.enrols_homes:
                self._credential_paths.append(path := f"{directory}/issuer/{AUTHORITY_KEY_FILE}")
                if not self._read_valid_certificate(root, path):
                    root.create_issuer((self.output_directory / path).parent, holder, metro.name)

    def _write_signer_list(self, *, allows_import: bool) -> None:
        root = Authority.load(self._authority_directory)
        signer_list = sign_tokens(root, self._tokens, time.time(), allows_import=allows_import)
        directories = [*self._list_token_directories()]
        for machine_id, (_, machine) in self._fleet.machines.items():
            indexes = range(machine.router_count)
            directories += (f"machines/{machine_id}/router-{i}/credentials" for i in indexes)
        for directory in directories:
            write_signer_list(self.output_directory / directory, signer_list)
            self._credential_paths.append(f"{directory}/{SIGNERS_FILE}")
        update_private_file(
            self._authority_directory / _OUTPUT_RECORD_FILE, self._format_location()
        )

    def _format_location(self) -> bytes:
        return os.fsencode(os.path.relpath(self.output_directory, self._authority_directory))

    def _ensure_credential(
        self,
        authority: Authority,
        directory: str,
        identity: Identity,
        hosts: list[str],
        holder: str,
    ) -> None:
        self._credential_paths.append(path := f"{directory}/{CREDENTIAL_FILE}")
        self._write_trust_files(authority, directory)
        if certificate := self._read_valid_certificate(authority, path):
            names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName)
            if list(names.value) == list_alternative_names(identity.role, hosts):
                return
        authority.issue_credentials(self.output_directory / directory, identity, hosts, holder)

    def _read_valid_certificate(self, authority: Authority, path: str) -> x509.Certificate | None:
        """Return None if it is missing, revoked, from an earlier root, or due for renewal."""
        try:
            certificate = x509.load_pem_x509_certificate(
                (self.output_directory / path).read_bytes()
            )
        except (FileNotFoundError, ValueError):
            return None
        is_valid = (
            is_signed_by(certificate, [authority.certificate])
            and not authority.is_revoked(certificate)
            and certificate.not_valid_after_utc - datetime.datetime.now(datetime.UTC)
            > _RENEWAL_MARGIN
        )
        return certificate if is_valid else None

    def _write_trust_files(self, authority: Authority, directory: str) -> None:
        authority.write_trust_files(self.output_directory / directory)
        self._credential_paths += [f"{directory}/{AUTHORITY_FILE}", f"{directory}/{TRUST_FILE}"]

    def _read_files(self, paths: Sequence[str]) -> dict[str, bytes]:
        files = {path: self.output_directory / path for path in paths}
        return {path: file.read_bytes() for path, file in files.items() if file.exists()}

    def _delete_files(self, paths: Collection[str]) -> None:
        for path in paths:
            (self.output_directory / path).unlink(missing_ok=True)
            with contextlib.suppress(OSError):  # The directory is not empty.
                for parent in Path(path).parents[:-1]:
                    (self.output_directory / parent).rmdir()


def _needs_restart(path: str, before: bytes, after: bytes) -> bool:
    """Return whether a server applies this change of an output file only at its start."""
    name = Path(path).name
    if not path.startswith("machines/"):
        return False
    if name.startswith("router-") and name.endswith(".toml"):
        old, new = (tomllib.loads(each.decode()) for each in (before, after))
        return any(old.get(key) != new.get(key) for key in {*old, *new} - _RELOADED_ROUTER_KEYS)
    is_credential = name in (CREDENTIAL_FILE, AUTHORITY_FILE, AUTHORITY_KEY_FILE)
    return is_credential or name == "journal.toml" or path.endswith(_OBJECT_STORE_PATHS)


def _build_bundle(
    fleet: FleetFile, metro: Entry, machine: Machine, tokens: Sequence[AdminToken]
) -> bundle.Bundle:
    files, units = {}, []
    if machine.is_replica:
        files["journal.toml"] = configs.format_replica_config(fleet, metro, machine)
        units.append(bundle.JOURNAL_UNIT)
    if machine.router_count:
        units.append(bundle.STANDBY_UNIT)
    peers = _list_standby_peers(fleet, metro, machine) if machine.router_count else []
    for index in range(machine.router_count):
        content = configs.format_router_config(fleet, metro, machine, index, tokens, peers)
        files[f"router-{index}.toml"] = content
        units.append(f"{bundle.ROUTER_UNIT_PREFIX}{index}.service")
    if machine.router_count:
        files["haproxy/haproxy.cfg"] = configs.format_machine_haproxy_config(machine)
        files["haproxy/certificate.pem"] = _read_api_certificate(
            fleet.get_api_paths(metro, machine)
        )
        units.append(bundle.HAPROXY_UNIT)
    if machine.exports_usage:
        units.append(bundle.USAGE_UNIT)
    store_path = fleet.resolve_object_store().sqlite_path if machine.router_count else None
    return files | bundle.build_systemd_files(units, machine.state_directory, store_path)


def _list_standby_peers(fleet: FleetFile, metro: Entry, machine: Machine) -> list[StandbyPeer]:
    """Return the machines with routers that follow `machine` in a ring."""
    machines = [each for each in metro.machines if each.router_count]
    index, peers = machines.index(machine), []
    for each in [*machines[index + 1 :], *machines[:index]][:MAX_PEER_COUNT]:
        chain = _read_api_certificate(fleet.get_api_paths(metro, each))
        digest = x509.load_pem_x509_certificate(chain).fingerprint(hashes.SHA256())
        peers.append(StandbyPeer(format_address(each.public_host, each.ports.api), digest.hex()))
    return peers


def _read_object_store_files(config: ObjectStoreConfig, metro: str) -> bundle.Bundle:
    if config.endpoint:
        path = Path(str(config.credentials_path).replace("{metro}", metro))
        config = replace(config, credentials_path=path)
        S3ObjectStore(config)  # It validates the files, and opens no connection.
    paths = {name: getattr(config, key) for key, name in configs.OBJECT_STORE_FILES.items()}
    return {name: path.read_bytes() for name, path in paths.items() if path}


def _read_api_certificate(paths: Sequence[Path]) -> bytes:
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(paths[0], paths[1], password=b"")
    except OSError as error:
        message = f"cannot load the API's certificate from {paths[0]} and {paths[1]}: {error}"
        raise ConfigError(message) from error
    # OpenSSL skips a byte order mark only at the start of a file.
    contents = (path.read_bytes() for path in dict.fromkeys(paths))
    return b"\n".join(content.removeprefix(codecs.BOM_UTF8) for content in contents)
