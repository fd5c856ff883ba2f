"""Signs and verifies a plan as TUF `targets` metadata.

The keys of that role are the fleet's roots, which homes already trust and the trust list rotates.
So there is no `root.json`. One document has no versions to mix, so there is no snapshot either.
"""

import datetime
from collections.abc import Iterable

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from securesystemslib.signer import CryptoSigner, SSlibKey
from tuf.api.exceptions import RepositoryError
from tuf.api.metadata import Metadata, Root, TargetFile, Targets

from hearthline.release.plan import Plan, SignedPlan

_TARGET_PATH = "plan.json"


def sign_plan(plan: Plan, keys: Iterable[ec.EllipticCurvePrivateKey]) -> SignedPlan:
    content = msgspec.json.encode(plan)
    expires = datetime.datetime.fromtimestamp(plan.expires_at, datetime.UTC)
    target = TargetFile.from_data(_TARGET_PATH, content)
    metadata = Metadata(Targets(plan.version, expires=expires, targets={_TARGET_PATH: target}))
    for key in keys:
        metadata.sign(CryptoSigner(key), append=True)
    return SignedPlan(metadata.to_bytes(), content)


def verify_plan(signed: SignedPlan, authority_pem: str) -> Plan:
    """Raise `ValueError` unless a root has signed it. The caller checks its version and expiry."""
    root = Root()
    for certificate in x509.load_pem_x509_certificates(authority_pem.encode()):
        root.add_key(SSlibKey.from_crypto(certificate.public_key()), Targets.type)
    try:
        metadata = Metadata[Targets].from_bytes(signed.metadata)
        root.verify_delegate(Targets.type, metadata.signed_bytes, metadata.signatures)
        metadata.signed.targets[_TARGET_PATH].verify_length_and_hashes(signed.content)
    except (RepositoryError, RecursionError) as error:
        raise ValueError(f"no root of this fleet has signed the plan: {error}") from error
    return signed.decode_plan()
