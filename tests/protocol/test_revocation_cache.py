"""A list from a restored authority directory takes no revocation from a machine that has it."""

import shutil

from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import Authority, read_certificate
from hearthline.protocol.pki.trust import TrustStore
from hearthline.protocol.pki.trust_cache import attach_trust_cache


def test_restarted_router_keeps_a_revocation_that_a_newer_list_lacks(tmp_path):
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
