"""A private certificate authority that issues the directories which `credentials` reads."""

import datetime
import ipaddress
import secrets
from collections.abc import Iterable
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from hearthline.protocol.credentials import AUTHORITY_FILE, CREDENTIAL_FILE, ROUTER_HOSTNAME
from hearthline.protocol.files import write_private_file
from hearthline.protocol.link import SERIAL_RANDOM_BITS, Identity, Role

AUTHORITY_KEY_FILE = "authority-key.pem"
"""The authority's private key and certificate in one file, so that they are created at once."""

CREDENTIAL_LIFETIME = datetime.timedelta(days=365)
_AUTHORITY_LIFETIME = datetime.timedelta(days=3650)
CLOCK_SKEW = datetime.timedelta(minutes=5)
"""How long before its issue a certificate becomes valid."""


class Authority:
    def __init__(self, key: ec.EllipticCurvePrivateKey, certificate: x509.Certificate) -> None:
        self._key = key
        self._certificate = certificate

    @classmethod
    def create(cls, directory: Path) -> Self:
        """Create an authority in `directory`, replacing any that is there."""
        key = generate_key()
        name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "Hearthline authority")])
        certificate = (
            _start_certificate(name, key.public_key(), _AUTHORITY_LIFETIME, is_authority=True)
            .serial_number(x509.random_serial_number())
            .issuer_name(name)
            .sign(key, hashes.SHA256())
        )
        authority = cls(key, certificate)
        content = encode_key(key) + authority.certificate_pem
        write_private_file(directory / AUTHORITY_KEY_FILE, content)
        return authority

    @classmethod
    def load(cls, directory: Path) -> Self:
        """Read the authority in `directory`, or raise `OSError` or `ValueError`."""
        path = directory / AUTHORITY_KEY_FILE
        return cls(read_key(path), x509.load_pem_x509_certificate(path.read_bytes()))

    @classmethod
    def load_or_create(cls, directory: Path) -> Self:
        has_authority = (directory / AUTHORITY_KEY_FILE).exists()
        return cls.load(directory) if has_authority else cls.create(directory)

    @property
    def certificate_pem(self) -> bytes:
        return self._certificate.public_bytes(serialization.Encoding.PEM)

    def sign_key(
        self,
        public_key: ec.EllipticCurvePublicKey,
        identity: Identity,
        hosts: Iterable[str] = (),
        lifetime: datetime.timedelta = CREDENTIAL_LIFETIME,
        generation: int = 0,
    ) -> bytes:
        """Return a PEM certificate for `public_key`. The caller alone chooses its content.

        `hosts` are the names and IP addresses at which a journal replica serves. A node's
        certificate is never valid for a server, and only a router's names `ROUTER_HOSTNAME`.
        """
        subject = _build_subject(identity)
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if identity.role is not Role.NODE:
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
        issuer_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key())
        builder = (
            _start_certificate(subject, public_key, lifetime, is_authority=False)
            .serial_number(generation << SERIAL_RANDOM_BITS | secrets.randbits(SERIAL_RANDOM_BITS))
            .issuer_name(self._certificate.subject)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(issuer_id, critical=False)
        )
        if names := _list_alternative_names(identity.role, list(hosts)):
            builder = builder.add_extension(x509.SubjectAlternativeName(names), critical=False)
        return builder.sign(self._key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)

    def issue_credentials(
        self, credentials_directory: Path, identity: Identity, hosts: Iterable[str] = ()
    ) -> None:
        """Write a new key and its certificate to `credentials_directory`."""
        key = generate_key()
        certificate_pem = self.sign_key(key.public_key(), identity, hosts)
        write_credentials(credentials_directory, key, certificate_pem, self.certificate_pem)


def generate_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def read_key(path: Path) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise ValueError(f"{path} does not hold an EC key")
    return key


def verify_certificate(certificate: x509.Certificate, authority_pem: bytes) -> Identity:
    """Return the subject, or raise `ValueError` unless the authority signed it. Ignores dates."""
    try:
        certificate.verify_directly_issued_by(x509.load_pem_x509_certificate(authority_pem))
    except (InvalidSignature, TypeError, ValueError) as error:
        raise ValueError("the certificate is from another authority") from error
    metro, role, name = (str(attribute.value) for attribute in certificate.subject)
    expires_at = certificate.not_valid_after_utc.timestamp()
    return Identity(Role(role), name, metro, certificate.serial_number, expires_at)


def read_certificate(credentials_directory: Path) -> x509.Certificate:
    return x509.load_pem_x509_certificate((credentials_directory / CREDENTIAL_FILE).read_bytes())


def check_identity(credentials_directory: Path, expected: Identity) -> None:
    """Raise `ValueError` unless the directory's certificate is for `expected`."""
    subject = read_certificate(credentials_directory).subject
    if subject != _build_subject(expected):
        raise ValueError(
            f"the certificate in {credentials_directory} is for {subject.rfc4514_string()}, "
            f"expected the {expected.role} {expected.name} in {expected.metro}"
        )


def write_credentials(
    credentials_directory: Path,
    key: ec.EllipticCurvePrivateKey,
    certificate_pem: bytes,
    authority_pem: bytes,
) -> None:
    write_private_file(credentials_directory / AUTHORITY_FILE, authority_pem)
    write_private_file(credentials_directory / CREDENTIAL_FILE, certificate_pem + encode_key(key))


def _build_subject(identity: Identity) -> x509.Name:
    return x509.Name(
        [
            x509.NameAttribute(NameOID.LOCALITY_NAME, identity.metro),
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, identity.role.value),
            x509.NameAttribute(NameOID.COMMON_NAME, identity.name),
        ]
    )


def encode_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def _list_alternative_names(role: Role, hosts: list[str]) -> list[x509.GeneralName]:
    if any(host.lower() == ROUTER_HOSTNAME or "*" in host for host in hosts):
        raise ValueError(f"hosts {hosts} must not contain a wildcard or {ROUTER_HOSTNAME}")
    names: list[x509.GeneralName] = [x509.DNSName(ROUTER_HOSTNAME)] if role is Role.ROUTER else []
    for host in dict.fromkeys(hosts):
        try:
            names.append(x509.IPAddress(ipaddress.ip_address(host)))
        except ValueError:
            names.append(x509.DNSName(host))
    return names


def _start_certificate(
    subject: x509.Name,
    public_key: ec.EllipticCurvePublicKey,
    lifetime: datetime.timedelta,
    *,
    is_authority: bool,
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(public_key)
        .not_valid_before(now - CLOCK_SKEW)
        .not_valid_after(now + lifetime)
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )
