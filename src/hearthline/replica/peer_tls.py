"""The credential with which etcd reaches the other members of its epoch, and a private one."""

import datetime
import hashlib
import ipaddress
from collections.abc import Sequence, Set
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from hearthline.protocol.addresses import split_address
from hearthline.protocol.files import sync_directory
from hearthline.protocol.pki.authority import encode_key, generate_key, read_certificate
from hearthline.protocol.pki.credentials import AUTHORITY_FILE, CREDENTIAL_FILE
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.credentials import read_alternative_names
from hearthline.replica.state import PeerEpoch

LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")

_AUTHORITY_NAME = x509.Name.from_rfc4514_string("CN=Hearthline peer epoch")
_PEER_NAME = x509.Name.from_rfc4514_string("CN=Hearthline replica")


def prepare_peer_credentials(
    config: SupervisorConfig, epoch: PeerEpoch, output_directory: Path, hosts: Set[str]
) -> Path:
    """Return the credentials directory for `epoch`.

    Each replica derives the authority's key from the epoch's secret, and signs its own certificate.
    That is for `hosts`, or if there are none, for this replica's own names.
    """
    # The shift keeps the scalar below the order of the curve.
    scalar = 1 + (int.from_bytes(hashlib.sha256(epoch.secret).digest()) >> 1)
    authority_key, key = ec.derive_private_key(scalar, ec.SECP256R1()), generate_key()
    constraints = x509.BasicConstraints(ca=True, path_length=0)
    names = x509.SubjectAlternativeName([*map(_convert_host, hosts)] or _list_own_names(config))
    write_credential_files(
        output_directory,
        _sign_certificate(_PEER_NAME, key, names, authority_key) + encode_key(key),
        _sign_certificate(_AUTHORITY_NAME, authority_key, constraints, authority_key),
    )
    return output_directory


def create_private_credential(config: SupervisorConfig) -> tuple[bytes, bytes]:
    """Return a new self-signed certificate with this replica's identity, and its key."""
    key, subject, serial_number = generate_key(), _PEER_NAME, 0
    if config.credentials_directory:
        own = read_certificate(config.credentials_directory)
        subject, serial_number = own.subject, own.serial_number
    names = x509.SubjectAlternativeName(_list_own_names(config))
    return _sign_certificate(subject, key, names, key, subject, serial_number), encode_key(key)


def write_credential_files(directory: Path, credential: bytes, authorities: bytes) -> None:
    """Write the files for one start of etcd. Each start rewrites them, so they need no fsync."""
    if not directory.exists():
        directory.mkdir(mode=0o700, parents=True)
        sync_directory(directory.parent)
    for name, content in ((CREDENTIAL_FILE, credential), (AUTHORITY_FILE, authorities)):
        (directory / name).touch(mode=0o600)
        (directory / name).write_bytes(content)


def _list_own_names(config: SupervisorConfig) -> Sequence[x509.GeneralName]:
    """Return the names for this replica's peer certificate.

    etcd also compares a client's certificate with the address from which it dials.
    """
    if config.credentials_directory:
        return read_alternative_names(config.credentials_directory)
    hosts = {*LOOPBACK_HOSTS, split_address(config.own_replica.peer_address)[0]}
    return [*map(_convert_host, hosts)]


def _convert_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _sign_certificate(
    subject: x509.Name,
    key: ec.EllipticCurvePrivateKey,
    extension: x509.ExtensionType,
    authority_key: ec.EllipticCurvePrivateKey,
    issuer: x509.Name = _AUTHORITY_NAME,
    serial_number: int = 0,
) -> bytes:
    """Return a certificate that is always valid, so a wrong clock cannot prevent a recovery."""
    builder = x509.CertificateBuilder(
        issuer_name=issuer,
        subject_name=subject,
        public_key=key.public_key(),
        serial_number=serial_number or x509.random_serial_number(),
        not_valid_before=datetime.datetime(1970, 1, 1),
        not_valid_after=datetime.datetime(9999, 12, 31),
    ).add_extension(extension, critical=True)
    return builder.sign(authority_key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)
