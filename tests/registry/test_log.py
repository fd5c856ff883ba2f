"""The registry log with several writers, lost replies, a stolen router and a damaged store."""

import asyncio
import contextlib
import random

import msgspec
import pytest

from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.protocol.pki.trust import TrustStore
from hearthline.registry import log as log_module
from hearthline.registry import segments
from hearthline.registry.changes import (
    AddKey,
    CreateTenant,
    RevokeHome,
    RevokeKey,
    SetModel,
    UpdateTenant,
)
from hearthline.registry.credentials import FileCredentials
from hearthline.registry.entries import Position, derive_signing_key, encode_entry
from hearthline.registry.imports import FinishImport, ImportEntries
from hearthline.registry.log import LogFailedError, RegistryLog
from hearthline.registry.models import Canary, Model
from hearthline.registry.publisher import import_entries, publish_lists
from hearthline.registry.segments import get_entry_path, get_segment_path, write_segment
from hearthline.registry.state import ApiKey, RegistryError, UnauthorizedChangeError
from hearthline.registry.trust_changes import PublishSignerList, StartLog
from hearthline.runtime import Runtime
from hearthline.testbed.simulator.objects import MemoryObjectStore
from tests.support.operator_commands import create_authority_with_backup
from tests.support.registry import (
    OPERATOR_KEY,
    append_changes,
    create_router_credentials,
    create_signer_list,
    dump_tables,
    read_log,
    start_log,
)

KEY_HASH = hash_secret("key")
ROUTER_KEY = create_router_credentials().key


class FaultyStore(MemoryObjectStore):
    """Reorders calls, and loses some calls and replies. A lost write can apply later."""

    def __init__(self, database, rng, late_calls):
        super().__init__(database)
        self._rng, self._late_calls = rng, late_calls

    async def _run_call(self, operation, path, apply):
        for _ in range(self._rng.randrange(4)):
            await asyncio.sleep(0)
        if self._late_calls and self._rng.random() < 0.2:
            self._late_calls.pop(0)()
        if self._rng.random() < (0.3 if operation == "write" else 0.02):
            self._rng.choice((apply, lambda: self._late_calls.append(apply), list))()
            raise ObjectStoreUnavailableError(path)
        return apply()


@pytest.fixture
def objects():
    return MemoryObjectStore()


@pytest.fixture
async def log(objects):
    log = await start_log(objects)
    await append_changes(log, CreateTenant("a"), AddKey("a", KEY_HASH))
    return log


def sign_entry(position, *changes, key=OPERATOR_KEY):
    return encode_entry(changes, position, key, random.randbytes(8), 1.0)


async def write_directly(objects, log, data):
    """Bypass every check of a writer, as the holder of a router's store credential can."""
    assert await objects.create_object(get_entry_path(log.position.number), data)
    await log.refresh()


@pytest.mark.parametrize("seed", range(5))
async def test_every_confirmed_change_is_in_every_copy(objects, log, seed, monkeypatch):
    monkeypatch.setattr(log_module, "_CONFLICT_BACKOFF_S", 0)
    rng, late_calls, confirmed_names = random.Random(seed), [], set()
    writers = [
        RegistryLog(FaultyStore(objects.database, rng, late_calls), Runtime()) for _ in "abc"
    ]

    async def create_tenants(writer, prefix):
        for name in (f"{prefix}-{index}" for index in range(25)):
            with contextlib.suppress(ObjectStoreUnavailableError):
                await append_changes(
                    writer, CreateTenant(name), UpdateTenant("a", rng.randint(1, 9))
                )
                confirmed_names.add(name)

    await asyncio.gather(*map(create_tenants, writers * 2, "uvwxyz"))
    for apply in late_calls:
        apply()
    await log.refresh()
    assert confirmed_names and confirmed_names <= log.current.tenants.keys()
    for writer in writers:
        while writer.position.number < log.position.number:
            with contextlib.suppress(ObjectStoreUnavailableError):
                await writer.refresh()
        assert (writer.position, dump_tables(writer.current)) == (
            log.position,
            dump_tables(log.current),
        )


async def test_repeat_of_a_signed_entry_has_its_first_result(objects, log):
    winner, loser = (sign_entry(log.position, UpdateTenant("a", weight)) for weight in (2, 3))
    assert await log.append_entry(winner)
    await append_changes(log, UpdateTenant("a", 4))
    other = await read_log(objects)
    assert [await other.append_entry(each) for each in (winner, loser)] == [True, False]
    assert other.current.tenants["a"].weight == 4


