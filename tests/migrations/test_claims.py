"""The forwarding tables of release 0.8.0 become the fleet's first key homes."""

import zlib
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from hearthline.claims.homes import read_homes
from hearthline.migrations.claims import migrate_claims
from hearthline.migrations.migration import Migration
from hearthline.registry.routing import Route, Routing
from hearthline.runtime import Runtime
from hearthline.store.interface import Transaction
from hearthline.store.values import encode_value
from hearthline.testbed.simulator.database import MemoryDatabase
from hearthline.testbed.simulator.objects import MemoryObjectStore

ROUTINGS = {
    "000000001-a": Routing(1, {"east": 1.0, "west": 0.0, "entry": 0.0}),
    "000000002-b": Routing(2, {"east": 0.0, "west": 1.0, "entry": 0.0}),
}
FIRST_ID, SECOND_ID = ROUTINGS


def encode_entry(kind, name, value):
    key = f"registry/{zlib.crc32(name.encode()) % 256:03d}/{kind}/{name}".encode()
    return key, b"\0" + encode_value([kind, name, 1, msgspec.msgpack.encode(value), False])


async def migrate_metro(objects, routings, settled_ids):
    """Return the fleet's key homes afterwards."""
    database = MemoryDatabase(1 << 20)
    puts = [encode_entry("settled_metros", *each) for each in settled_ids.items()]
    puts.append(encode_entry("forwarding", "table", {"routings": routings}))
    database.apply_transaction(Transaction(puts=puts))

    async def transact(transaction):
        return database.apply_transaction(transaction)

    migration = Migration(
        SimpleNamespace(transact=transact),
        objects,
        Runtime(),
        "east",
        retention_s=3600.0,
        router_id="router",
        state_directory=Path(),
        credentials=None,
        cluster_id=database.cluster_id,
    )
    await migrate_claims(migration)
    return (await read_homes(objects, Runtime()))[0]


@pytest.mark.parametrize(
    ("settled_ids", "expected_metros"),
    [
        (dict.fromkeys(("east", "west", "entry"), SECOND_ID), ["west"]),
        ({"east": FIRST_ID, "west": SECOND_ID, "entry": SECOND_ID}, ["east", "west"]),
        ({"east": SECOND_ID, "west": SECOND_ID}, ["east", "entry", "west"]),
    ],
)
async def test_key_needs_each_metro_that_may_have_it(settled_ids, expected_metros):
    homes = await migrate_metro(MemoryObjectStore(), ROUTINGS, settled_ids)
    election = homes.plan_election("east", b"key", "acme", Route())
    assert sorted(election.first_metros) == expected_metros
    assert not any(election.can_decide({*homes.metros} - {each}) for each in expected_metros)


async def test_later_migration_keeps_the_fleets_homes():
    objects = MemoryObjectStore()
    homes = await migrate_metro(objects, ROUTINGS, {})
    assert await migrate_metro(objects, {FIRST_ID: ROUTINGS[FIRST_ID]}, {}) == homes


async def test_table_that_changed_during_the_upgrade_adds_its_voters():
    """K1376."""
    objects, names = MemoryObjectStore(), ("east", "west", "entry")
    settled_ids = dict.fromkeys(names, FIRST_ID)
    first = await migrate_metro(objects, {FIRST_ID: ROUTINGS[FIRST_ID]}, settled_ids)
    homes = await migrate_metro(objects, ROUTINGS, dict.fromkeys(names, SECOND_ID))
    assert homes.plan_election("east", b"key", "acme", Route()).first_metros == ["east", "west"]
    assert homes.oldest_version > first.version
    assert await migrate_metro(objects, ROUTINGS, settled_ids) == homes
