"""Registry caches of several metros."""

import itertools

from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry import changes
from hearthline.registry.entries import RegistryCache

OLD_HASH, FIRST_HASH, SECOND_HASH = map(hash_secret, ("old", "first", "second"))
ROTATED_HASH, LATER_HASH = "b" * 64, "c" * 64


def modify_cache(cache, modify, now):
    for entry in cache.plan_changes(modify, now, is_repeat=False):
        cache.set_entry(entry)


def apply_change(cache, change, now):
    modify_cache(cache, lambda registry: change.apply(registry, now), now)


def copy_entries(source, target):
    for shard in source.shards:
        for entry in shard.values():
            target.merge_remote(entry)


def replicate_caches(caches):
    for source, target in [*itertools.permutations(caches, 2)] * 2:
        copy_entries(source, target)
    assert all(cache.digests == caches[0].digests for cache in caches)


def create_caches(count=2):
    caches = [RegistryCache() for _ in range(count)]
    for cache in caches:
        apply_change(cache, changes.CreateTenant("a"), 1.0)
    return caches


def list_valid_keys(cache):
    return {key_hash for key_hash, key in cache.registry.api_keys.items() if not key.is_revoked}
