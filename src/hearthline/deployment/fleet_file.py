"""The fleet file: every metro and entry, with its machines."""

import collections
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec.structs import force_setattr, replace

from hearthline.config import Config, Name
from hearthline.deployment.sites import check_replica_sites
from hearthline.objects.config import DEFAULT_SQLITE_NAME, ObjectStoreConfig
from hearthline.protocol.addresses import check_addresses
from hearthline.registry.state import Scope
from hearthline.replica.config import REPLICA_COUNTS

DEFAULT_STATE_DIRECTORY = "/var/lib/hearthline"

_Port = Annotated[int, msgspec.Meta(ge=1, le=65_000)]
_Host = Annotated[
    str,
    msgspec.Meta(
        pattern=r"^(?!-)(([A-Za-z0-9._-]|\{machine\}|\{metro\})+|[0-9a-f]*(:[0-9a-f]*){2,7})\Z"
    ),
]
"""A DNS name or an IP address, in which `{machine}` and `{metro}` are replaced."""


class Ports(Config, frozen=True):
    api: _Port = 443
    """HAProxy's TLS port for customers."""
    router_api: _Port = 8400
    """The first router's API, on loopback. Router N adds N."""
    admin: _Port = 8500
    """The first router's admin port, on `private_host`."""
    link: _Port = 8600
    """The first router's public port for homes and routers, with mutual TLS."""
    enrolment: _Port = 8700
    """The public TLS port for enrolment and rollouts."""
    journal: _Port = 2379
    """The first of a replica's three ports, on `private_host`."""


class Machine(Config, frozen=True):
    name: Annotated[Name, msgspec.Meta(max_length=60)]
    """The machine's name. Its routers are `NAME-0`, `NAME-1` and so on."""
    router_count: Annotated[int, msgspec.Meta(ge=0, le=64)] = 0
    """The number of routers. Include a spare for restarts."""
    site: Name | None = None
    """The machine's failure domain. Set it on all of a metro's machines, or on none."""
    is_replica: bool = False
    """Runs a journal replica. Set it on 3 or 5 machines, or 1 for a trial."""
    enrols_homes: bool = False
    """Enrols homes, which store its `public_host`. Set it on two machines."""
    exports_usage: bool = False
    """Exports the fleet's usage to `usage.jsonl` in `state_directory`. Set it on one machine."""
    public_host: _Host = ""
    """Overrides the fleet's `public_host`."""
    private_host: _Host = ""
    """Overrides the fleet's `private_host`."""
    listen_host: _Host = "0.0.0.0"
    """Where the public ports listen."""
    ports: Ports = Ports()
    """The machine's ports."""
    state_directory: Annotated[str, msgspec.Meta(pattern=r"^(/[\w.-]+){2,}\Z")] = (
        DEFAULT_STATE_DIRECTORY
    )
    """Where the machine stores data."""

    def __post_init__(self) -> None:
        if not (self.router_count or self.is_replica or self.exports_usage):
            raise ValueError(f"{self.name} needs `router_count`, `is_replica` or `exports_usage`")
        if self.enrols_homes and not self.router_count:
            raise ValueError(f"{self.name} has `enrols_homes`, which needs `router_count`")

    def list_ports(self) -> list[int]:
        ports, indexes = self.ports, range(self.router_count)
        return [
            *(
                base + index
                for base in (ports.router_api, ports.admin, ports.link)
                for index in indexes
            ),
            *[ports.api] * bool(self.router_count),
            *[ports.enrolment] * self.enrols_homes,
            *range(ports.journal, ports.journal + 3 * self.is_replica),
        ]


