"""Keys and X.509 certificates: their content, and their verification outside of TLS.

A root signs routers, journal credentials and issuers. An issuer signs only the homes of one metro.
"""

import contextlib
import datetime
import ipaddress
from collections.abc import Iterable, Sequence
from typing import cast

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.credentials import ROUTER_HOSTNAME, compute_fingerprint

CLOCK_SKEW = datetime.timedelta(minutes=5)
"""How long before its issue a certificate becomes valid."""
SIGNATURE_ALGORITHM = ec.ECDSA(hashes.SHA256())

_AUTHORITY_LIFETIME = datetime.timedelta(days=3650)


def start_root(subject: x509.Name, key: ec.EllipticCurvePublicKey) -> x509.CertificateBuilder:
    builder = _start_certificate(subject, key, _AUTHORITY_LIFETIME, path_length=1)
    return builder.serial_number(x509.random_serial_number()).issuer_name(subject)


def start_issuer(name: str, metro: str, key: ec.EllipticCurvePublicKey) -> x509.CertificateBuilder:
    """Return the unsigned certificate of an issuer.

    The subject repeats the serial number, because `ssl` shows only the name of an issuer.
    """
    serial_number = x509.random_serial_number()
    subject = x509.Name(
        [
            *_list_attributes(metro, "issuer", name),
            x509.NameAttribute(NameOID.SERIAL_NUMBER, f"{serial_number:x}"),
        ]
    )
    homes = x509.DirectoryName(x509.Name(_list_attributes(metro, Role.NODE.value)))
    return (
        _start_certificate(subject, key, _AUTHORITY_LIFETIME, path_length=0)
        .serial_number(serial_number)
        .add_extension(x509.NameConstraints([homes], None), critical=True)
        .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH]), critical=False)
    )


def start_credential(
    identity: Identity,
    key: ec.EllipticCurvePublicKey,
    hosts: Iterable[str],
    lifetime: datetime.timedelta,
) -> x509.CertificateBuilder:
    """Return the unsigned certificate of `identity`.

    A node's certificate is not valid for a server. Only a router's names `ROUTER_HOSTNAME`.
    """
    usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
    if identity.role is not Role.NODE:
        usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
    builder = _start_certificate(build_subject(identity), key, lifetime, path_length=None)
    if names := list_alternative_names(identity.role, list(hosts)):
        builder = builder.add_extension(x509.SubjectAlternativeName(names), critical=False)
    return builder.add_extension(x509.ExtendedKeyUsage(usages), critical=False)


def build_subject(identity: Identity) -> x509.Name:
    return x509.Name(_list_attributes(identity.metro, identity.role.value, identity.name))


def list_alternative_names(role: Role, hosts: list[str]) -> list[x509.GeneralName]:
    if any(host.lower() == ROUTER_HOSTNAME or "*" in host for host in hosts):
        raise ValueError(f"hosts {hosts} must not contain a wildcard or {ROUTER_HOSTNAME}")
    names: list[x509.GeneralName] = [x509.DNSName(ROUTER_HOSTNAME)] if role is Role.ROUTER else []
    for host in dict.fromkeys(hosts):
        try:
            names.append(x509.IPAddress(ipaddress.ip_address(host)))
        except ValueError:
            names.append(x509.DNSName(host))
    return names


def get_path_length(certificate: x509.Certificate) -> int | None:
    """Return how many issuers may follow an authority, or None for any other certificate."""
    with contextlib.suppress(x509.ExtensionNotFound):
        return certificate.extensions.get_extension_for_class(
            x509.BasicConstraints
        ).value.path_length
    return None


def get_metro(certificate: x509.Certificate) -> str:
    attributes = certificate.subject.get_attributes_for_oid(NameOID.LOCALITY_NAME)
    return str(attributes[0].value) if attributes else ""


def encode_certificates(certificates: Iterable[x509.Certificate]) -> bytes:
    return b"".join(each.public_bytes(serialization.Encoding.PEM) for each in certificates)


def is_signed_by(certificate: x509.Certificate, authorities: Iterable[x509.Certificate]) -> bool:
    for authority in authorities:
        with contextlib.suppress(InvalidSignature, TypeError, ValueError):
            certificate.verify_directly_issued_by(authority)
            return True
    return False


def verify_chain(chain: Sequence[x509.Certificate], authority_pem: str) -> Identity:
    """Return the subject of a certificate that its issuer may follow, or raise `ValueError`.

    Dates and revocations are not checked.
    """
    certificate, top = chain[0], chain[-1]
    if not is_signed_by(top, x509.load_pem_x509_certificates(authority_pem.encode())):
        raise ValueError("the certificate is from another authority")
    metro, role, name = (str(attribute.value) for attribute in certificate.subject)
    has_issuer = len(chain) > 1
    if has_issuer and not (
        (get_path_length(top), get_metro(top), Role.NODE) == (0, metro, role)
        and is_signed_by(certificate, [top])
    ):
        raise ValueError(f"the certificate is not from an issuer for the homes of {metro}")
    return Identity(
        Role(role),
        name,
        metro,
        certificate.serial_number,
        certificate.not_valid_after_utc.timestamp(),
        top.serial_number if has_issuer else 0,
        compute_fingerprint(certificate.public_bytes(serialization.Encoding.DER)),
    )


def verify_signatures(signatures: Sequence[bytes], content: bytes, certificate_pem: str) -> None:
    """Raise `ValueError` unless one of `signatures` is by the key of one of the certificates."""
    for certificate in x509.load_pem_x509_certificates(certificate_pem.encode()):
        key = cast(ec.EllipticCurvePublicKey, certificate.public_key())
        for signature in signatures:
            with contextlib.suppress(InvalidSignature, TypeError):
                key.verify(signature, content, SIGNATURE_ALGORITHM)
                return
    raise ValueError("the signature is not by a trusted certificate's key")


def _list_attributes(*values: str) -> list[x509.NameAttribute[str]]:
    identifiers = NameOID.LOCALITY_NAME, NameOID.ORGANIZATIONAL_UNIT_NAME, NameOID.COMMON_NAME
    return [x509.NameAttribute(*pair) for pair in zip(identifiers, values, strict=False)]


def _start_certificate(
    subject: x509.Name,
    public_key: ec.EllipticCurvePublicKey,
    lifetime: datetime.timedelta,
    *,
    path_length: int | None,
) -> x509.CertificateBuilder:
    now, is_authority = datetime.datetime.now(datetime.UTC), path_length is not None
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
        .add_extension(x509.BasicConstraints(is_authority, path_length), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )
