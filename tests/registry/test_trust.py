"""The log follows the root's revocations of tokens, and its rotations."""

import pytest

from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.protocol.pki.trust import TrustStore, derive_token_serial_number
from hearthline.registry.changes import CreateTenant
from hearthline.registry.credentials import FileCredentials, sign_tokens, write_signer_list
from hearthline.registry.publisher import publish_lists
from hearthline.registry.state import UnauthorizedChangeError
from hearthline.testbed.simulator.objects import MemoryObjectStore
from tests.support.registry import append_changes, read_log


async def start_router(authority, objects, signer_list=None):
    """Return the log of a router with new credentials. The token is `all`."""
    directory = authority.directory / "router"
    authority.issue_credentials(directory, Identity(Role.ROUTER, "r1", "east"))
    write_signer_list(directory, signer_list or sign_tokens(authority, {"all": ("all", "all")}, 1))
    log = await read_log(objects)
    await publish_lists(log, credentials := FileCredentials(directory, TrustStore(directory)))
    return log, credentials


async def test_revoked_token_signs_nothing_although_a_signer_list_has_it(tmp_path):
    """K1375."""
    authority, objects = Authority.create(tmp_path), MemoryObjectStore()
    _, credentials = await start_router(authority, objects)
    authority.revoke_numbers([derive_token_serial_number(hash_secret("all"))])
    log, _ = await start_router(authority, objects, credentials.signer_list)
    with pytest.raises(UnauthorizedChangeError, match="revoked admin token"):
        await append_changes(log, CreateTenant("acme"))


async def test_log_from_before_two_rotations_follows_them(tmp_path):
    """K1393."""
    await start_router(authority := Authority.create(tmp_path), objects := MemoryObjectStore())
    for step in ("add", "switch", "retire") * 2:
        authority.rotate_root(step)
    log, _ = await start_router(authority, objects)
    await append_changes(log, CreateTenant("acme"))
    assert log.current.trust["current"].authority_pem == authority.certificate_pem.decode()
