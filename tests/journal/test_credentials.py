"""A replica's journal credential, as it expires or its authority retires."""

import asyncio
import datetime
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import Authority, generate_key, write_credentials
from hearthline.replica import credentials, rules
from tests.support.expected_failures import expect_failure
from tests.support.replica_states import create_states, decide_action


async def test_expired_credential_is_replaced_without_a_restart(tmp_path, monkeypatch):
    """K1395."""
    monkeypatch.setattr(credentials, "_EXPIRY_CHECK_INTERVAL_S", 0)
    authority, key, context = Authority.create(tmp_path), generate_key(), Mock()
    identity, lifetime = Identity(Role.JOURNAL, "j1", "denver"), datetime.timedelta(seconds=-1)
    expired = authority.sign_key(key.public_key(), identity, lifetime=lifetime)
    write_credentials(tmp_path / "j1", key, expired, authority.certificate_pem)
    task = asyncio.create_task(credentials.replace_expired_credential(tmp_path / "j1", [context]))
    await asyncio.sleep(0)
    authority.issue_credentials(tmp_path / "j1", identity)
    for _ in range(10):
        await asyncio.sleep(0)
    task.cancel()
    context.load_cert_chain.assert_called_once()


@pytest.mark.parametrize(("trusted", "should_advance"), [(("old", "new"), False), (("new",), True)])
def test_epoch_advances_once_no_replica_trusts_a_retired_authority(trusted, should_advance):
    """K1396."""
    own, *others = create_states()
    own = replace(own, authority_fingerprints=frozenset(("old", "new")))
    reports = {each.name: each.build_report(is_voter=True) for each in others}
    reports[others[0].name] = replace(
        reports[others[0].name], trusted_fingerprints=frozenset(trusted)
    )
    view = {"check": rules.Check.VERIFIED, "authority_fingerprints": {"new"}, "reports": reports}
    assert (decide_action(own, others, **view) == rules.AdvanceEpoch()) == should_advance


@expect_failure("K1396: etcd reads the authority of a new peer epoch only at its start")
def test_retired_authority_restarts_no_running_etcd():
    own, *others = create_states()
    own = replace(own, authority_fingerprints=frozenset(("old", "new")))
    view = {"check": rules.Check.VERIFIED, "authority_fingerprints": {"new"}}
    assert decide_action(own, others, is_etcd_running=True, **view) == rules.Run()
