"""The effect of each change on the registry, apart from the log."""

import itertools
import random

import pytest

from hearthline.config import ConfigError, load_config
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry import changes, home_changes
from hearthline.registry.home_changes import Certificate, RecordIssue, RecordUses, RedeemToken
from hearthline.registry.imports import ImportEntries
from hearthline.registry.models import Canary, Model
from hearthline.registry.routing import Routing
from hearthline.registry.state import ApiKey, KeyRotation, Registry, RegistryError, Tenant
from hearthline.router.admin.registry_routes import build_tenant_page
from tests.support.registry import apply_directly, dump_tables

FIRST_HASH, SECOND_HASH, THIRD_HASH = map(hash_secret, "123")
CANARIES = (Canary("Greet me.", ("Hello",)),)


def draw_change(rng):
    name, key_hash = rng.choice("abcde"), hash_secret(str(rng.randrange(40)))
    return rng.choice(
        [
            *[changes.CreateTenant(name)] * 3,
            changes.UpdateTenant(name, rng.choice([None, 2.0]), rng.choice([None, 0.0, 5.0])),
            *[changes.DeleteTenant(name)] * (rng.random() < 0.2),
            *[changes.AddKey(name, key_hash, rng.random() < 0.2, 1 + rng.random())] * 3,
            changes.RevokeKey(key_hash[:12]),
            ImportEntries(tenants={name: Tenant(3.0)}, api_keys={key_hash: ApiKey(name)}),
            changes.AddToken(name, key_hash, 1000.0, "east"),
            changes.RevokeHome(name),
            changes.DrainHome(name, rng.random() < 0.5),
        ]
    )


@pytest.mark.parametrize("seed", range(10))
def test_changes_are_atomic_and_idempotent_and_never_undo_a_revocation(seed):
    rng, registry = random.Random(seed), Registry()
    for now in range(200):
        batch, before = [draw_change(rng) for _ in range(rng.randint(1, 2))], dump_tables(registry)
        try:
            apply_directly(registry, *batch, wall_time=now)
        except RegistryError:
            assert dump_tables(registry) == before
            continue
        after = dump_tables(registry)
        apply_directly(registry, batch[-1], wall_time=now + 0.5)
        assert dump_tables(registry) == after
        for kind in ("revoked_homes", "revoked_keys", "deleted_tenants"):
            assert after[kind].keys() >= before[kind].keys()
        assert after["api_keys"].keys().isdisjoint(after["revoked_keys"])
        assert after["tenants"].keys().isdisjoint(after["deleted_tenants"])
        indexed = {each for name in registry.tenants for each in registry.list_key_hashes(name)}
        assert (indexed, len(registry.tenant_keys)) == (after["api_keys"].keys(), len(indexed))


@pytest.mark.parametrize("limit", [1, 2, 3, 7, 100])
def test_pages_list_each_tenant_and_key_once(limit):
    rng, registry = random.Random(limit), Registry()
    for name in ("a", "a-b", "a.b", "a0", "b", "c", "d"):
        keys = [hash_secret(f"{name} {index}") for index in range(rng.choice((0, 1, 3, 9)))]
        apply_directly(
            registry, changes.CreateTenant(name), *(changes.AddKey(name, k) for k in keys)
        )
    pages = [build_tenant_page(registry, "", limit)]
    while pages[-1].next is not None:
        pages.append(build_tenant_page(registry, pages[-1].next, limit))
    assert max(max(len(page.tenants), len(page.api_keys)) for page in pages) <= limit
    assert [*dict.fromkeys(name for page in pages for name in page.tenants)] == [*registry.tenants]
    assert sorted(key for page in pages for key in page.api_keys) == [*registry.api_keys]


def test_keys_with_one_id_are_revoked_only_by_a_longer_prefix():
    registry, hashes = Registry(), ["a" * 12 + digit * 52 for digit in "01"]
    apply_directly(registry, changes.CreateTenant("a"), *(changes.AddKey("a", h) for h in hashes))
    apply_directly(registry, changes.RevokeKey(hashes[0][:13]))
    with pytest.raises(RegistryError, match="2 keys have the ID"):
        apply_directly(registry, changes.RevokeKey("a" * 12))
    assert registry.list_key_hashes("a") == hashes[1:]


@pytest.mark.parametrize("issued_at", [2000.0, 2001.0, None])
def test_only_a_new_rotation_revokes_a_later_key(issued_at):
    registry = Registry()
    apply_directly(
        registry, changes.CreateTenant("a"), changes.AddKey("a", FIRST_HASH, True, 2000.0)
    )
    apply_directly(registry, changes.AddKey("a", SECOND_HASH), wall_time=2060)
    apply_directly(registry, changes.AddKey("a", FIRST_HASH, True, issued_at), wall_time=4000)
    assert (SECOND_HASH in registry.api_keys) == (issued_at == 2000)


def test_rotation_revokes_a_key_that_another_metro_imports_later():
    registry = Registry()
    apply_directly(registry, changes.CreateTenant("a"), changes.AddKey("a", FIRST_HASH, True))
    apply_directly(registry, ImportEntries(api_keys={SECOND_HASH: ApiKey("a")}), metro="west")
    assert ([*registry.api_keys], [*registry.revoked_keys]) == ([FIRST_HASH], [SECOND_HASH])


