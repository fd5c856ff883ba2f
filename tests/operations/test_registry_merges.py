"""Changes that metros apply in different orders, and a restore of format 1."""

import contextlib
import itertools
import math
import random

import msgspec
import pytest
from msgspec.structs import replace

from hearthline.config import ConfigError, load_config
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry import changes
from hearthline.registry.changes import Registry, RegistryError, Tenant
from hearthline.registry.entries import RegistryCache, RegistryEntry
from hearthline.registry.models import Canary, Model
from tests.support.registry_merges import (
    FIRST_HASH,
    OLD_HASH,
    SECOND_HASH,
    apply_change,
    copy_entries,
    create_caches,
    list_valid_keys,
    modify_cache,
    replicate_caches,
)


def test_rotation_revokes_an_earlier_key_that_its_metro_missed_and_keeps_a_later_one():
    austin, boston = caches = create_caches()
    apply_change(austin, changes.AddKey("a", OLD_HASH), 10.0)
    apply_change(boston, changes.AddKey("a", FIRST_HASH, revokes_others=True), 20.0)
    apply_change(austin, changes.AddKey("a", SECOND_HASH), 30.0)
    replicate_caches(caches)
    assert list_valid_keys(austin) == list_valid_keys(boston) == {FIRST_HASH, SECOND_HASH}


def test_key_from_a_slow_clock_is_later_than_the_rotation_that_its_metro_knows():
    austin, boston = caches = create_caches()
    apply_change(austin, changes.AddKey("a", FIRST_HASH, revokes_others=True), 1000.0)
    apply_change(austin, changes.AddKey("a", SECOND_HASH), 10.0)
    replicate_caches(caches)
    assert list_valid_keys(boston) == {FIRST_HASH, SECOND_HASH}


def test_concurrent_rotations_leave_the_later_key():
    austin, boston = caches = create_caches()
    first = changes.AddKey("a", FIRST_HASH, revokes_others=True, issued_at=10.0)
    second = changes.AddKey("a", SECOND_HASH, revokes_others=True, issued_at=10.01)
    apply_change(austin, first, 10.02)
    apply_change(boston, second, 10.02)
    apply_change(austin, second, 10.07)
    with pytest.raises(RegistryError, match="only its key is valid"):
        apply_change(boston, first, 10.08)
    replicate_caches(caches)
    assert list_valid_keys(austin) == list_valid_keys(boston) == {SECOND_HASH}


@pytest.mark.parametrize("seed", range(20))
def test_each_field_has_the_value_of_its_latest_change(seed):
    rng, caches, expected = random.Random(seed), create_caches(3), Tenant()
    for now in range(2, 30):
        field = {rng.choice(["weight", "requests_per_s"]): float(rng.randint(1, 3))}
        expected = replace(expected, **field)
        for cache in rng.sample(caches, rng.randint(1, 3)):
            apply_change(cache, changes.UpdateTenant("a", **field), now)
        if rng.random() < 0.3:
            copy_entries(*rng.sample(caches, 2))
    replicate_caches(caches)
    assert [cache.registry.tenants["a"] for cache in caches] == [expected] * 3


def test_repeated_creation_undoes_no_update():
    austin, boston = create_caches(1)[0], RegistryCache()
    apply_change(austin, changes.UpdateTenant("a", requests_per_s=5.0), 2.0)
    apply_change(boston, changes.CreateTenant("a"), 3.0)
    replicate_caches([austin, boston])
    assert boston.registry.tenants["a"] == Tenant(1.0, 5.0)


def test_later_entry_without_field_versions_applies_whole():
    (cache,) = create_caches(1)
    apply_change(cache, changes.UpdateTenant("a", 2.0), 2.0)
    cache.merge_remote(RegistryEntry.create("tenants", "a", 3000, Tenant(3.0, 5.0)))
    assert cache.registry.tenants["a"] == Tenant(3.0, 5.0)


def test_change_of_a_model_keeps_the_fields_that_its_command_had_not_seen():
    austin, boston = caches = create_caches()
    for now, (cache, field) in enumerate(
        [(austin, "context_tokens"), (boston, "max_tokens_per_s")]
    ):
        change = changes.SetModel("m", Model(**{field: 50}), changed_fields=(field, "is_removed"))
        body, query = changes.split_change(change)
        assert "changed_fields" not in body
        apply_change(cache, changes.decode_change(msgspec.json.encode(body), query), 2 + now)
    replicate_caches(caches)
    assert austin.registry.models["m"] == Model(context_tokens=50, max_tokens_per_s=50)


def issue_certificate(registry, rng, previous=None):
    home = previous or Identity(Role.NODE, "garage", "austin")
    number = registry.allocate_serial_number(home, rng.getrandbits(64), is_renewal=bool(previous))
    return Identity(Role.NODE, "garage", "austin", number)


@pytest.mark.parametrize("is_renewal", [False, True])
def test_unused_certificates_are_ordered_by_their_issue(is_renewal):
    rng, registry = random.Random(0), Registry()
    previous = issue_certificate(registry, rng) if is_renewal else None
    issued = [issue_certificate(registry, rng, previous) for _ in range(10)]
    for earlier, later in itertools.pairwise(issued):
        registry.check_certificate(later)
        registry.record_certificate(later)
        with pytest.raises(RegistryError, match="later certificate"):
            registry.check_certificate(earlier)
        assert registry.is_replaced(earlier) is not is_renewal


def test_latest_used_certificate_applies_in_every_metro_whatever_their_clocks_say():
    rng, issuer, (austin, boston) = random.Random(0), Registry(), create_caches()
    earlier, later = issue_certificate(issuer, rng), issue_certificate(issuer, rng)
    modify_cache(austin, lambda registry: registry.record_certificate(later), 10.0)
    modify_cache(boston, lambda registry: registry.record_use(earlier), 20.0)
    replicate_caches([austin, boston])
    boston.registry.check_certificate(later)
    with pytest.raises(RegistryError, match="later certificate"):
        boston.registry.check_certificate(earlier)


def test_hash_of_the_empty_secret_is_refused():
    with pytest.raises(ConfigError, match="empty secret"):
        load_config(None, changes.AddKey, {"tenant": "a", "key_hash": hash_secret("")})


def test_log_of_a_change_holds_no_canary():
    change = changes.SetModel("m", Model(canaries=(Canary("Greet me.", ("Hello",)),)))
    assert changes.describe_change(change)["model"] == {"canaries": 1}


def test_stored_infinite_limits_are_read_as_finite_ones():
    value = msgspec.msgpack.encode({"weight": math.inf, "requests_per_s": math.inf})
    tenant = RegistryEntry("tenants", "a", 0, value).decode_value()
    assert (tenant.weight, tenant.requests_per_s) == (1e6, 0.0)


def test_concurrent_rotations_from_a_slow_clock_leave_one_key():
    austin, boston = caches = create_caches()
    first = changes.AddKey("a", FIRST_HASH, revokes_others=True, issued_at=10.0)
    second = changes.AddKey("a", SECOND_HASH, revokes_others=True, issued_at=10.01)
    orders = [(austin, first), (boston, second), (austin, second), (boston, first)]
    for index, (cache, change) in enumerate(orders):
        with contextlib.suppress(RegistryError):
            apply_change(cache, change, 100 + 0.02 * index)
    replicate_caches(caches)
    assert len(list_valid_keys(austin)) == 1
