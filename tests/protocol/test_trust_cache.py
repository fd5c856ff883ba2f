"""A router keeps a trust list that it got only from a peer."""

from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import Authority, read_certificate
from hearthline.protocol.pki.trust import TRUST_FILE, TrustStore
from hearthline.protocol.pki.trust_cache import attach_trust_cache


def start_store(credentials_directory, cache_path):
    attach_trust_cache(trust := TrustStore(credentials_directory), cache_path)
    return trust


def test_list_from_a_peer_survives_a_restart_under_the_same_root(tmp_path):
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
