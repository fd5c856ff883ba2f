"""The configuration file of `hearthline journal`."""

from pathlib import Path

from hearthline.config import Address, Config, Name, PositiveInt
from hearthline.objects.config import ObjectStoreConfig
from hearthline.store.etcd.security import check_url_security

REPLICA_COUNTS = (1, 3, 5)


class ReplicaConfig(Config, frozen=True):
    name: Name
    """The replica's name."""
    client_address: Address
    """Where etcd serves routers."""
    peer_address: Address
    """Where etcd serves the other replicas."""
    supervisor_address: Address
    """Where the supervisor serves routers and replicas."""


class SupervisorConfig(Config, frozen=True):
    name: Name
    """The name of this replica in `replicas`."""
    data_directory: Path
    """Where the replica stores its data."""
    replicas: tuple[ReplicaConfig, ...]
    """All 1, 3 or 5 replicas. The count is fixed at bootstrap."""
    credentials_directory: Path | None = None
    """The replica's journal credential. Without one, addresses must be loopback, and any local user
    can read the journal.
    """
    etcd_command: str = "etcd"
    """The etcd executable.

    It is looked up on `PATH`, then among the Python environment's programs. etcd's tools are first
    looked up beside it.
    """
    heartbeat_interval_ms: PositiveInt = 25
    """Raft's heartbeat interval. Raise it for replicas more than a few milliseconds apart."""
    election_timeout_ms: PositiveInt = 200
    """Raft's election timeout: at least five heartbeats, and longer than an fsync."""
    backend_quota_bytes: PositiveInt = 16 << 30
    """The size limit of etcd's file. Keep it well above the routers' `quota_bytes`."""
    trust_disks_after_power_loss: bool = False
    """Lets a bare majority start at once although the routers' machines have lost power too.

    It saves a wait of up to 30 s for one more replica. It is off because that replica would reveal
    a disk that has dropped its last synced writes. Turn it on if the disks are known to honour
    fsync. See journal/cold-start.md.
    """
    object_store: ObjectStoreConfig | None = None
    """The store that `bootstrap` checks. `backup` and `restore` include an embedded one."""

    def __post_init__(self) -> None:
        names = [replica.name for replica in self.replicas]
        if len(names) not in REPLICA_COUNTS:
            raise ValueError(
                f"`replicas` has {len(names)} entries, expected one of {REPLICA_COUNTS}"
            )
        if self.name not in names:
            raise ValueError(f"`name` is {self.name}, expected one of {names}")
        addresses = [
            address
            for replica in self.replicas
            for address in (
                replica.client_address,
                replica.peer_address,
                replica.supervisor_address,
            )
        ]
        for values in (names, addresses):
            if repeated := [value for value in values if values.count(value) > 1]:
                raise ValueError(f"`replicas` uses {repeated[0]} twice")
        for address in addresses:
            check_url_security(self.format_url(address), self.credentials_directory)
        if self.election_timeout_ms < 5 * self.heartbeat_interval_ms:
            raise ValueError("`election_timeout_ms` must be at least 5 * `heartbeat_interval_ms`")

    @property
    def own_replica(self) -> ReplicaConfig:
        return self.get_replica(self.name)

    @property
    def embedded_store_path(self) -> Path | None:
        return self.object_store.sqlite_path if self.object_store else None

    @property
    def other_replicas(self) -> list[ReplicaConfig]:
        return [replica for replica in self.replicas if replica.name != self.name]

    @property
    def supervisor_urls(self) -> tuple[str, ...]:
        return tuple(self.format_url(replica.supervisor_address) for replica in self.replicas)

    def get_replica(self, name: str) -> ReplicaConfig:
        return next(replica for replica in self.replicas if replica.name == name)

    def format_url(self, address: str) -> str:
        return f"{'https' if self.credentials_directory else 'http'}://{address}"
