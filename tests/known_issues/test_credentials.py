"""Open bugs of the credentials."""

import shutil

import pytest

from hearthline.protocol.authority import Authority, read_certificate
from hearthline.protocol.link import Identity, Role
from tests.support.operations import invoke_command


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="K168: without a fleet file, a restored authority's list lacks later revocations",
)
def test_revocation_outlasts_a_restore_of_the_authority_without_a_fleet_file(tmp_path):
    directory = tmp_path / "authority"
    authority = Authority.create(directory)
    for name in ("j1", "j2"):
        authority.issue_credentials(tmp_path / name, Identity(Role.ROUTER, name, "denver"))
    backup = shutil.copytree(directory, tmp_path / "backup")
    for name, path in (("j1", directory), ("j2", backup)):
        invoke_command(
            "credentials", "revoke", name, "--metro", "denver", "--authority-directory", path
        )
    assert Authority.load(backup).is_revoked(read_certificate(tmp_path / "j1"))
