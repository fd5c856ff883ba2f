"""Which failed searches lower the limit on a metro's slots."""

import pytest

from hearthline.journal.records import Prompt
from hearthline.protocol.messages import Priority
from hearthline.router.admission.permits import AdmissionPermit, TenantAllocations
from hearthline.router.fleet.pools import Pool
from hearthline.router.placement.demand import Demand
from hearthline.router.placement.shares import SlotShares


@pytest.mark.parametrize(
    ("deadline_s", "failed_at", "is_lowered"),
    [(0.8, 0.16, True), (0.8, 0.75, False), (0.05, 0.0, False)],
    ids=["declines", "timeout", "short deadline"],
)
def test_only_declines_lower_the_slot_limit_and_it_recovers(deadline_s, failed_at, is_lowered):
    allocations, shares, pool = TenantAllocations(lambda: 0.0), SlotShares(), Pool()
    pool.local.slot_count = 100
    shares.add_local_slots("large", 82)
    prompt = Prompt(body=b"", token_count=10, prefixes=[])
    demand = Demand("small", "model", prompt, 0.0, deadline_s, Priority.NEW, True)
    for _ in range(10):
        permit = AdmissionPermit(allocations, shares, pool, demand, 100)
        permit.record_offer(None, failed_at)
        permit.release()
    assert shares.is_above_share("large", 100, lambda _: 1, 1.0) == is_lowered
    assert not shares.is_above_share("large", 100, lambda _: 1, 15.0)
