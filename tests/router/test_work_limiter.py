"""Shedding by a router whose event loop is saturated."""

from collections import Counter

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
        limiter.record_headers(tenant, 1, 1.0)
        if now < 5 or not is_journal_down:
            limiter.record_work(tenant, 1, 1.0, now)
    assert limited_count > 1000


@pytest.mark.parametrize(("core_fraction", "is_limited"), [(0.3, False), (0.9, True)])
def test_floor_returns_soon_after_a_stall_of_an_idle_core(core_fraction, is_limited):
    """An entry has 19 requests in flight at 75 a second, and its machine stalls until 3 s."""
    now = 0.0
    limiter = WorkLimiter(lambda now: (10.0 * (2 < now < 3), 0.0), lambda: core_fraction * now)
    for step in range(270):
        now = step / 75
        result = limiter.is_limited("tenant", 1.0, 19, now)
        limiter.record_work("tenant", 1, 1.0, now)
    assert result == is_limited


def test_bodies_that_never_reach_admission_limit_only_their_own_tenant():
    """K1901. A flood of invalid bodies saturates the core, beside 10 valid requests a second."""
    limiter, limited_counts = WorkLimiter(lambda now: (10.0, 0.0)), Counter()
    for index in range(10_000):
        now, tenant = index / 2000, "invalid" if index % 200 else "light"
        if limiter.is_limited(tenant, 1.0, 2, now):
            limited_counts[tenant] += 1
            continue
        limiter.record_headers(tenant, 1, 1.0)
        if tenant == "light":
            limiter.record_body(tenant)
            limiter.record_work(tenant, 1, 1.0, now)
    assert limited_counts["light"] == 0
    assert limited_counts["invalid"] > 5000
