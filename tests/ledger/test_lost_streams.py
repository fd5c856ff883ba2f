"""One surviving router counts a dead router's open streams as misses, once."""

from unittest.mock import Mock

import pytest

from hearthline.journal.sessions import Member
from hearthline.router.admin.lost_streams import LostStreams
from hearthline.router.metrics import Metrics


def build_report(router_id, instance_id="first", has_standby=False):
    view = Mock(router_id=router_id)
    return Mock(view=view, instance_id=instance_id, client_stream_count=7, has_standby=has_standby)


@pytest.mark.parametrize(
    ("states", "has_standby", "expected"),
    [
        ("refused refused restarted restarted", False, 7),
        ("restarted restarted", False, 7),
        ("refused refused silent silent restarted", True, 0),
        ("silent silent silent silent silent restarted", True, 7),
        ("silent silent answering silent answering", False, 0),
        ("stopped restarted", False, 0),
    ],
)
def test_dead_routers_streams_count_once(states, has_standby, expected):
    lost_count, survivors = 0, [build_report("b"), build_report("c")]
    for router_id in "bc":
        router = Mock(metrics=Metrics(), config=Mock(router_id=router_id))
        router.membership.members = {each: Member(each, each) for each in "abc"}
        lost_streams = LostStreams(router)
        for index, state in enumerate(["answering", *states.split()]):
            router.peers.has_refused_since.return_value = state == "refused"
            instance_id = {"answering": "first", "restarted": "second"}.get(state)
            reports = [build_report("a", instance_id, has_standby)] if instance_id else []
            silent_addresses = {"a": "a"} if state in ("silent", "refused") else {}
            lost_streams.record_poll([*reports, *survivors], silent_addresses, 5.0 * index)
        lost_count += router.metrics.stream_results.counts["router_lost"]
    assert lost_count == expected
