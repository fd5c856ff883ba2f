"""What a home and a router's enrolment port exchange. A private key is never part of it."""

import base64
from typing import Self

import msgspec

ENROL_PATH = "/enrol"
RENEW_PATH = "/renew"
"""Authenticated by the home's current certificate instead of a token."""

_TOKEN_PREFIX = "hle-"


class CertificateRequest(msgspec.Struct, frozen=True):
    """The body of both calls. The answer is a PEM certificate, or an error in plain text."""

    public_key: bytes
    """A DER-encoded P-256 key."""
    token_secret: str = ""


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
