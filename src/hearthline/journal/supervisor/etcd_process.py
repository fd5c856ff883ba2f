"""The etcd child process, which the kernel kills when its supervisor dies."""

import asyncio
import contextlib
import ctypes
import os
import shutil
import signal
import socket
import sys
import sysconfig
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path

from hearthline.config import ConfigError
from hearthline.journal.store import MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS
from hearthline.journal.supervisor.config import SupervisorConfig
from hearthline.protocol.addresses import split_address
from hearthline.protocol.credentials import AUTHORITY_FILE, CREDENTIAL_FILE

RESTART_FLAG = "--initial-cluster-state=existing"
"""For a start from a log. With this state, etcd cannot create a group if it finds none."""

_PR_SET_PDEATHSIG = 1
_STOP_TIMEOUT_S = 1.0
_INHERITED_VARIABLES = ("GOMAXPROCS", "GOGC", "GOMEMLIMIT", "ETCD_UNSUPPORTED_ARCH")
"""Any other `ETCD_` variable could override the supervisor's decisions."""
_TUNING_VARIABLES = {
    "ETCD_EXPERIMENTAL_COMPACTION_BATCH_LIMIT": "2000",
    "ETCD_EXPERIMENTAL_BACKEND_BBOLT_FREELIST_TYPE": "map",
}
"""For millions of keys; see journal/retention.md. Unlike a flag, a variable that a later version
of etcd has renamed does not stop it from starting."""


def find_etcd(etcd_command: str = "etcd") -> str:
    """Return the path of etcd, from PATH or this Python environment's programs."""
    if sys.platform != "linux":
        raise ConfigError("journal replicas need Linux; use the SQLite journal on this system")
    search_path = os.pathsep.join([*os.get_exec_path(), sysconfig.get_path("scripts")])
    if not (path := shutil.which(etcd_command, path=search_path)):
        raise ConfigError(f"{etcd_command} not found; install etcd 3.4 or later (etcd-server)")
    return path


def format_membership_flags(state: str, peer_urls: Mapping[str, str]) -> list[str]:
    """Return the flags for a first start. `peer_urls` maps member names to URLs."""
    members = ",".join(f"{name}={url}" for name, url in peer_urls.items())
    return [f"--initial-cluster-state={state}", f"--initial-cluster={members}"]


@contextlib.asynccontextmanager
async def run_etcd(
    config: SupervisorConfig, etcd_directory: Path, extra_flags: Sequence[str]
) -> AsyncIterator[asyncio.subprocess.Process]:
    supervisor_pid = os.getpid()
    set_process_option = ctypes.CDLL(None).prctl

    def bind_to_supervisor() -> None:
        set_process_option(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
        if os.getppid() != supervisor_pid:
            os._exit(1)

    process = await asyncio.create_subprocess_exec(
        find_etcd(config.etcd_command),
        *await asyncio.to_thread(_format_flags, config, etcd_directory),
        *extra_flags,
        env=_TUNING_VARIABLES
        | {name: os.environ[name] for name in _INHERITED_VARIABLES if name in os.environ},
        preexec_fn=bind_to_supervisor,
    )
    try:
        yield process
    finally:
        # SIGTERM makes a leader hand over its role, which never ends without a majority.
        with contextlib.suppress(ProcessLookupError):
            process.terminate()
            try:
                await asyncio.wait_for(process.wait(), _STOP_TIMEOUT_S)
            except TimeoutError:
                process.kill()
        await process.wait()


def _format_flags(config: SupervisorConfig, etcd_directory: Path) -> list[str]:
    replica = config.own_replica
    flags: dict[str, object] = {
        "name": replica.name,
        "data-dir": etcd_directory,
        "listen-client-urls": config.format_url(_resolve_address(replica.client_address)),
        "advertise-client-urls": config.format_url(replica.client_address),
        "listen-peer-urls": config.format_url(_resolve_address(replica.peer_address)),
        "initial-advertise-peer-urls": config.format_url(replica.peer_address),
        "heartbeat-interval": config.heartbeat_interval_ms,
        "election-timeout": config.election_timeout_ms,
        "pre-vote": "true",
        "snapshot-count": 10_000,
        "quota-backend-bytes": config.backend_quota_bytes,
        "max-request-bytes": 2 * MAX_TRANSACTION_BYTES,
        "max-txn-ops": 3 * MAX_TRANSACTION_OPERATIONS,
        # The check refuses to add a learner while any member is down. `decisions` has our own.
        "strict-reconfig-check": "false",
        "logger": "zap",
        "log-level": "error",
    }
    if directory := config.credentials_directory:
        for prefix in ("", "peer-"):
            flags[f"{prefix}cert-file"] = flags[f"{prefix}key-file"] = directory / CREDENTIAL_FILE
            flags[f"{prefix}trusted-ca-file"] = directory / AUTHORITY_FILE
            flags[f"{prefix}client-cert-auth"] = "true"
    return [f"--{name}={value}" for name, value in flags.items()]


def _resolve_address(address: str) -> str:
    """Return `address` with an IP address as its host, because etcd listens on no names."""
    host, port = split_address(address)
    family, *_, (ip_address, *_) = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
    return f"[{ip_address}]:{port}" if family == socket.AF_INET6 else f"{ip_address}:{port}"
