"""Signers and readers of a registry log on an object store in memory."""

import msgspec
from cryptography import x509
from msgspec.structs import replace

from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.certificates import SIGNATURE_ALGORITHM
from hearthline.protocol.pki.trust import TrustList
from hearthline.registry.changes import Author
from hearthline.registry.credentials import build_signer
from hearthline.registry.entries import OPERATOR_SCOPES, apply_changes, derive_signing_key
from hearthline.registry.log import RegistryLog
from hearthline.registry.publisher import publish_lists
from hearthline.registry.state import SignerList
from hearthline.registry.trust_changes import encode_signed_fields
from hearthline.runtime import Runtime
from hearthline.testbed.simulator.credentials import AUTHORITY_PEM, ROOT_KEY, create_credentials
from hearthline.testbed.simulator.objects import MemoryObjectStore

OPERATOR_KEY = derive_signing_key("all")


def create_router_credentials(metro="east", name="router"):
    return create_credentials(Identity(Role.ROUTER, name, metro))


def create_signer_list(version=1, scopes=OPERATOR_SCOPES, import_version=1):
    """Each scope has one token, which is the scope's name."""
    signers = tuple(build_signer(scope, scope, scope) for scope in scopes)
    unsigned = SignerList(version, import_version, signers)
    signature = ROOT_KEY.sign(encode_signed_fields(unsigned), SIGNATURE_ALGORITHM)
    return replace(unsigned, signatures=(signature,))


def create_trust_list(revoked_credentials):
    serial_number = x509.load_der_x509_certificate(revoked_credentials.key.signer).serial_number
    unsigned = TrustList(1, AUTHORITY_PEM, (f"{serial_number:x}",))
    signature = ROOT_KEY.sign(unsigned.encode_signed_fields(), SIGNATURE_ALGORITHM)
    return msgspec.json.encode(replace(unsigned, signatures=(signature,)))


async def start_log(objects=None):
    log, credentials = (
        RegistryLog(objects or MemoryObjectStore(), Runtime()),
        create_router_credentials(),
    )
    credentials.signer_list = create_signer_list()
    await publish_lists(log, credentials)
    return log


async def read_log(objects):
    await (log := RegistryLog(objects, Runtime())).refresh()
    return log


async def append_changes(log, *changes, key=OPERATOR_KEY):
    await log.append_changes(key, lambda _: changes)


def apply_directly(registry, *changes, metro="east", wall_time=1.0):
    with registry.open_transaction():
        apply_changes(
            changes, registry, Author("test", (*OPERATOR_SCOPES, "router"), metro, wall_time)
        )


def dump_tables(registry):
    return {kind: dict(table) for kind, table in registry.tables.items()}
