"""Gray links and partitions under load, with real TCP over emulated links."""

from tests.support.bench import assert_accepted_requests_completed, run_bench, write_scenario
from tests.support.links import requires_links


@requires_links
def test_requests_complete_through_gray_links_and_partitions(tmp_path):
    events = [
        {"at_s": 1, "action": "degrade_link", "count": 1, "for_s": 4},
        {"at_s": 4, "action": "degrade_link", "share": 1, "for_s": 4},
        {"at_s": 10, "action": "partition", "role": "journal_leader", "for_s": 2},
        {"at_s": 11, "action": "partition", "for_s": 6},
        {"at_s": 11, "action": "reclaim", "same_targets": True, "for_s": 6},
        {"at_s": 14, "action": "partition", "role": "router", "for_s": 4},
    ]
    metros = [{"name": "m", "nodes": 5, "routers": 2}]
    links = {"rtt_ms": [10, 45], "uplink_mbit": [20, 40]}
    path = write_scenario(tmp_path, 6, duration_s=18, metros=metros, links=links, events=events)
    report, _ = run_bench(path, "--homes-per-process", 5)
    assert_accepted_requests_completed(report)
    assert sum(second["completed"] for second in report["per_second"][5:8]) > 0
    assert report["per_event"][1]["return_p50_s"] is not None
    assert report["per_event"][-1]["interrupted_streams"] > 0
    assert report["reachable_duplicate_generations"] == 0
    assert report["unexpected_exits"] == []
