"""The report's figures for each lasting burst."""

from hearthline.testbed.history import History
from hearthline.testbed.report.figures import build_report
from tests.support.histories import create_plan, create_record, create_refusal, create_stream


def create_served(at_s, tenant):
    stream = create_stream(started_at=at_s, first_token_at=at_s + 0.1)
    return create_record(stream, scheduled_at=at_s, tenant=tenant)


def create_busy(at_s, tenant, delay_s):
    return create_refusal(at_s + delay_s, scheduled_at=at_s, tenant=tenant)


def test_phases_of_a_burst_separate_the_tenants_within_their_share():
    bursts = [{"at_s": 5, "count": 9}, {"at_s": 10, "count": 9, "over_s": 18}]
    requests = [
        *(create_served(at_s, "hot") for at_s in range(10, 28)),
        *(create_busy(at_s, "hot", 0.01) for at_s in range(10, 30)),
        *(create_served(at_s, "quiet") for at_s in (11, 20)),
        create_busy(12, "quiet", 0.13),
    ]
    plan = create_plan(workload={"requests_per_s": 1, "bursts": bursts})
    (figures,) = build_report(plan, History(0, requests))["per_burst"]
    onset, sustained = figures["onset"], figures["sustained"]
    assert (onset["busy_p99_ms"], onset["within_share_on_time_share"]) == (130, 0.5)
    assert (sustained["busy_p99_ms"], sustained["within_share_on_time_share"]) == (10, 1)
    assert (figures["at_s"], figures["recovery_s"]) == (10, 1)
