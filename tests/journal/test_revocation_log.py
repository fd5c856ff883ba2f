"""The file in which a router keeps the registry's revocations."""

import pytest

from hearthline.journal.state import JournalState
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.changes import AddKey, CreateTenant, RevokeKey
from hearthline.registry.client import RegistryClient
from hearthline.registry.revocation_file import FileRevocationLog
from hearthline.router.registry.revocation_writer import RevocationWriter
from hearthline.runtime import Runtime
from hearthline.testbed.simulator.database import MemoryDatabase
from tests.support.simulator import MemoryStore

KEY_HASHES = [hash_secret("first"), hash_secret("second")]


def create_client(store, path):
    client = RegistryClient(store, JournalState(), Runtime())
    return client, RevocationWriter(client, FileRevocationLog(path))


async def commit_changes(client, *changes):
    for change in changes:
        await client.update(lambda registry, change=change: change.apply(registry, 1.0))


async def create_store():
    store = MemoryStore(MemoryDatabase(1 << 30))
    client = RegistryClient(store, JournalState(), Runtime())
    await commit_changes(client, CreateTenant("a"), *(AddKey("a", each) for each in KEY_HASHES))
    return store


@pytest.mark.parametrize("is_damaged", [False, True])
async def test_new_process_writes_back_revocations(tmp_path, is_damaged):
    path = tmp_path / "revocations.db"
    client, writer = create_client(await create_store(), path)
    await commit_changes(client, RevokeKey(KEY_HASHES[0]))
    assert await writer.write_revocations()
    await commit_changes(client, RevokeKey(KEY_HASHES[1]))
    if is_damaged:
        path.write_bytes(b"damaged" * 1000)
        assert not await writer.write_revocations()
    assert await writer.write_revocations()

    restored_store = await create_store()
    client, _ = create_client(restored_store, path)
    await client.write_missing_entries()
    await (reader := RegistryClient(restored_store, JournalState(), Runtime())).refresh()
    assert [key.is_revoked for key in reader.current.api_keys.values()] == [True, True]


async def test_unwritable_log_does_not_block_a_revocation(tmp_path):
    (tmp_path / "file").touch()
    client, writer = create_client(await create_store(), tmp_path / "file" / "revocations.db")
    await commit_changes(client, RevokeKey(KEY_HASHES[0]))
    assert not await writer.write_revocations()
    assert client.current.api_keys[KEY_HASHES[0]].is_revoked
