"""The repeat of a rotation revokes only the keys that precede it."""

import pytest

from hearthline.registry.changes import AddKey, CreateTenant, Registry
from tests.support.registry_merges import LATER_HASH, OLD_HASH, ROTATED_HASH


@pytest.mark.parametrize("has_rotation", [False, True])
@pytest.mark.parametrize("is_repeat", [False, True])
def test_only_a_new_rotation_revokes_a_later_key(has_rotation, is_repeat):
    registry = Registry()
    CreateTenant("acme").apply(registry, 1000.0)
    AddKey("acme", OLD_HASH).apply(registry, 1000.0)
    if has_rotation:
        AddKey("acme", ROTATED_HASH, True, 2000.0).apply(registry, 2000.0)
    AddKey("acme", LATER_HASH).apply(registry, 2001.0 if has_rotation else 3000.0)
    AddKey("acme", ROTATED_HASH, True, 2000.0 if is_repeat else 4000.0).apply(registry, 4000.0)
    valid_hashes = {key_hash for key_hash, key in registry.api_keys.items() if not key.is_revoked}
    assert valid_hashes == ({ROTATED_HASH, LATER_HASH} if is_repeat else {ROTATED_HASH})


def test_rotation_revokes_a_key_that_a_fast_clock_has_dated():
    registry = Registry()
    CreateTenant("acme").apply(registry, 1000.0)
    AddKey("acme", OLD_HASH).apply(registry, 5000.0)
    AddKey("acme", ROTATED_HASH, True, 2000.0).apply(registry, 2000.0)
    assert registry.api_keys[OLD_HASH].is_revoked
