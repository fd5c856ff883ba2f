"""A tenant's admin key changes only that tenant's account, within bounds."""

import pytest

from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry import account_changes as changes
from hearthline.registry.changes import AddKey, CreateTenant, DeleteTenant, RevokeKey, UpdateTenant
from hearthline.registry.entries import derive_account_key, encode_entry
from hearthline.registry.key_proofs import derive_public_key
from hearthline.registry.segments import get_entry_path
from hearthline.registry.state import RegistryError, UnauthorizedChangeError
from hearthline.testbed.simulator.objects import MemoryObjectStore
from tests.support.registry import (
    append_changes,
    create_router_credentials,
    dump_tables,
    read_log,
    start_log,
)

ACME_KEY, OTHER_KEY = derive_account_key("acme admin"), derive_account_key("other admin")
NEW_ACCOUNT = changes.SetServiceAccount("", "account", "ci", is_new=True)


def add_key(tenant, secret, **fields):
    return AddKey(tenant, hash_secret(secret), public_key=derive_public_key(secret).hex(), **fields)


def create_key(secret, **fields):
    public_key = derive_public_key(secret)
    return changes.CreateKey("", "account", "ci", hash_secret(secret), public_key, "", **fields)


@pytest.fixture
def objects():
    return MemoryObjectStore()


@pytest.fixture
async def log(objects):
    log = await start_log(objects)
    for name in ("acme", "other"):
        keys = add_key(name, f"{name} admin", is_admin=True), add_key(name, name)
        await append_changes(log, CreateTenant(name, spend_limit_cents=100), *keys)
    await append_changes(log, NEW_ACCOUNT, key=ACME_KEY)
    return log


def forge_signer():
    """All that a router has of a key that it was never sent: the public key and the hash."""
    return OTHER_KEY._replace(signer=ACME_KEY.signer)


@pytest.mark.parametrize(
    "key",
    [
        create_router_credentials().key,
        forge_signer(),
        OTHER_KEY._replace(signer=OTHER_KEY.signer[:32] + ACME_KEY.signer[32:]),
        derive_account_key("acme"),
    ],
    ids=["router", "wrong signature", "wrong public key", "API key"],
)
async def test_entry_without_the_admin_key_has_no_effect(log, objects, key):
    expected = dump_tables(log.current)
    forged = [create_key("minted"), changes.SetSpendLimit("", 0, is_for_tenant=True)]
    entry = encode_entry(forged, log.position, key, b"command", 1.0)
    await objects.create_object(get_entry_path(log.position.number), entry)
    reader = await read_log(objects)
    assert reader.position.number == log.position.number + 1
    assert dump_tables(reader.current) == expected


async def test_admin_key_signs_no_change_of_the_operator_and_none_after_its_revocation(log):
    for change in (UpdateTenant("acme", spend_limit_cents=0), add_key("acme", "new")):
        with pytest.raises(UnauthorizedChangeError):
            await append_changes(log, change, key=ACME_KEY)
    await append_changes(log, changes.SetSpendLimit("", 999, is_for_tenant=True), key=ACME_KEY)
    assert log.current.get_spend_limit("acme", "") == 10**9
    await append_changes(log, RevokeKey(hash_secret("acme admin")))
    with pytest.raises(UnauthorizedChangeError):
        await append_changes(log, create_key("new"), key=ACME_KEY)


@pytest.mark.parametrize("secret", ["other", "acme admin"])
async def test_key_of_another_tenant_or_kind_is_neither_deleted_nor_taken_over(log, secret):
    with pytest.raises(changes.NotFoundError):
        await append_changes(log, changes.DeleteKey("", hash_secret(secret)[:12]), key=ACME_KEY)
    with pytest.raises(RegistryError, match="exists or was revoked"):
        await append_changes(log, create_key(secret), key=ACME_KEY)


async def test_budget_bounds_the_entries_of_a_tenant_but_not_its_revocations(log):
    await append_changes(log, create_key("leaked"), key=ACME_KEY)
    renames = (changes.RenameProject("", str(n)) for n in range(changes.MAX_CHANGE_BURST - 2))
    await append_changes(log, *renames, key=ACME_KEY)
    with pytest.raises(changes.ChangeBudgetError):
        await append_changes(log, create_key("new"), key=ACME_KEY)
    await append_changes(log, NEW_ACCOUNT, key=OTHER_KEY)
    await append_changes(log, changes.DeleteKey("", hash_secret("leaked")[:12]), key=ACME_KEY)
    assert hash_secret("leaked") in log.current.revoked_keys


async def test_rotation_revokes_only_keys_of_its_kind(log):
    await append_changes(log, create_key("own"), key=ACME_KEY)
    await append_changes(log, add_key("acme", "second admin", is_admin=True, revokes_others=True))
    assert list(log.current.revoked_keys) == [hash_secret("acme admin")]
    await append_changes(log, add_key("acme", "second", revokes_others=True))
    expected = set(map(hash_secret, ["second", "second admin"]))
    assert set(log.current.list_key_hashes("acme")) == expected


async def test_deleted_tenant_leaves_no_account_data(log):
    additions = changes.CreateProject("proj_1", "x"), create_key("own", spend_limit_cents=1)
    await append_changes(log, *additions, changes.SetSpendLimit("proj_1", 5), key=ACME_KEY)
    await append_changes(log, DeleteTenant("acme"))
    kinds = "projects", "service_accounts", "own_limits", "change_budgets"
    assert [len(log.current.tables[kind]) for kind in kinds] == [0] * 4
