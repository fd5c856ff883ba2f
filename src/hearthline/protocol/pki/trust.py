"""The trust list: which authorities are trusted, and which certificates and tokens are revoked.

Only a root key can sign a list. So a holder takes a newer one from any source, and a stolen router
can neither undo its revocation nor revoke another.
"""

import logging
import ssl
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any

import msgspec

from hearthline.protocol.files import write_private_file
from hearthline.protocol.link import Identity
from hearthline.protocol.pki.credentials import AUTHORITY_FILE, parse_identity

TRUST_FILE = "trust.json"
MAX_REVOCATION_COUNT = 10_000

_MAX_EARLIER_LIST_COUNT = 16
_TOKEN_SERIAL_DIGITS = 32
_SerialNumber = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{1,40}\Z")]
_logger = logging.getLogger(__name__)


class TrustList(msgspec.Struct, frozen=True):
    version: Annotated[int, msgspec.Meta(ge=1, lt=1 << 62)]
    authorities: str
    """PEM certificates. The first signs new credentials."""
    revoked: Annotated[tuple[_SerialNumber, ...], msgspec.Meta(max_length=MAX_REVOCATION_COUNT)]
    signatures: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=4)] = ()
    """One by each authority, so that a holder needs to know only one of them."""
    rotations: tuple[bytes, ...] = ()
    """For each retired root, an encoded list in which it has signed its successor, oldest first."""

    def encode_signed_fields(self) -> bytes:
        fields = ("hearthline trust list", self.version, self.authorities, self.revoked)
        return msgspec.msgpack.encode(fields)


def derive_token_serial_number(token_hash: str) -> int:
    """Return the number under which a trust list revokes the admin token with this SHA-256."""
    return int(token_hash[:_TOKEN_SERIAL_DIGITS], 16)


class TrustStore:
    """The newest list that a process has seen, or without one, the directory's `authority.pem`."""

    def __init__(self, credentials_directory: Path) -> None:
        """Raises `OSError` or `ValueError` for an unusable file."""
        self.authority_pem = (credentials_directory / AUTHORITY_FILE).read_text()
        self.content = b""
        """The encoded list, or empty."""
        self.version = 0
        self.earlier_lists: dict[bytes, frozenset[int]] = {}
        """The lists with revocations that `content` lacks, as after a restore of the authority."""
        self.change_count = 0
        self.revoked_serial_numbers: frozenset[int] = frozenset()
        self.listeners: list[Callable[[], None]] = []
        """Called after each new list."""
        self.is_recorded: Callable[[Identity], bool] = lambda home: False
        """Whether a home's certificate was issued before the revocation of its issuer."""
        self._listed: frozenset[int] = frozenset()
        """The revocations in `content`."""
        self._directory = credentials_directory
        self._file_error = ""
        self._merge_file()

    def is_revoked(self, peer: Identity) -> bool:
        revoked = self.revoked_serial_numbers
        return peer.serial_number in revoked or (
            peer.issuer_serial_number in revoked and not self.is_recorded(peer)
        )

    def merge_list(self, content: bytes) -> bool:
        """Return whether `content` is a newer list. Raises `ValueError` for an invalid one.

        An older list adds the revocations that the newest lacks.
        """
        if content == self.content or content in self.earlier_lists:
            return False
        trust_list = msgspec.json.decode(content, type=TrustList)
        numbers = frozenset(int(number, 16) for number in trust_list.revoked)
        is_newer = trust_list.version > self.version
        if not is_newer and not numbers.difference(self._listed, *self.earlier_lists.values()):
            return False
        # Imported here, so that a home's watchdog does not hold `cryptography` in memory.
        from hearthline.protocol.pki.certificates import verify_signatures

        try:
            verify_signatures(
                trust_list.signatures, trust_list.encode_signed_fields(), self.authority_pem
            )
        except ValueError:
            if is_newer:
                raise
            return False  # Its root may have been retired since.
        lists = self.earlier_lists | {self.content: self._listed, content: numbers}
        if is_newer:
            self.content, self.version, self._listed = content, trust_list.version, numbers
            self.authority_pem = trust_list.authorities
        uncovered = [(each, listed) for each, listed in lists.items() if listed - self._listed]
        self.earlier_lists = dict(uncovered[-_MAX_EARLIER_LIST_COUNT:])
        self.revoked_serial_numbers |= numbers
        self.change_count += 1
        _logger.info("trust list applied", extra={"version": trust_list.version})
        for listener in self.listeners:
            listener()
        return is_newer

    def reload_file(self) -> None:
        """Merge the directory's list. An error is logged once, and changes nothing."""
        try:
            self._merge_file()
            self._file_error = ""
        except (OSError, ValueError) as error:
            if str(error) != self._file_error:
                self._file_error = str(error)
                _logger.error("trust list not applied", extra={"error": self._file_error})

    def save_list(self) -> None:
        write_private_file(self._directory / AUTHORITY_FILE, self.authority_pem.encode())
        write_private_file(self._directory / TRUST_FILE, self.content)

    def _merge_file(self) -> None:
        path = self._directory / TRUST_FILE
        try:
            self.merge_list(path.read_bytes())
        except FileNotFoundError:
            pass
        except ValueError as error:
            raise ValueError(f"{path}: {error}") from error


def create_https_context(
    authority_pem: str, is_revoked: Callable[[Identity], bool]
) -> ssl.SSLContext:
    """Return a client's context, whose handshake with a revoked server fails."""

    def check_server(certificate: Any) -> None:
        if is_revoked(server := parse_identity(certificate)):
            raise ssl.SSLCertVerificationError(1, f"the certificate of {server.name} is revoked")

    class CheckedObject(ssl.SSLObject):
        def do_handshake(self) -> None:
            super().do_handshake()
            check_server(self.getpeercert())

    class CheckedSocket(ssl.SSLSocket):
        def do_handshake(self, block: bool = False) -> None:
            super().do_handshake(block)
            check_server(self.getpeercert())

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(cadata=authority_pem)
    context.sslobject_class, context.sslsocket_class = CheckedObject, CheckedSocket
    return context
