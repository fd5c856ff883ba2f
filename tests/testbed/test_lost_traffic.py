"""What an event cost the clients."""

import pytest

from hearthline.testbed.history import History
from hearthline.testbed.report.figures import build_report
from tests.support.histories import create_error, create_plan, create_record, create_stream

RATE = 10


def create_request(at_s, ttft_s=0.1, **fields):
    times = {"started_at": at_s, "first_token_at": at_s + ttft_s}
    times |= {"last_token_at": at_s + 2, "ended_at": at_s + 2}
    return create_record(create_stream(**times | fields), scheduled_at=at_s, sent_at=at_s)


def build_run_report(events, changed_requests, **history):
    """Ten streams arrive each second for 100 s. `changed_requests` replaces some, by index."""
    requests = [changed_requests.get(i) or create_request(i / RATE) for i in range(100 * RATE)]
    events = [{"action": "kill", "role": "router", **event} for event in events]
    return build_report(create_plan(duration_s=100, events=events), History(0, requests, **history))


def test_lost_traffic_excludes_the_baseline():
    late = {i: create_request(i / RATE, 1) for i in [*range(0, 1000, 10), *range(401, 406)]}
    (figures,) = build_run_report([{"at_s": 40, "for_s": 9}], late)["per_event"]
    assert figures["baseline_unclean_share"] == 0.1
    assert figures["lost_traffic_s"] == pytest.approx(5 / RATE)
    assert figures["lowest_10_s_clean_800_share"] == 0.85
    assert figures["sdk_errors"] == 0


def test_cut_belongs_to_the_event_at_which_its_stream_fell_silent():
    cut = create_request(
        25, result="broken", last_token_at=40, ended_at=42.5, chunk_gaps_ms=[100] * 149
    )
    refusal = create_error("submit", 503, "journal_unavailable", started_at=21, ended_at=21)
    refused = create_record(refusal, scheduled_at=21, request_id=None, has_idempotency_key=True)
    events = [{"at_s": 20, "for_s": 10}, {"at_s": 40, "for_s": 10}]
    report = build_run_report(events, {210: refused, 250: cut})
    first, second = report["per_event"]
    assert first["unclean_streams"] == {"keyed_unavailable": 1}
    assert second["unclean_streams"] == {"cut": 1}
    assert (first["silence_max_s"], second["silence_max_s"]) == (0, 2.5)
    assert (first["sdk_errors"], second["sdk_errors"], report["sdk_errors"]) == (1, 1, 2)


def test_fault_that_is_never_undone_costs_until_the_end():
    late = {i: create_request(i / RATE, 1) for i in range(200, 1000)}
    (figures,) = build_run_report([{"at_s": 20}], late)["per_event"]
    assert figures["lost_traffic_s"] == 80


def test_chunk_gaps_and_server_cpu_cover_the_run():
    requests = {0: create_request(0, chunk_gaps_ms=[100] * 98 + [250, 900])}
    report = build_run_report([], requests, server_cpu_s={"router": 2, "etcd": 3})
    assert report["chunk_gap_p99_ms"] == 250
    assert report["server_cpu_ms_per_request"] == 5
    assert report["server_cpu_parts_ms"] == {"etcd": 3, "router": 2}


def test_stall_outside_the_events_does_not_raise_the_baseline():
    late = {i: create_request(i / RATE, 1) for i in [*range(100, 130), *range(400, 410)]}
    (figures,) = build_run_report([{"at_s": 40, "for_s": 9}], late)["per_event"]
    assert (figures["baseline_unclean_share"], figures["lost_traffic_s"]) == (0, 1)