def test_imports_have_one_result_in_any_order():
    imports = [
        ImportEntries(api_keys={FIRST_HASH: ApiKey("a", 10), THIRD_HASH: ApiKey("a", 30)}),
        ImportEntries(rotations={"a": KeyRotation(SECOND_HASH, 20)}),
        ImportEntries(api_keys={SECOND_HASH: ApiKey("a", 20), "f" * 64: ApiKey("a", 40)}),
        ImportEntries(revoked_keys={"f" * 64: True}, drained_homes={"home": True}),
        ImportEntries(revoked_homes={"home": "east"}),
    ]
    for order in itertools.permutations(imports):
        apply_directly(registry := Registry(), *order)
        assert registry.api_keys.keys() == {SECOND_HASH, THIRD_HASH}
        assert (dict(registry.revoked_homes), len(registry.drained_homes)) == ({"home": "east"}, 0)


def test_change_of_a_model_keeps_the_fields_that_it_does_not_name():
    registry = Registry()
    apply_directly(registry, changes.SetModel("m", Model(canaries=CANARIES), ("claimed",)))
    change = changes.SetModel("m", Model(context_tokens=8), changed_fields=("context_tokens",))
    apply_directly(registry, change)
    expected = Model(canaries=CANARIES, context_tokens=8)
    assert dict(registry.models) == {"claimed": Model(), "m": expected}


def test_routing_that_was_built_from_an_older_one_is_refused():
    apply_directly(registry := Registry(), changes.SetRouting(Routing(1, {"east": 1.0})))
    with pytest.raises(RegistryError, match="another command"):
        apply_directly(registry, changes.SetRouting(Routing(1, {"west": 1.0})))


def test_hash_of_the_empty_secret_is_refused():
    with pytest.raises(ConfigError, match="empty secret"):
        load_config(None, changes.AddKey, {"tenant": "a", "key_hash": hash_secret("")})


def test_description_of_a_change_holds_no_canary():
    change = changes.SetModel("m", Model(canaries=CANARIES))
    assert changes.describe_change(change)["model"] == {"canaries": 1}


def enrol_home(registry):
    token = changes.AddToken("garage", FIRST_HASH, 10.0, "east")
    apply_directly(registry, token, RedeemToken(FIRST_HASH, b"key"))


def issue_certificate(registry, previous=None, metro="east"):
    peer = previous.to_identity() if previous else Identity(Role.NODE, "garage", "east")
    random_bits = random.Random(repr(dump_tables(registry))).getrandbits(64)
    number = home_changes.allocate_serial_number(
        registry, peer, random_bits, is_renewal=bool(previous)
    )
    certificate = Certificate("garage", "east", f"{number:x}", 100.0)
    apply_directly(registry, RecordIssue(certificate, previous), metro=metro)
    return certificate


@pytest.mark.parametrize("is_renewal", [False, True])
def test_unused_certificates_are_ordered_by_their_issue(is_renewal):
    enrol_home(registry := Registry())
    previous = issue_certificate(registry) if is_renewal else None
    issued = [issue_certificate(registry, previous) for _ in range(10)]
    for earlier, later in itertools.pairwise(issued):
        registry.check_certificate(later.to_identity())
        apply_directly(registry, RecordUses((later, earlier)), metro="neighbour")
        with pytest.raises(RegistryError, match="later certificate"):
            registry.check_certificate(earlier.to_identity())
        assert registry.is_replaced(earlier.to_identity()) is not is_renewal


@pytest.mark.parametrize(
    ("public_key", "metro", "wall_time", "cause"),
    [
        (b"other", "east", 2, "already used"),
        (b"key", "west", 2, "unknown"),
        (b"key", "east", 11, "expired"),
    ],
)
def test_token_serves_one_key_in_one_metro_until_it_expires(public_key, metro, wall_time, cause):
    enrol_home(registry := Registry())
    with pytest.raises(RegistryError, match=cause):
        apply_directly(
            registry, RedeemToken(FIRST_HASH, public_key), metro=metro, wall_time=wall_time
        )
    apply_directly(
        registry, home_changes.DeleteTokens((FIRST_HASH,)), metro=metro, wall_time=wall_time
    )
    assert bool(registry.tokens) == (cause != "expired")


def test_router_cannot_lock_out_a_home_of_another_metro():
    enrol_home(registry := Registry())
    certificate = issue_certificate(registry)
    with pytest.raises(RegistryError, match="not enrolled in west"):
        issue_certificate(registry, metro="west")
    forged = [Certificate("garage", metro, "f" * 22, 100.0) for metro in ("east", "west")]
    quarantine = home_changes.QuarantineHome("garage", "forged")
    apply_directly(registry, RecordUses(tuple(forged)), quarantine, metro="west")
    registry.check_certificate(certificate.to_identity())
    assert [*registry.quarantines] == ["garage/west"]
    apply_directly(registry, changes.ReleaseHome("garage"))
    assert not registry.quarantines


def test_router_adds_a_bounded_number_of_homes(monkeypatch):
    monkeypatch.setattr(home_changes, "MAX_HOMES_PER_METRO", 3)
    certificates = tuple(Certificate(name, "east", "1", 100.0) for name in "abcde")
    apply_directly(registry := Registry(), RecordUses(certificates))
    assert [*registry.homes] == ["a", "b", "c"]


def test_deleted_tenant_leaves_the_forwarding_table():
    routing = Routing(1, {"east": 1.0, "west": 0.0}, tenant_metros={"a": "west", "b": "east"})
    apply_directly(registry := Registry(), changes.CreateTenant("a"), changes.SetRouting(routing))
    apply_directly(registry, changes.DeleteTenant("a"))
    assert registry.routing == Routing(2, routing.weights, tenant_metros={"b": "east"})
    with pytest.raises(RegistryError, match="tenant a was deleted"):
        apply_directly(
            registry, changes.SetRouting(Routing(3, {"east": 1.0}, tenant_metros={"a": "east"}))
        )
