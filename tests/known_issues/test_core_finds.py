"""Open bugs of moves, cancels, tool calls and admission."""

import itertools

from hearthline.journal.batches import decode_usage_batch
from hearthline.store import keys
from tests.support.simulation.limits import count_burst_after_pause
from tests.support.simulation.requests import (
    expect_failure,
)
from tests.support.simulator import METRO


def list_usage(cluster):
    return [
        record
        for key, entry in cluster.journals[METRO].database.entries.items()
        if key.startswith(keys.USAGE_BATCH)
        for record in decode_usage_batch(entry).records
    ]


@expect_failure("K248: without the granting router and its standby, each has the whole burst")
def test_burst_of_a_rate_limit_holds_just_after_any_two_routers_are_paused(monkeypatch):
    for paused_indexes in itertools.combinations(range(4), 2):
        assert count_burst_after_pause(monkeypatch, paused_indexes) <= 7
