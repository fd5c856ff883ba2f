"""Shedding by a router whose event loop is saturated."""

import pytest

from hearthline.router.admission.saturation import WorkLimiter


@pytest.mark.parametrize("is_journal_down", [False, True])
def test_saturated_router_keeps_shedding_while_it_admits_nothing(is_journal_down):
    """Without its journal, a router refuses each request after parsing it, and records no work."""
    limiter, limited_count = WorkLimiter(lambda now: (10.0, 10.0)), 0
    for index in range(30_000):  # 1,000 requests a second from 1,800 tenants.
        now, tenant = index / 1000, f"tenant-{index % 1800}"
        if limiter.is_limited(tenant, 1.0, 0, now):
            limited_count += now >= 25
            continue
        limiter.unparsed_work += 1
        if now < 5 or not is_journal_down:
            limiter.record_work(tenant, 1, 1.0, now)
    assert limited_count > 1000
