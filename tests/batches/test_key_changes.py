"""A batch outlasts the rotation and the expiry of its API key, but no revocation."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.protocol.errors import RequestError
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.changes import AddKey, ReplaceKey, RevokeKey
from hearthline.registry.key_proofs import derive_public_key
from hearthline.registry.state import KEY_ID_LENGTH
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.simulator.usage import list_written_usage
from tests.support.batches import encode_lines
from tests.support.simulation.restores import commit_change
from tests.support.simulator import METRO
from tests.support.sweep.batches import (
    ROUTER,
    build_creation,
    build_input,
    upload_file,
    wait_for_end,
)
from tests.support.sweep.fleet import ENTRY_ROUTER, Fleet
from tests.support.sweep.money import set_price

OLD_HASH = hash_secret("tenant")
OLD_ID = OLD_HASH[:KEY_ID_LENGTH]
LINE_COUNT = 120

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


def build_key(name, change_type=AddKey, **fields):
    return change_type(
        "tenant", hash_secret(name), public_key=derive_public_key(name).hex(), **fields
    )


def list_registries(fleet):
    return [each.router.registry.current for each in fleet.cluster.routers.values()]


def run_batch(changes, router_id=ENTRY_ROUTER, prepare=lambda fleet: None):
    """Return the batch of the key `tenant`, during which `changes` make `new` the valid key."""
    fleet = Fleet(set_price)

    async def run_steps():
        call = fleet.call_until_success
        content = build_input(LINE_COUNT, fake_output_tokens=4)
        file = await upload_file(call, content, router_id)
        batch = await call(router_id, "POST", "batches", build_creation(file["id"]))
        prepare(fleet)
        for change in changes:
            await commit_change(fleet.cluster, router_id, change)
        await asyncio.sleep(2)
        body = {"model": MODEL, "input": "a"}
        assert (await fleet.call(router_id, "POST", "responses", body)).status == 401
        return await wait_for_end(fleet, batch["id"], tenant="new")

    return fleet.run(run_steps)


@pytest.mark.parametrize("router_id", [ENTRY_ROUTER, ROUTER])
def test_batch_outlasts_two_rotations_of_its_key(router_id):
    """K1032."""
    batch = run_batch([build_key(e, revokes_others=True) for e in ("second", "new")], router_id)
    assert (batch["status"], batch["request_counts"]["completed"]) == ("completed", LINE_COUNT)


def test_batch_outlasts_the_expiry_of_its_key():
    def expire_key(fleet):
        for registry in list_registries(fleet):
            key = replace(
                registry.api_keys[OLD_HASH], expires_at=fleet.cluster.runtime.get_wall_time()
            )
            registry.api_keys.load_value(OLD_HASH, key)

    batch = run_batch([build_key("new")], prepare=expire_key)
    assert batch["request_counts"]["completed"] == LINE_COUNT


@pytest.mark.parametrize("is_revoked_first", [False, True])
def test_revocation_stops_the_batch_of_a_rotated_key(is_revoked_first):
    changes = [build_key("new", revokes_others=True), RevokeKey(OLD_ID)]
    assert run_batch(changes[::-1] if is_revoked_first else changes)["status"] == "failed"


@pytest.mark.parametrize("keeps_limit", [False, True])
def test_rotation_does_not_lift_the_spend_limit_of_a_batch(keeps_limit):
    def set_limit(fleet):
        for registry in list_registries(fleet):
            with registry.open_transaction():
                registry.set_spend_limit("tenant", OLD_ID, 2)

    fields = {"change_type": ReplaceKey, "replaced_id": OLD_ID} if keeps_limit else {}
    batch = run_batch([build_key("new", revokes_others=True, **fields)], prepare=set_limit)
    assert batch["status"] == ("completed" if keeps_limit else "failed")
    assert batch["request_counts"]["completed"] < LINE_COUNT / 2


def test_rotated_key_starts_no_line_after_a_completion_window(monkeypatch):
    fleet = Fleet()

    async def run_steps():
        await commit_change(fleet.cluster, ROUTER, build_key("new", revokes_others=True))
        await asyncio.sleep(2)
        tenants = fleet.cluster.routers[ROUTER].router.tenants
        assert tenants.authenticate_hash(OLD_HASH, is_batch_line=True) == "tenant"
        later = fleet.cluster.runtime.get_wall_time() + 86_400
        monkeypatch.setattr(tenants, "_get_wall_time", lambda: later)
        with pytest.raises(RequestError, match="API key"):
            tenants.authenticate_hash(OLD_HASH, is_batch_line=True)

    fleet.run(run_steps)


def test_lines_after_a_rotation_are_billed_to_the_new_key_and_read_other_metros():
    """K2362 and K2363."""
    fleet, body = Fleet(), {"model": MODEL, "input": "a", "max_output_tokens": 4}

    async def run_steps():
        call = fleet.call_until_success
        line = {"method": "POST", "url": "/v1/responses"}
        parent_id = (await call(ROUTER, "POST", "responses", body))["id"]
        line["body"] = body | {"previous_response_id": parent_id}
        content = encode_lines(line | {"custom_id": str(index)} for index in range(LINE_COUNT))
        file = await upload_file(call, content, ENTRY_ROUTER)
        creation = build_creation(file["id"]) | {"endpoint": line["url"]}
        batch = await call(ENTRY_ROUTER, "POST", "batches", creation)
        await commit_change(fleet.cluster, ENTRY_ROUTER, build_key("new", revokes_others=True))
        await asyncio.sleep(2)
        batch = await wait_for_end(fleet, batch["id"], tenant="new")
        assert batch["request_counts"]["completed"] == LINE_COUNT
        await asyncio.sleep(7)

    fleet.run(run_steps)
    key_ids = [each.key_id for each in list_written_usage(fleet.cluster, METRO)]
    assert key_ids.count(hash_secret("new")[:KEY_ID_LENGTH]) > LINE_COUNT / 2
