"""Shuts revoked credentials out of a replica.

etcd reads its revocation list at each handshake, but keeps the connections that it already has. So
after a revocation each replica restarts etcd, if possible while the others are a majority.
"""

import asyncio
import datetime
import logging
import random
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.serialization import Encoding

from hearthline.config import ConfigError
from hearthline.protocol.files import write_private_file
from hearthline.protocol.pki.authority import read_certificate, read_key
from hearthline.protocol.pki.credentials import CREDENTIAL_FILE
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.group import Group, RevocationStatus

_POLL_INTERVAL_S = 1.0
_STATUS_PROPAGATION_S = 2.0
"""How long a restarted member votes before the next may stop, so that routers have found it."""
_ABSENT_REPLICA_TIMEOUT_S = 5.0
"""The wait for a spare voter, after which etcd restarts although that stops writes."""
_RESTARTING_REPLICA_TIMEOUT_S = 60.0
"""The same while another replica restarts for the revocation, which may take long or fail."""

_logger = logging.getLogger(__name__)


class Revocations:
    def __init__(
        self, config: SupervisorConfig, credentials_directory: Path, crl_path: Path, group: Group
    ) -> None:
        assert group.trust
        self.trust = group.trust
        try:
            self._key = read_key(credentials_directory / CREDENTIAL_FILE)
            self._subject = read_certificate(credentials_directory).subject
        except (OSError, ValueError) as error:
            raise ConfigError(f"credentials_directory {credentials_directory}: {error}") from error
        self._config = config
        self._crl_path = crl_path
        self._group = group
        self._written = _read_crl(crl_path)
        self.trust.revoked_serial_numbers |= self._written or frozenset()
        self._enforced: frozenset[int] = frozenset()
        """The revocations that etcd had when it started."""
        self._is_restarting = False
        self._write_lock = asyncio.Lock()

    def get_status(self, is_voter: bool) -> RevocationStatus:
        return RevocationStatus(self.trust.content, is_voter, self._is_restarting)

    async def prepare_start(self) -> None:
        self._enforced = await self._update_crl()

    async def follow_lists(self) -> None:
        """Take the newest trust list from this replica's directory and from the other replicas."""
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            self.trust.reload_file()
            try:
                await self._update_crl()
                for status in await self._fetch_statuses():
                    if status.trust_list:
                        self.trust.merge_list(status.trust_list)
                await self._update_crl()
            except (OSError, ValueError) as error:
                _logger.error("trust list not applied", extra={"error": str(error)})

    async def wait_for_restart(self) -> None:
        """Return when it is this replica's turn to restart etcd for a revocation.

        Called once etcd votes. Each replica sets its flag before it reads those of others.
        """
        await asyncio.sleep(_STATUS_PROPAGATION_S)
        replica_count, loop = len(self._config.replicas), asyncio.get_running_loop()
        pending_since = loop.time()
        while True:
            self._is_restarting = False
            await asyncio.sleep(random.uniform(0, _POLL_INTERVAL_S))
            if self._written == self._enforced:
                pending_since = loop.time()
                continue
            self._is_restarting = True
            statuses, pending_s = await self._fetch_statuses(), loop.time() - pending_since
            is_redundant = sum(status.is_voter for status in statuses) > replica_count // 2
            if any(
                status.is_restarting for status in statuses if status.is_voter or not is_redundant
            ):
                if pending_s > _RESTARTING_REPLICA_TIMEOUT_S:
                    return
            elif is_redundant or replica_count == 1 or pending_s > _ABSENT_REPLICA_TIMEOUT_S:
                return

    async def _fetch_statuses(self) -> list[RevocationStatus]:
        calls = map(self._group.fetch_revocation_status, self._config.other_replicas)
        return [status for status in await asyncio.gather(*calls) if status]

    async def _update_crl(self) -> frozenset[int]:
        async with self._write_lock:
            if (serial_numbers := self.trust.revoked_serial_numbers) != self._written:
                await asyncio.to_thread(self._write_crl, serial_numbers)
                self._written = serial_numbers
            return serial_numbers

    def _write_crl(self, serial_numbers: frozenset[int]) -> None:
        """Write the revocation list that etcd reads.

        etcd compares only serial numbers. From 3.6 on it reads only DER.
        """
        start, end = datetime.datetime(1970, 1, 1), datetime.datetime(9999, 12, 31)
        entries = [x509.RevokedCertificateBuilder(each, start).build() for each in serial_numbers]
        builder = x509.CertificateRevocationListBuilder(self._subject, start, end, [], entries)
        crl = builder.sign(self._key, hashes.SHA256())
        write_private_file(self._crl_path, crl.public_bytes(Encoding.DER))


def _read_crl(path: Path) -> frozenset[int] | None:
    """Return the revocations that this replica learned from others before its restart."""
    try:
        return frozenset(each.serial_number for each in x509.load_der_x509_crl(path.read_bytes()))
    except (OSError, ValueError):
        return None