async def test_stolen_router_changes_nothing_and_cannot_stop_the_log(objects, log, tmp_path):
    await append_changes(log, FinishImport(), key=ROUTER_KEY)
    await append_changes(log, UpdateTenant("a", 2))
    replayed = objects.database.objects[get_entry_path(log.position.number - 1)].data
    await append_changes(log, UpdateTenant("a", 3))
    before, forged_hash = dump_tables(log.current), hash_secret("forged")
    forged_list = msgspec.structs.replace(create_signer_list(), version=9, signers=())
    impostor = OPERATOR_KEY._replace(sign_content=derive_signing_key("other").sign_content)
    attacks = [
        (ROUTER_KEY, AddKey("a", forged_hash)),
        (ROUTER_KEY, RevokeKey(KEY_HASH)),
        (ROUTER_KEY, SetModel("m", Model(allowed_fields=("*",)))),
        (ROUTER_KEY, ImportEntries(api_keys={forged_hash: ApiKey("a")})),
        (ROUTER_KEY, PublishSignerList(forged_list)),
        (ROUTER_KEY, StartLog(Authority.create(tmp_path).certificate_pem.decode())),
        (ROUTER_KEY, {"type": "OfALaterRelease"}),
        (impostor, AddKey("a", forged_hash)),
        (derive_signing_key("unlisted"), AddKey("a", forged_hash)),
        (derive_signing_key("homes"), AddKey("a", forged_hash)),
    ]
    for key, change in attacks:
        await write_directly(objects, log, sign_entry(log.position, change, key=key))
    for data in (replayed, b"", b"\x92\xc4\x01x\xc4\x00", bytes(2 << 20)):
        await write_directly(objects, log, data)
    assert (dump_tables(log.current), log.position.is_disputed) == (before, False)
    with pytest.raises(UnauthorizedChangeError, match="router router may not sign AddKey"):
        await append_changes(log, AddKey("a", forged_hash), key=ROUTER_KEY)
    await append_changes(log, RevokeKey(KEY_HASH))
    assert not (await read_log(objects)).current.api_keys


@pytest.mark.parametrize("seed", range(3))
async def test_damaged_entry_of_a_router_raises_nothing(objects, log, seed):
    rng, change = random.Random(seed), FinishImport()
    for _ in range(150):
        data = bytearray(sign_entry(log.position, change, key=ROUTER_KEY))
        data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
        await write_directly(objects, log, bytes(data))
    assert not log.current.imports


async def test_removed_token_signs_no_further_entry_and_its_earlier_ones_stay(objects, log):
    key = derive_signing_key("tenants")
    await append_changes(log, RevokeKey(KEY_HASH), key=key)
    await append_changes(log, PublishSignerList(create_signer_list(2, ["all"])), key=ROUTER_KEY)
    await write_directly(
        objects, log, sign_entry(log.position, PublishSignerList(create_signer_list()))
    )
    await write_directly(objects, log, sign_entry(log.position, CreateTenant("b"), key=key))
    registry = (await read_log(objects)).current
    assert ([*registry.revoked_keys], [*registry.tenants]) == ([KEY_HASH], ["a"])


async def test_metro_imports_once_for_each_permission(log):
    entries = [ImportEntries(api_keys={hash_secret(name): ApiKey(name)}) for name in "bc"]
    await import_entries(log, ROUTER_KEY, entries[0])
    await append_changes(log, FinishImport(), key=ROUTER_KEY)
    with pytest.raises(UnauthorizedChangeError, match="east has already imported"):
        await import_entries(log, ROUTER_KEY, entries[1])
    await append_changes(log, PublishSignerList(create_signer_list(2, import_version=2)))
    await import_entries(log, ROUTER_KEY, entries[1])
    assert [*log.current.tenants] == ["a", "b", "c"]


async def test_revocation_of_a_machine_outlasts_a_restore_of_the_authority(objects, tmp_path):
    directory, backup = create_authority_with_backup(tmp_path)
    log, credentials = RegistryLog(objects, Runtime()), {}
    for name, path in (("j1", directory), ("j2", backup)):
        (authority := Authority.load(path)).revoke_certificates(
            authority.list_issued("denver", name)
        )
        authority.write_trust_files(tmp_path / "r1")
        await publish_lists(log, FileCredentials(tmp_path / "r1", TrustStore(tmp_path / "r1")))
        credentials[name] = FileCredentials(tmp_path / name, TrustStore(tmp_path / name))
    for each in credentials.values():
        with pytest.raises(UnauthorizedChangeError, match="revoked"):
            await append_changes(log, RevokeHome("home"), key=each.key)
    trust = TrustStore(tmp_path / "j1")
    for content in log.current.trust_lists.values():
        trust.merge_list(content)
    assert len(trust.revoked_serial_numbers) == 2


