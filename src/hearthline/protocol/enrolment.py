"""What a home and a router's enrolment port exchange. A private key is never part of it."""

import base64
from typing import Self, cast

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding

from hearthline.protocol.authority import verify_certificate
from hearthline.protocol.link import Identity

ENROL_PATH = "/enrol"
RENEW_PATH = "/renew"
"""Authenticated by the home's current certificate instead of a token."""

_TOKEN_PREFIX = "hle-"
_RENEWAL_CONTEXT = b"hearthline renewal\0"
_SIGNATURE_ALGORITHM = ec.ECDSA(hashes.SHA256())


class CertificateRequest(msgspec.Struct, frozen=True):
    """The body of both calls. The answer is a PEM certificate, or an error in plain text."""

    public_key: bytes
    """A DER-encoded P-256 key."""
    token_secret: str = ""
    certificate: bytes = b""
    """For a renewal, in DER. It is in the body because TLS rejects an expired certificate."""
    signature: bytes = b""
    """Of `public_key`, by the key of `certificate`. A replay certifies the same key again."""


def sign_renewal(
    public_key: bytes, certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey
) -> CertificateRequest:
    signature = key.sign(_RENEWAL_CONTEXT + public_key, _SIGNATURE_ALGORITHM)
    return CertificateRequest(public_key, "", certificate.public_bytes(Encoding.DER), signature)


def verify_renewal(request: CertificateRequest, authority_pem: bytes) -> Identity:
    """Return who signed `request`, even with an expired certificate, or raise `ValueError`."""
    certificate = x509.load_der_x509_certificate(request.certificate)
    identity = verify_certificate(certificate, authority_pem)
    key = cast(ec.EllipticCurvePublicKey, certificate.public_key())
    try:
        key.verify(request.signature, _RENEWAL_CONTEXT + request.public_key, _SIGNATURE_ALGORITHM)
    except InvalidSignature as error:
        raise ValueError("the signature is not by the certificate's key") from error
    return identity


class Token(msgspec.Struct, frozen=True, array_like=True):
    """A one-time permission to enrol one home."""

    node_id: str
    metro: str
    secret: str
    authority: bytes
    """The DER certificate of the only authority to whose routers the home reveals `secret`."""

    def encode_text(self) -> str:
        return _TOKEN_PREFIX + base64.urlsafe_b64encode(msgspec.msgpack.encode(self)).decode()

    @classmethod
    def decode_text(cls, text: str) -> Self:
        """Raise `ValueError` unless `text` is from `encode_text`."""
        payload = base64.urlsafe_b64decode(text.strip().removeprefix(_TOKEN_PREFIX))
        return msgspec.msgpack.decode(payload, type=cls)
