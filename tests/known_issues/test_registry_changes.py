"""An earlier change of the registry undoes a later one."""

from hearthline.registry.changes import AddKey, CreateTenant, Registry
from tests.support.registry_merges import LATER_HASH, ROTATED_HASH
from tests.support.simulation.requests import expect_failure


@expect_failure("K402: a skewed clock could have dated the later key")
def test_repeated_rotation_spares_a_key_of_the_next_minute():
    registry = Registry()
    CreateTenant("acme").apply(registry, 1000.0)
    AddKey("acme", LATER_HASH).apply(registry, 2060.0)
    AddKey("acme", ROTATED_HASH, True, 2000.0).apply(registry, 4000.0)
    assert not registry.api_keys[LATER_HASH].is_revoked
