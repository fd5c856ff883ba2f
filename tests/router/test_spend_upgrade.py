"""Spend limits and key rotation while some routers still run release 0.9.0."""

from unittest import mock

import msgspec
import pytest

from hearthline.cli import _admin, key
from hearthline.cli.key import _list_old_metros
from hearthline.registry.changes import AddKey
from hearthline.router.admin.schema import MetroView, RouterView
from hearthline.router.limits.leases import Report, Settlement
from hearthline.router.limits.quotas import Quota, Unit
from hearthline.router.limits.spend_ledger import SpendLedger, SpendState


def test_use_that_an_old_holder_reports_counts_against_the_limit():
    """K1725."""
    ledger = SpendLedger(SpendState(Settlement(1), is_known=True), 0, 0.0)
    quota, used, amount = Quota("tenant", Unit.NANO_USD_PER_MONTH), 0, 0
    for now in range(40):
        report = Report(quota, used=amount, offered=1000, needs_lease=True, month=1)
        amount = max(0, int(ledger.renew_lease("old", report, 1000, 0, now, 1e9 + now).amount))
        used += amount
    assert 800 <= used <= 1000


@pytest.mark.parametrize(
    ("can_replace_keys", "url_count", "names"),
    [(True, 1, []), (None, 1, ["north"]), (True, 2, ["north"])],
)
def test_rotation_detects_a_router_that_cannot_decode_its_change(
    can_replace_keys, url_count, names
):
    """K1724 and K1822. None stands for a router that omits the field."""
    (field,) = (e for e in msgspec.structs.fields(RouterView) if e.name == "can_replace_keys")
    router = mock.Mock(can_replace_keys=can_replace_keys or field.default)
    metro = mock.Mock(admin_urls=["url"] * url_count)
    metro.name = "north"
    metro.call_any_router.return_value = mock.Mock(MetroView, routers=[router])
    assert _list_old_metros([metro]) == names


def test_rotation_for_one_metro_checks_the_routers_of_all(monkeypatch):
    """K2140."""
    old_metro = mock.Mock(call_any_router=mock.Mock(return_value=None))
    old_metro.name = "north"
    monkeypatch.setattr(_admin, "list_all_metros", lambda: [old_metro])
    monkeypatch.setattr(key, "_read_keys", lambda *_: {"id": mock.Mock(created_at=1)})
    monkeypatch.setattr(key, "_read_spend_limits", lambda *_: {"id": 100})
    rotation = AddKey("tenant", 64 * "a", revokes_others=True)
    assert key._keep_settings(mock.Mock(metros=[]), rotation) is rotation
