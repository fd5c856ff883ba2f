"""The certificates with which simulated routers sign entries of the registry log.

They are created once in each process. No decision or delay depends on their random bytes.
"""

import functools

from cryptography import x509
from cryptography.hazmat.primitives import hashes

from hearthline.protocol.link import Identity
from hearthline.protocol.pki import certificates
from hearthline.protocol.pki.authority import CREDENTIAL_LIFETIME, generate_key
from hearthline.registry.entries import create_certified_key
from hearthline.registry.publisher import RouterCredentials

ROOT_KEY = generate_key()

_ROOT_NAME = x509.Name.from_rfc4514_string("CN=Simulated authority")
_ROOT = certificates.start_root(_ROOT_NAME, ROOT_KEY.public_key()).sign(ROOT_KEY, hashes.SHA256())
_ROUTER_KEY = generate_key()
AUTHORITY_PEM = certificates.encode_certificates([_ROOT]).decode()
ROOT_SIGNING_KEY = create_certified_key(ROOT_KEY, _ROOT)
"""Signs the changes of the simulated operator."""


def create_credentials(identity: Identity) -> RouterCredentials:
    key = create_certified_key(_ROUTER_KEY, issue_certificate(identity))
    return RouterCredentials(key, AUTHORITY_PEM, None, None)


@functools.cache
def issue_certificate(identity: Identity) -> x509.Certificate:
    key = _ROUTER_KEY.public_key()
    builder = certificates.start_credential(identity, key, (), CREDENTIAL_LIFETIME)
    builder = builder.serial_number(x509.random_serial_number()).issuer_name(_ROOT_NAME)
    return builder.sign(ROOT_KEY, hashes.SHA256())