class Entry(Config, frozen=True):
    """Routers and a journal without homes. They forward every request."""

    name: Name
    """The name of the metro or entry."""
    machines: tuple[Machine, ...]
    """The servers of the entry or metro."""

    def __post_init__(self) -> None:
        _check_unique(f"machine of {self.name}", (machine.name for machine in self.machines))
        if not self.routers:
            raise ValueError(f"{self.name} has no machine with `router_count`")
        if len(self.replicas) not in REPLICA_COUNTS:
            raise ValueError(
                f"{self.name} has {len(self.replicas)} machines with `is_replica`, "
                f"expected one of {REPLICA_COUNTS}"
            )
        if sites := {machine.site.lower() for machine in self.machines if machine.site}:
            self._check_sites(len(sites))

    def _check_sites(self, site_count: int) -> None:
        if names := [machine.name for machine in self.machines if not machine.site]:
            raise ValueError(f"{self.name}/{names[0]} has no `site`, unlike other machines there")
        replica_sites = [str(machine.site).lower() for machine in self.replicas]
        check_replica_sites(self.name, site_count, replica_sites)
        router_sites = {str(machine.site).lower() for machine, _ in self.routers}
        if site_count > len(router_sites) == 1:
            raise ValueError(
                f"the site {min(router_sites)} of {self.name} has all of its routers, so its loss "
                "would stop the metro: set `router_count` in another site too"
            )

    @property
    def routers(self) -> list[tuple[Machine, int]]:
        """Each router's machine, and its index there."""
        return [(each, index) for each in self.machines for index in range(each.router_count)]

    @property
    def replicas(self) -> list[Machine]:
        return [machine for machine in self.machines if machine.is_replica]

    @property
    def link_addresses(self) -> list[str]:
        return [format_address(m.public_host, m.ports.link + index) for m, index in self.routers]

    @property
    def admin_addresses(self) -> list[str]:
        return [format_address(m.private_host, m.ports.admin + index) for m, index in self.routers]

    def list_enrolling_addresses(self, port_name: Literal["link", "enrolment"]) -> list[str]:
        """Homes store only these machines' addresses, so the others may come and go."""
        machines = (machine for machine in self.machines if machine.enrols_homes)
        return [format_address(m.public_host, getattr(m.ports, port_name)) for m in machines]


class Metro(Entry, frozen=True):
    weight: Annotated[float, msgspec.Meta(ge=0, le=1e9)]
    """The metro's relative share of forwarded requests."""
    neighbours: tuple[Name, ...] = ()
    """The metros with which it shares homes, in both directions."""

    def __post_init__(self) -> None:
        super().__post_init__()
        if not any(machine.enrols_homes for machine in self.machines):
            raise ValueError(f"{self.name} has no machine with `enrols_homes`")


