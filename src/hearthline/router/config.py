"""The configuration file of `hearthline router`."""

import re
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from typing import Annotated

import msgspec

from hearthline.config import Address, Config, Name, PositiveFloat, PositiveInt, SecretHash
from hearthline.journal.config import JournalConfig
from hearthline.objects.config import DEFAULT_SQLITE_NAME, ObjectStoreConfig
from hearthline.protocol.addresses import check_addresses, is_loopback_address, split_address
from hearthline.protocol.engine_request import ModelName
from hearthline.registry.models import Model
from hearthline.registry.state import Scope
from hearthline.standby.table import MAX_PEER_COUNT

_ORIGIN = re.compile(r"\*|(?!http:.*:80$|https:.*:443$)[a-z-]+://[a-z0-9._:\[\]-]+")


class AdminToken(Config, frozen=True):
    name: Name
    """The token's name in the logs."""
    scope: Scope
    """What the token may do."""
    hash: SecretHash
    """The token's SHA-256 hash."""


class TenantConfig(Config, frozen=True):
    """A tenant that the metro imports once, unless the registry has ever had it."""

    name: Name
    """The tenant's name."""
    key_hashes: tuple[SecretHash, ...]
    """The SHA-256 hash of each API key."""
    weight: Annotated[float, msgspec.Meta(gt=0, le=1e9)] = 1.0
    """The tenant's relative share of an overloaded fleet."""
    requests_per_s: Annotated[float, msgspec.Meta(ge=0, le=1e9)] | None = None
    """The fleet-wide rate limit. 0 is no limit."""


class ModelConfig(Model, frozen=True, forbid_unknown_fields=True):
    pass


class MetroConfig(Config, frozen=True):
    """Another metro, whose request IDs this router answers for."""

    name: Name
    """The other metro's name."""
    link_addresses: Annotated[tuple[Address, ...], msgspec.Meta(min_length=1)]
    """The link addresses of some of its routers."""
    is_neighbour: bool = False
    """Whether the two metros share their homes. Set it in the routers of both."""

    def __post_init__(self) -> None:
        check_addresses(*self.link_addresses)


def list_other_metros(
    metro: str, link_addresses: Mapping[str, Sequence[str]], neighbours: Collection[str]
) -> tuple[MetroConfig, ...]:
    """Return the `[[metros]]` of a router in `metro`, from every metro's `link_addresses`."""
    return tuple(
        MetroConfig(name, tuple(addresses), name in neighbours)
        for name, addresses in link_addresses.items()
        if name != metro
    )


class StandbyPeer(Config, frozen=True):
    """Another machine of the metro, through which the standby can continue a stream."""

    api_address: Address
    """The address of its API."""
    certificate_sha256: SecretHash | None = None
    """The SHA-256 of its API certificate in DER. Without it, the standby uses plain HTTP."""

    def __post_init__(self) -> None:
        check_addresses(self.api_address)


class EnrolmentConfig(Config, frozen=True):
    """Makes the router an issuer of homes' certificates."""

    address: Address
    """Where homes enrol, renew certificates and download rollouts."""
    authority_directory: Path
    """The directory of the issuer that signs homes' certificates."""
    credential_lifetime_s: Annotated[float, msgspec.Meta(ge=2, le=365 * 86_400)] = 90 * 86_400.0
    """The lifetime of a home's certificate."""


class TracingConfig(Config, frozen=True):
    endpoint: Annotated[str, msgspec.Meta(pattern=r"^https?://[!-~]+\Z")] | None = None
    """An OTLP/HTTP collector, without `/v1/traces`. Defaults to `OTEL_EXPORTER_OTLP_ENDPOINT`."""
    sample_ratio: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.01
    """The share of successful, punctual requests to trace."""
    max_traces_per_s: Annotated[float, msgspec.Meta(ge=0.1, le=1000)] = 2.0
    """The router's limit. One tenant gets at most half."""


class BatchLimits(Config, frozen=True):
    """The limits of one tenant in one metro."""

    stored_mib: Annotated[int, msgspec.Meta(ge=0)] = 0
    """The storage for files. 0 selects 100 GiB, or 10 GiB in the embedded store."""
    unfinished_count: PositiveInt = 200
    """The maximum number of unfinished batches."""


