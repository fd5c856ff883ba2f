"""What a home and a router's enrolment port exchange. A private key is never part of it."""

import base64
import ssl
from collections.abc import Sequence
from typing import Self

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding

from hearthline.protocol.link import Identity
from hearthline.protocol.pki.certificates import (
    SIGNATURE_ALGORITHM,
    verify_chain,
    verify_signatures,
)

ENROL_PATH = "/enrol"
RENEW_PATH = "/renew"
"""Authenticated by the home's current certificate instead of a token."""

_TOKEN_PREFIX = "hle-"
_RENEWAL_CONTEXT = b"hearthline renewal\0"


class CertificateRequest(msgspec.Struct, frozen=True):
    """The body of both calls. The answer is a PEM chain, or an error in plain text."""

    public_key: bytes
    """A DER-encoded P-256 key."""
    token_secret: str = ""
    certificate: bytes = b""
    """The certificate to renew, in DER. It is in the body because TLS rejects an expired one."""
    signature: bytes = b""
    """A signature of `public_key` by the key of `certificate`. A replay certifies the same key."""
    issuer: bytes = b""
    """The DER certificate that signed `certificate`, unless a root did."""


def sign_renewal(
    public_key: bytes, chain: Sequence[x509.Certificate], key: ec.EllipticCurvePrivateKey
) -> CertificateRequest:
    signature = key.sign(_RENEWAL_CONTEXT + public_key, SIGNATURE_ALGORITHM)
    certificate, *issuers = (each.public_bytes(Encoding.DER) for each in chain)
    return CertificateRequest(public_key, "", certificate, signature, *issuers[:1])


def verify_renewal(request: CertificateRequest, authority_pem: str) -> Identity:
    """Return who signed `request`, even with an expired certificate, or raise `ValueError`."""
    chain = [request.certificate, *filter(None, [request.issuer])]
    identity = verify_chain([*map(x509.load_der_x509_certificate, chain)], authority_pem)
    certificate_pem = ssl.DER_cert_to_PEM_cert(request.certificate)
    verify_signatures([request.signature], _RENEWAL_CONTEXT + request.public_key, certificate_pem)
    return identity


class Token(msgspec.Struct, frozen=True, array_like=True):
    """A one-time permission to enrol one home."""

    node_id: str
    metro: str
    secret: str
    authority: bytes
    """The DER certificate of the authority to whose routers the home reveals `secret`."""
    other_authorities: tuple[bytes, ...] = ()
    """The same for the other roots, while authorities overlap."""
    node_config: str = ""
    """The home's TOML file, for `hearthline home install`."""
    hardware: str = ""
    """The name of the home's hardware.

    It is not in `node_config`, which release 0.8.0 must be able to install.
    """

    @property
    def authority_pem(self) -> str:
        return "".join(map(ssl.DER_cert_to_PEM_cert, (self.authority, *self.other_authorities)))

    def encode_text(self) -> str:
        return _TOKEN_PREFIX + base64.urlsafe_b64encode(msgspec.msgpack.encode(self)).decode()

    @classmethod
    def decode_text(cls, text: str) -> Self:
        """Raise `ValueError` unless `text` is from `encode_text`."""
        payload = base64.urlsafe_b64decode(text.strip().removeprefix(_TOKEN_PREFIX))
        return msgspec.msgpack.decode(payload, type=cls)