class FleetFile(Config, frozen=True):
    """The whole fleet file: its metros, entries, hardware and shared settings."""

    metros: Annotated[tuple[Metro, ...], msgspec.Meta(min_length=1)]
    """The metros with homes."""
    api_certificate_path: Path
    """The public API's PEM chain. `{machine}` and `{metro}` are replaced, here and in the key and
    hosts.
    """
    api_key_path: Path
    """The PEM key of `api_certificate_path`."""
    object_store: ObjectStoreConfig | None = None
    """Required for routers on several hosts. With several metros, `credentials_path` must contain
    `{metro}`.
    """
    entries: tuple[Entry, ...] = ()
    """Metros without homes, which forward nearby customers' requests."""
    public_host: _Host = ""
    """Each machine's address for homes and routers. Required here or for each machine."""
    private_host: _Host = ""
    """Each machine's address for operators and the journal. Required likewise."""
    authority_directory: str = "authority"
    """Where the authorities' private keys are stored."""
    output_directory: str = "generated"
    """Where the generated files are written."""
    ssh_command: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)] = (
        *("ssh", "-l", "root"),
        *("-oBatchMode=yes", "-oConnectTimeout=10", "-oServerAliveInterval=10"),
    )
    """The command that `push` runs, followed by `private_host`."""
    admin_tokens: dict[Name, Scope] = msgspec.field(default_factory=lambda: {"admin": "all"})
    """The scope of each admin token, by name."""
    hardware: dict[Name, dict[str, Any]] = msgspec.field(default_factory=dict)
    """The home agent's settings for each kind of home, by name."""
    router: dict[str, Any] = msgspec.field(default_factory=dict)
    """Additional settings of every router."""
    replica: dict[str, Any] = msgspec.field(default_factory=dict)
    """Additional settings of every replica."""

    def __post_init__(self) -> None:
        _check_unique("metro or entry", (metro.name for metro in self.all_metros))
        for metro in self.metros:
            names = [other.name for other in self.metros if other is not metro]
            if unknown := [name for name in metro.neighbours if name not in names]:
                raise ValueError(
                    f"`neighbours` of {metro.name} has {unknown[0]}, expected one of {names}"
                )
        if not any(metro.weight for metro in self.metros):
            raise ValueError("at least one metro needs a `weight` above 0")
        for each in self.all_metros:
            machines = tuple(self._resolve_hosts(each, machine) for machine in each.machines)
            force_setattr(each, "machines", machines)
        machines = tuple(machine for metro in self.all_metros for machine in metro.machines)
        _check_unique(
            "address", (format_address(m.private_host, p) for m in machines for p in m.list_ports())
        )
        if (exporter_count := sum(machine.exports_usage for machine in machines)) > 1:
            raise ValueError(f"{exporter_count} machines have `exports_usage`, expected at most 1")
        credentials_path = self.resolve_object_store().credentials_path
        if credentials_path and len(self.all_metros) > 1 and "{metro}" not in str(credentials_path):
            raise ValueError(
                "`credentials_path` in `[object_store]` must contain {metro}, so that a stolen "
                "router cannot read other metros' archives; see docs/storage.md"
            )

    @property
    def all_metros(self) -> tuple[Entry, ...]:
        """The entries included."""
        return (*self.metros, *self.entries)

    @property
    def machines(self) -> dict[str, tuple[Entry, Machine]]:
        """Every machine by its ID, which is METRO/MACHINE."""
        return {
            f"{metro.name}/{m.name}": (metro, m)
            for metro in self.all_metros
            for m in metro.machines
        }

    @property
    def forwarding_weights(self) -> dict[str, float]:
        weights = {m.name: m.weight for m in self.metros} | {e.name: 0.0 for e in self.entries}
        return weights if len(weights) > 1 else {}

    def resolve_object_store(self) -> ObjectStoreConfig:
        """Return `object_store`, which defaults to a file in the first router's state directory."""
        if self.object_store and self.object_store.endpoint:
            return self.object_store
        machines = [machine for _, machine in self.machines.values() if machine.router_count]
        if len(hosts := {machine.private_host for machine in machines}) > 1:
            raise ValueError(
                f"routers on {len(hosts)} hosts need an S3 service: set `endpoint`, `bucket` and "
                "`credentials_path` in `[object_store]`"
            )
        default = ObjectStoreConfig(Path(machines[0].state_directory, DEFAULT_SQLITE_NAME))
        return self.object_store or default

    def get_api_paths(self, metro: Entry, machine: Machine) -> list[Path]:
        """Return the paths of the machine's API certificate and of its key."""
        return [
            Path(str(path).replace("{machine}", machine.name).replace("{metro}", metro.name))
            for path in (self.api_certificate_path, self.api_key_path)
        ]

    def list_neighbours(self, name: str) -> set[str]:
        pairs = ({metro.name, other} for metro in self.metros for other in metro.neighbours)
        return {other for pair in pairs if name in pair for other in pair} - {name}

    def _resolve_hosts(self, metro: Entry, machine: Machine) -> Machine:
        hosts = {
            "private_host": machine.private_host or self.private_host,
            "public_host": machine.public_host or self.public_host,
            "listen_host": machine.listen_host,
        }
        for key, pattern in hosts.items():
            if not pattern and (machine.router_count or key == "private_host"):
                raise ValueError(f"{metro.name}/{machine.name} has no `{key}`")
            hosts[key] = pattern.format(machine=machine.name, metro=metro.name)
            check_addresses(format_address(hosts[key], machine.ports.link))
        return replace(machine, **hosts)


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def _check_unique(kind: str, values: Iterable[str]) -> None:
    """Ignores case, as DNS, certificates and some file systems do."""
    for value, count in collections.Counter(map(str.lower, values)).items():
        if count > 1:
            raise ValueError(f"the {kind} {value} appears {count} times")
