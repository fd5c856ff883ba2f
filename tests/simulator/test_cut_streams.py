"""Which streams a reclaim cuts, and that they still complete."""

import pytest

from hearthline.testbed.outcomes import get_status
from hearthline.testbed.scenario import Event, Metro
from tests.support.simulator import METRO, create_cluster, create_request, run_requests


@pytest.mark.parametrize(("announce_s", "has_cut_streams"), [(None, True), (12, False)])
def test_announced_reclaim_cuts_no_stream(announce_s, has_cut_streams):
    event = Event(14, "reclaim", share=0.5, announce_s=announce_s)
    cluster = create_cluster(events=(event,), metros=(Metro(METRO, nodes=14),))
    requests = [create_request(index, 1000 * index, output_tokens=500) for index in range(15)]
    run = run_requests(cluster, requests)
    assert (run.violations, set(map(get_status, run.history.requests))) == ([], {"completed"})
    assert (len(run.history.engine_runs) > len(requests)) == has_cut_streams