async def test_log_of_another_authority_is_refused(log, tmp_path):
    Authority.create(tmp_path).issue_credentials(tmp_path / "r", Identity(Role.ROUTER, "r", "east"))
    with pytest.raises(RegistryError, match="no root of the registry log"):
        await publish_lists(log, FileCredentials(tmp_path / "r", TrustStore(tmp_path / "r")))


async def test_overwritten_entry_is_noticed_by_a_new_reader_and_by_a_running_one(
    objects, log, monkeypatch
):
    monkeypatch.setattr(log_module, "_LAST_ENTRY_CHECK_INTERVAL_S", -1)
    path = get_entry_path(log.position.number)
    await append_changes(log, RevokeKey(KEY_HASH))
    later = sign_entry(log.position, CreateTenant("b"))
    await objects.delete_object(path)
    with pytest.raises(LogFailedError, match="absent or has changed"):
        await append_changes(log, CreateTenant("c"))
    await objects.create_object(path, b"overwritten")
    await objects.create_object(get_entry_path(log.position.number), later)
    assert (await read_log(objects)).position.is_disputed


async def test_entry_for_a_false_position_disputes_the_log_only_until_the_next_command(
    objects, log
):
    false_position = Position(log.position.number, b"reported by a stolen router")
    await write_directly(objects, log, sign_entry(false_position, CreateTenant("b")))
    assert log.position.is_disputed
    await append_changes(log, CreateTenant("a"))
    assert not (await read_log(objects)).position.is_disputed


async def test_operators_change_of_a_later_release_stops_the_reader(objects, log):
    position = log.position
    with pytest.raises(LogFailedError, match="upgrade this router"):
        await write_directly(objects, log, sign_entry(position, {"type": "OfALaterRelease"}))
    assert log.position == position


@pytest.mark.parametrize("forgery", [None, "omission", "garbage"])
async def test_segments_save_calls_and_a_forged_one_changes_nothing(
    objects, log, monkeypatch, forgery
):
    monkeypatch.setattr(segments, "SEGMENT_LENGTH", 100)
    while log.position.number < 310:
        is_revocation = log.position.number == 150
        name = f"t{log.position.number}"
        await append_changes(log, RevokeKey(KEY_HASH) if is_revocation else CreateTenant(name))
    if forgery:
        entries = [objects.database.objects[get_entry_path(n)].data for n in range(100, 200)]
        entries[50] = b"omitted"
        data = msgspec.msgpack.encode(entries) if forgery == "omission" else b"garbage"
        await objects.create_object(get_segment_path(1), data)
    for index in range(3):
        await write_segment(objects, index)
    paths, get_object = [], objects.get_object
    objects.get_object = lambda path: paths.append(path) or get_object(path)
    reader = await read_log(objects)
    assert (reader.position, len(reader.current.api_keys)) == (log.position, 0)
    assert forgery or len(paths) < 70


@pytest.mark.parametrize("entry_count", range(7))
async def test_reader_that_is_nearly_current_makes_few_calls(objects, log, entry_count):
    reader = await read_log(objects)
    for index in range(entry_count):
        await append_changes(log, CreateTenant(f"t{index}"))
    paths, get_object = [], objects.get_object
    objects.get_object = lambda path: paths.append(path) or get_object(path)
    await reader.refresh()
    assert reader.position == log.position
    assert len(paths) <= 2 * entry_count + 1


async def test_full_registry_accepts_a_revocation_and_then_has_room(log, monkeypatch):
    monkeypatch.setitem(log_module.MAX_ENTRY_COUNTS, "api_keys", 1)
    with pytest.raises(RegistryError, match="would exceed 1 entries"):
        await append_changes(log, addition := AddKey("a", hash_secret("second")))
    for change in (RevokeKey(KEY_HASH), addition):
        await append_changes(log, change)
    assert [*log.current.api_keys] == [addition.key_hash]


async def test_oversized_entry_is_refused(log):
    model = Model(canaries=(Canary("a" * 20_000, ("a",)),) * 200)
    with pytest.raises(RegistryError, match=r"has \d+ bytes, limit"):
        await append_changes(log, SetModel("large", model))
