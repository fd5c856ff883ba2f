"""Open bugs of the credentials."""

import pytest

from hearthline.protocol.pki.authority import Authority, read_certificate
from tests.support.operator_commands import create_authority_with_backup, revoke_router


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="K168: an authority that is restored on another machine lacks later revocations",
)
def test_revocation_outlasts_a_restore_of_the_authority_on_another_machine(tmp_path, monkeypatch):
    directory, backup = create_authority_with_backup(tmp_path)
    revoke_router("j1", directory)
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "other-machine"))
    revoke_router("j2", backup)
    assert Authority.load(backup).is_revoked(read_certificate(tmp_path / "j1"))
