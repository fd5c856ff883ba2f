"""The etcd child process, which the kernel kills when its supervisor dies."""

import asyncio
import contextlib
import ctypes
import os
import signal
import socket
import sys
from collections.abc import AsyncIterator, Callable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field

from hearthline.protocol.addresses import split_address
from hearthline.protocol.pki.credentials import AUTHORITY_FILE, CREDENTIAL_FILE
from hearthline.replica import watchdog
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.disk import ReplicaDisk
from hearthline.replica.peer_tls import prepare_peer_credentials
from hearthline.replica.programs import build_environment, find_etcd
from hearthline.replica.state import PeerEpoch
from hearthline.store.interface import MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS

RESTART_FLAGS = ("--initial-cluster-state=existing",)
"""The flags for a start from a log. With them, etcd cannot create a group if it finds none."""

_PR_SET_PDEATHSIG, _PR_SET_TIMERSLACK = 1, 29
_TIMER_SLACK_NS = 2_000_000
"""Go's scheduler polls with sleeps of microseconds, thousands of times a second. Merging those
wake-ups saves an eighth of etcd's CPU time; see journal/journal-cpu.md."""
_TUNING_VARIABLES = {
    # With more threads, each message wakes and spins several. One loop applies all writes anyway.
    # Three replicas take up to five cores together in a spike, and the leader the most.
    "GOMAXPROCS": "4",
    # Each call copies the buffer of uncommitted writes, so most of the heap is garbage.
    "GOGC": "200",
    # For an etcd that serves no router. `compute_batch_limits` replaces it otherwise.
    "ETCD_EXPERIMENTAL_COMPACTION_BATCH_LIMIT": "50000",
    "ETCD_EXPERIMENTAL_BACKEND_BBOLT_FREELIST_TYPE": "map",
    # etcd formats the whole of a slow transaction for its warning, even if it then logs nothing.
    "ETCD_EXPERIMENTAL_WARNING_APPLY_DURATION": "1h",
}
"""Settings for millions of keys; see journal/retention.md.

Unlike a flag, a variable that a later version of etcd has renamed does not stop it from starting.
"""
_BATCH_LIMITS = {
    # etcd applies no write during a batch of a compaction, which takes about 4 us for each key.
    "ETCD_EXPERIMENTAL_COMPACTION_BATCH_LIMIT": 10_000,
    # The buffer that each call copies never shrinks. With one bulk transaction beyond this limit,
    # it stays at 5,832 entries. A metro at its peak writes fewer in `backend-batch-interval`.
    "ETCD_BACKEND_BATCH_LIMIT": 4800,
}
"""The operations between two commits of the database on a fast disk; see journal/compaction.md."""
_FAST_FSYNC_S = 0.01
_MAX_BATCH_FACTOR = 5


@dataclass(frozen=True, slots=True)
class Overrides:
    """How a run of etcd differs from that of a member that serves."""

    flags: Mapping[str, object] = field(default_factory=dict)
    """Flags by name, without the dashes."""
    environment: Mapping[str, str] = field(default_factory=dict)
    peer_hosts: Set[str] = frozenset()
    """The names in its peer certificate, in place of this replica's."""
    stop_timeout_s: float = 1.0
    """The time from SIGTERM to SIGKILL."""


NO_OVERRIDES = Overrides()


def compute_batch_limits(fsync_s: float) -> dict[str, str]:
    """Return the variables that size etcd's batches for a disk whose fsync takes `fsync_s`.

    Each batch ends with two fsyncs, during which etcd applies no write.
    """
    factor = min(max(1.0, fsync_s / _FAST_FSYNC_S), _MAX_BATCH_FACTOR)
    return {name: str(round(factor * limit)) for name, limit in _BATCH_LIMITS.items()}


@contextlib.contextmanager
def reserve_address(template_address: str = "127.0.0.1:0") -> Iterator[str]:
    """Yield an address with the host of `template_address` and a free port, for etcd to bind."""
    host, _ = split_address(template_address)
    family, *_, socket_address = socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM)[0]
    with socket.socket(family) as holder:
        holder.bind(socket_address)
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
        yield f"{template_address.rpartition(':')[0]}:{holder.getsockname()[1]}"


def is_address_free(address: str) -> bool:
    """Return whether etcd could listen at `address`. This blocks while it resolves the host."""
    try:
        host, port = split_address(resolve_address(address))
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        socket.create_server((host, port), family=family).close()
    except OSError:
        return False
    return True


def format_listen_flag(config: SupervisorConfig, client_address: str) -> dict[str, object]:
    return {"listen-client-urls": config.format_url(resolve_address(client_address))}


def format_peer_url(address: str) -> str:
    return f"https://{address}"


