"""A member's etcd process, which admits first nobody, then its peers, and then routers.

Each start of etcd reads its whole database, so one process runs through all checks. etcd reads its
certificate files at each handshake. Until a check has passed, the file is a link to a certificate
that only this supervisor trusts, and every other process aborts the handshake.
See journal/replica-restarts.md.
"""

import contextlib
from collections.abc import Sequence
from pathlib import Path

from hearthline.protocol.pki.credentials import AUTHORITY_FILE, CREDENTIAL_FILE
from hearthline.replica.etcd_process import (
    RESTART_FLAGS,
    Overrides,
    compute_batch_limits,
    format_listen_flag,
    reserve_address,
    run_etcd,
)
from hearthline.replica.isolation import IsolatedEtcd
from hearthline.replica.peer_tls import create_private_credential, write_credential_files
from hearthline.replica.replica import Replica

_PEER_LINK, _CLIENT_LINK = "peer.pem", "client.pem"
_PRIVATE_STOP_TIMEOUT_S = 0.2
"""Enough to hand over the leader's role. At a cold start the successor is often restarting too."""


class MemberProcess:
    """Owns at most one etcd process at a time."""

    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._directory = replica.disk.private_tls_directory
        self._stack = contextlib.AsyncExitStack()
        self._credential: tuple[bytes, bytes] | None = None
        self._etcd: IsolatedEtcd | None = None
        self._settings: object = None

    async def start_etcd(
        self, flags: Sequence[str], election_timeout_ms: int, *, is_private: bool
    ) -> IsolatedEtcd:
        """Return an etcd that has admitted nobody. A running one is kept if its settings match.

        Without TLS, a private etcd listens at another address, and can never admit routers.
        """
        replica, config = self._replica, self._replica.config
        epoch = replica.exchange.state.epoch
        has_private_address = is_private and not config.credentials_directory
        settings = epoch, tuple(flags), election_timeout_ms, has_private_address
        if self._etcd and self._etcd.process.returncode is None and self._settings == settings:
            return self._etcd
        await self.stop_etcd()
        async with contextlib.AsyncExitStack() as stack:
            # With TLS, etcd would require 127.0.0.1 in this replica's certificate.
            metrics_url = f"http://{stack.enter_context(reserve_address())}"
            named_flags: dict[str, object] = {
                "election-timeout": election_timeout_ms,
                "listen-metrics-urls": metrics_url,
                **self._write_private_credential(),
            }
            environment = compute_batch_limits(replica.exchange.get_write_duration_s())
            address, overrides = (
                config.own_replica.client_address,
                Overrides(named_flags, environment),
            )
            if has_private_address:
                address = stack.enter_context(reserve_address(address))
                stack.enter_context(replica.group.redirect_endpoint(config.name, address))
                named_flags |= format_listen_flag(config, address)
                overrides = Overrides(
                    named_flags, environment, stop_timeout_s=_PRIVATE_STOP_TIMEOUT_S
                )
            if tuple(flags) != RESTART_FLAGS:
                self.admit_peers()  # A new member asks them for the membership as it starts.
            process = await stack.enter_async_context(
                run_etcd(config, replica.disk, epoch, flags, overrides)
            )
            self._stack = stack.pop_all()
        self._etcd, self._settings = IsolatedEtcd(process, address, metrics_url), settings
        replica.is_isolated = True
        return self._etcd

    async def stop_etcd(self) -> None:
        self._etcd = None
        try:
            await self._stack.aclose()
        finally:
            self._replica.is_isolated = False

    def admit_peers(self) -> None:
        self._replace_link(_PEER_LINK, self._replica.disk.peer_tls_directory)
        self._replica.is_isolated = False

    def admit_routers(self) -> bool:
        """Return False if that needs a restart of etcd, at its client address."""
        config = self._replica.config
        if config.credentials_directory:
            self._replace_link(_CLIENT_LINK, config.credentials_directory)
        return bool(self._etcd and self._etcd.client_address == config.own_replica.client_address)

    def _write_private_credential(self) -> dict[str, Path]:
        """Return the flags with which etcd presents it to peers, and with TLS to clients."""
        config = self._replica.config
        if not self._credential:
            self._credential = create_private_credential(config)
            self._replica.group.trust_certificate(self._credential[0])
        certificate, key = self._credential
        authorities, links = certificate, {"peer-": _PEER_LINK}
        if config.credentials_directory:
            authorities += (config.credentials_directory / AUTHORITY_FILE).read_bytes()
            links[""] = _CLIENT_LINK
        write_credential_files(self._directory, certificate + key, authorities)
        for name in links.values():
            self._replace_link(name, self._directory)
        return {
            f"{prefix}{kind}-file": self._directory / name
            for prefix, name in links.items()
            for kind in ("cert", "key")
        }

    def _replace_link(self, name: str, credentials_directory: Path) -> None:
        new_path = self._directory / f"{name}.new"
        new_path.unlink(missing_ok=True)
        new_path.symlink_to(credentials_directory.absolute() / CREDENTIAL_FILE)
        new_path.replace(self._directory / name)
