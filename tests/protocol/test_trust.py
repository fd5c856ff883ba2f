import contextlib
import random
import shutil

import msgspec
import pytest
from cryptography import x509

from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import Authority, generate_key, read_certificate
from hearthline.protocol.pki.certificates import verify_chain
from hearthline.protocol.pki.credentials import parse_identity
from hearthline.protocol.pki.trust import TRUST_FILE, TrustList, TrustStore
from hearthline.protocol.pki.trust_cache import attach_trust_cache

ROUTER = Identity(Role.ROUTER, "r1", "denver")


@pytest.fixture
def authority(tmp_path):
    authority = Authority.create(tmp_path / "authority")
    authority.issue_credentials(tmp_path, ROUTER)
    return authority


def read_list(authority):
    return (authority.directory / "trust.json").read_bytes()


def test_only_a_newer_list_from_a_trusted_root_applies(authority, tmp_path):
    store, certificate = TrustStore(tmp_path), read_certificate(tmp_path)
    router = verify_chain([certificate], store.authority_pem)
    authority.rotate_root("add")
    older = read_list(authority)
    authority.revoke_certificates([certificate])
    assert not store.is_revoked(router)
    assert store.merge_list(read_list(authority))
    assert not store.merge_list(older)
    replayed = msgspec.structs.replace(msgspec.json.decode(older, type=TrustList), version=1 << 40)
    with pytest.raises(ValueError, match="signature"):
        store.merge_list(msgspec.json.encode(replayed))
    store.save_list()
    assert TrustStore(tmp_path).is_revoked(router)


def test_damaged_list_never_changes_what_is_trusted(authority, tmp_path):
    authority.revoke_certificates([certificate := read_certificate(tmp_path)])
    rng, content = random.Random(1), read_list(authority)
    for _ in range(500):
        store, index = TrustStore(tmp_path), rng.randrange(len(content))
        with contextlib.suppress(ValueError):
            store.merge_list(
                content[:index] + rng.randbytes(rng.randrange(3)) + content[index + 1 :]
            )
        assert store.authority_pem.encode() == authority.certificate_pem
        assert store.revoked_serial_numbers == (
            {certificate.serial_number} if store.version else set()
        )


def test_rotation_steps_have_one_order(authority):
    for step, wrong_step in (("add", "retire"), ("switch", "add"), ("retire", "switch")):
        with pytest.raises(ValueError, match=f"the next step is `{step}`"):
            authority.rotate_root(wrong_step)
        authority.rotate_root(step)


def test_issuer_cannot_revoke_and_a_credential_cannot_issue(authority, tmp_path):
    authority.create_issuer(tmp_path / "issuer", "r1", "denver")
    with pytest.raises(ValueError, match="expected the root"):
        Authority.load(tmp_path / "issuer").revoke_certificates([read_certificate(tmp_path)])
    shutil.copy(tmp_path / "credential.pem", tmp_path / "authority-key.pem")
    home = Identity(Role.NODE, "home", "denver")
    for directory, identity in ((tmp_path, home), (tmp_path / "issuer", ROUTER)):
        chain_pem = Authority.load(directory).sign_key(generate_key().public_key(), identity)
        with pytest.raises(ValueError, match="not from an issuer"):
            verify_chain(
                x509.load_pem_x509_certificates(chain_pem), authority.certificate_pem.decode()
            )


def test_attribute_after_the_constrained_ones_does_not_change_the_role():
    names = "localityName", "organizationalUnitName", "commonName", "organizationalUnitName"
    subject = [[pair] for pair in zip(names, ("denver", "node", "x", "router"), strict=True)]
    fields = {"issuer": [], "serialNumber": "01", "notAfter": "Jan  1 00:00:00 2030 GMT"}
    assert parse_identity({"subject": subject, **fields}).role is Role.NODE


def test_restarted_router_keeps_a_revocation_that_a_newer_list_lacks(tmp_path):
    """A list from a restored authority directory takes no revocation from a machine that has it."""
    authority = Authority.create(tmp_path / "authority")
    for name in ("router", "first", "second"):
        authority.issue_credentials(tmp_path / name, Identity(Role.ROUTER, name, "denver"))
    restored = Authority.load(shutil.copytree(authority.directory, tmp_path / "backup"))
    expected_numbers = set()
    for version, (name, signer) in enumerate([("first", authority), ("second", restored)]):
        serial_number = read_certificate(tmp_path / name).serial_number
        expected_numbers.add(serial_number)
        signer._publish_trust_list([f"{serial_number:x}"], seen_version=2**40 + version)
        signer.write_trust_files(tmp_path / "router")
        for _ in range(2):  # The first start replaces the cached list with the newer one.
            attach_trust_cache(trust := TrustStore(tmp_path / "router"), tmp_path / "cache.json")
            assert trust.revoked_serial_numbers == expected_numbers


def start_store(credentials_directory, cache_path):
    attach_trust_cache(trust := TrustStore(credentials_directory), cache_path)
    return trust


def test_list_from_a_peer_survives_a_restart_under_the_same_root(tmp_path):
    """A router keeps a trust list that it got only from a peer."""
    for name in ("other", "own"):
        authority = Authority.create(tmp_path / f"{name}-authority")
        authority.issue_credentials(tmp_path / name, Identity(Role.ROUTER, "r1", "denver"))
    certificate, cache_path = read_certificate(tmp_path / "own"), tmp_path / "cache.json"
    authority.revoke_certificates([certificate])
    content = (authority.directory / TRUST_FILE).read_bytes()
    start_store(tmp_path / "own", cache_path).merge_list(content)
    assert start_store(tmp_path / "own", cache_path).revoked_serial_numbers == {
        certificate.serial_number
    }
    assert not start_store(tmp_path / "other", cache_path).revoked_serial_numbers