def format_membership_flags(cluster_state: str, peer_urls: Mapping[str, str]) -> list[str]:
    """Return the flags for a first start. `peer_urls` maps member names to URLs."""
    members = ",".join(f"{name}={url}" for name, url in peer_urls.items())
    return [f"--initial-cluster-state={cluster_state}", f"--initial-cluster={members}"]


@contextlib.asynccontextmanager
async def run_etcd(
    config: SupervisorConfig,
    disk: ReplicaDisk,
    epoch: PeerEpoch,
    extra_flags: Sequence[str],
    overrides: Overrides = NO_OVERRIDES,
) -> AsyncIterator[asyncio.subprocess.Process]:
    supervisor_pid = os.getpid()
    set_process_option = ctypes.CDLL(None).prctl

    def bind_to_supervisor() -> None:
        set_process_option(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
        set_process_option(_PR_SET_TIMERSLACK, ctypes.c_ulong(_TIMER_SLACK_NS))
        if os.getppid() != supervisor_pid:
            os._exit(1)

    process = await asyncio.create_subprocess_exec(
        find_etcd(config.etcd_command),
        *await asyncio.to_thread(_prepare_flags, config, disk, epoch, overrides),
        *extra_flags,
        env={**_TUNING_VARIABLES, **build_environment(), **overrides.environment},
        preexec_fn=bind_to_supervisor,
    )
    try:
        yield process
    finally:
        # SIGTERM makes a leader hand over its role, which never ends without a majority.
        with contextlib.suppress(ProcessLookupError):
            process.terminate()
            try:
                await asyncio.wait_for(process.wait(), overrides.stop_timeout_s)
            except TimeoutError:
                process.kill()
        await process.wait()


@contextlib.asynccontextmanager
async def run_watchdog(etcd_pid: int) -> AsyncIterator[Callable[[], None]]:
    """Yield the function that reports a tick. It raises `OSError` if the watchdog has ended."""
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, False)
    with os.fdopen(write_descriptor, "wb", buffering=0) as writer:
        with os.fdopen(read_descriptor, "rb") as reader:
            process = await asyncio.create_subprocess_exec(
                sys.executable, "-I", "-S", watchdog.__file__, str(etcd_pid), stdin=reader
            )

        def report_tick() -> None:
            writer.write(b"\0")

        try:
            yield report_tick
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()


def _prepare_flags(
    config: SupervisorConfig, disk: ReplicaDisk, epoch: PeerEpoch, overrides: Overrides
) -> list[str]:
    replica = config.own_replica
    flags: dict[str, object] = {
        "name": replica.name,
        "data-dir": disk.etcd_directory,
        **format_listen_flag(config, replica.client_address),
        "advertise-client-urls": config.format_url(replica.client_address),
        "listen-peer-urls": format_peer_url(resolve_address(replica.peer_address)),
        "initial-advertise-peer-urls": format_peer_url(replica.peer_address),
        "heartbeat-interval": config.heartbeat_interval_ms,
        "election-timeout": config.election_timeout_ms,
        "pre-vote": "true",
        # A commit of the database stops all writes for two fsyncs. The log has them meanwhile.
        "backend-batch-interval": "1s",
        # Each start reads every log file, and decodes the entries since the last snapshot.
        "snapshot-count": 2000,
        "max-wals": 1,
        "quota-backend-bytes": config.backend_quota_bytes,
        "max-request-bytes": 2 * MAX_TRANSACTION_BYTES,
        "max-txn-ops": 3 * MAX_TRANSACTION_OPERATIONS,
        # The check refuses to add a learner while any member is down.
        "strict-reconfig-check": "false",
        "logger": "zap",
        "log-level": "error",
    }
    peer_directory = prepare_peer_credentials(
        config, epoch, disk.peer_tls_directory, overrides.peer_hosts
    )
    for prefix, directory in (("", config.credentials_directory), ("peer-", peer_directory)):
        if directory:
            flags[f"{prefix}cert-file"] = flags[f"{prefix}key-file"] = directory / CREDENTIAL_FILE
            flags[f"{prefix}trusted-ca-file"] = directory / AUTHORITY_FILE
            flags[f"{prefix}client-cert-auth"] = "true"
    if config.credentials_directory:
        flags["client-crl-file"] = flags["peer-crl-file"] = disk.crl_path
    return [f"--{name}={value}" for name, value in {**flags, **overrides.flags}.items()]


def resolve_address(address: str) -> str:
    """Return `address` with an IP address as its host, because etcd listens on no names."""
    host, port = split_address(address)
    family, *_, (ip_address, *_) = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
    return f"[{ip_address}]:{port}" if family == socket.AF_INET6 else f"{ip_address}:{port}"