class RouterConfig(Config, frozen=True):
    """The whole configuration file of a router."""

    router_id: Name
    """The router's name, as in its certificate."""
    metro: Name
    """The router's metro, as in its certificate."""
    credentials_directory: Path
    """The output of `credentials issue-router`."""
    journal: JournalConfig
    """The metro's journal."""
    object_store: ObjectStoreConfig | None = None
    """The fleet's object store. Required with etcd; otherwise a file beside the journal."""
    api_address: Address = "127.0.0.1:8400"
    """Where the public API listens."""
    admin_address: Address = "127.0.0.1:8500"
    """Where the admin port listens."""
    link_address: Address = "127.0.0.1:8600"
    """Where homes and other routers connect."""
    advertised_link_address: Address | None = None
    """The address that others dial, if it differs from `link_address`."""
    api_certificate_path: Path | None = None
    """A PEM certificate chain, which enables TLS on the API."""
    api_key_path: Path | None = None
    """The PEM key of `api_certificate_path`."""
    api_allows_plain_http: bool = False
    """Allows plain HTTP beyond loopback. Use it only on a private network behind a TLS proxy."""
    standby_socket_path: Path | None = None
    """The `--socket` of `hearthline standby`, which runs as the same user. Excludes
    `api_certificate_path`.
    """
    standby_peers: Annotated[tuple[StandbyPeer, ...], msgspec.Meta(max_length=MAX_PEER_COUNT)] = ()
    """The machines that the standby asks while no router of its own answers."""
    cors_origins: tuple[str, ...] = ()
    """The origins whose web pages may call the API, or `*`."""
    admin_tls: bool = False
    """Enables TLS on the admin port. Required beyond loopback."""
    admin_tokens: tuple[AdminToken, ...] = ()
    """The tokens that the admin port accepts."""
    admin_token_hashes: tuple[SecretHash, ...] = ()
    """The SHA-256 hashes of unnamed tokens with the scope `all`."""
    enrolment: EnrolmentConfig | None = None
    """Lets this router enrol homes."""
    tracing: TracingConfig = TracingConfig()
    """The export of OpenTelemetry spans."""
    tenants: tuple[TenantConfig, ...] = ()
    """Tenants to import into the registry once."""
    metros: tuple[MetroConfig, ...] = ()
    """The other metros."""
    forwarding_weights: dict[Name, Annotated[float, msgspec.Meta(ge=0, le=1e9)]] = msgspec.field(
        default_factory=dict
    )
    """The first forwarding table, by metro. Imported once."""
    models: dict[ModelName, ModelConfig] = msgspec.field(default_factory=dict)
    """Catalogue entries, by model name. Imported once."""
    api_connection_limit: PositiveInt = 10_000
    """The maximum number of client connections."""
    api_memory_limit_mib: Annotated[int, msgspec.Meta(ge=128)] = 256
    """The memory for calls in progress. With prompts and outputs, a router holds 2.5 times this."""
    batch_limits: BatchLimits = BatchLimits()
    """Each tenant's batch limits in this metro."""
    conversation_limit_gib: PositiveFloat = 1024.0
    """Each tenant's storage for conversations in this metro."""
    drain_timeout_s: PositiveFloat = 3600.0
    """How long connected streams may run after SIGTERM."""
    prefix_affinity: bool = True
    """Prefers homes that have cached a prompt's prefix."""
    save_energy: bool = False
    """Packs short prompts onto busy, efficient GPUs. It saves energy, but more streams are late
    during faults.

    It saves 40% of the energy above idle. It is off because more streams are late or cut while
    links are gray or routers fail, and it costs the routers CPU. Turn it on where the price of
    power matters more. See journal/energy.md.
    """
    chunk_interval_ms: Annotated[int, msgspec.Meta(ge=100, le=1000)] = 100
    """The interval between a stream's chunks. A longer one saves CPU time.

    It applies while the router uses less than half of its core.
    """

    def __post_init__(self) -> None:
        if bool(self.api_certificate_path) != bool(self.api_key_path):
            raise ValueError("set both `api_certificate_path` and `api_key_path`, or neither")
        if self.standby_socket_path and self.api_certificate_path:
            raise ValueError(
                "a standby cannot continue a TLS connection: remove `standby_socket_path`, or "
                "terminate TLS in a proxy and remove `api_certificate_path`"
            )
        if self.forwarding_weights and not any(self.forwarding_weights.values()):
            raise ValueError("`forwarding_weights` needs at least one weight above 0")
        for origin in self.cors_origins:
            if not _ORIGIN.fullmatch(origin):
                raise ValueError(
                    f"{origin!r} in `cors_origins` must be as a browser sends it, such as "
                    "'https://app.example': in lower case, without a path or a default port"
                )
        check_addresses(self.api_address, self.admin_address, self.link_address)
        self._check_exposure()
        address = self.advertised_link_address or self.link_address
        check_addresses(address)
        if split_address(address)[0] in ("0.0.0.0", "::"):
            raise ValueError(f"homes cannot dial {address}; set `advertised_link_address`")

    def _check_exposure(self) -> None:
        is_api_protected = self.api_certificate_path or self.api_allows_plain_http
        if not (is_api_protected or is_loopback_address(self.api_address)):
            raise ValueError(
                f"`api_address` {self.api_address} is not loopback, so API keys would travel in "
                "plain HTTP; set `api_certificate_path` and `api_key_path`, or behind a proxy on a "
                "private network `api_allows_plain_http = true`"
            )
        for peer in () if self.api_allows_plain_http else self.standby_peers:
            if not (peer.certificate_sha256 or is_loopback_address(peer.api_address)):
                raise ValueError(
                    f"{peer.api_address} in `standby_peers` is not loopback, so API keys would "
                    "travel in plain HTTP; set its `certificate_sha256`"
                )
        if not (self.admin_tls or is_loopback_address(self.admin_address)):
            raise ValueError(
                f"`admin_address` {self.admin_address} is not loopback, so set `admin_tls = true`"
            )

    def resolve_object_store(self) -> ObjectStoreConfig:
        """Return `object_store`, which defaults to a file beside an embedded journal."""
        if self.object_store:
            return self.object_store
        if not self.journal.sqlite_path:
            raise ValueError("a journal on etcd needs an `[object_store]` table")
        return ObjectStoreConfig(self.journal.sqlite_path.with_name(DEFAULT_SQLITE_NAME))
