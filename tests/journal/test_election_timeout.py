"""When a supervisor changes etcd's election timeout."""

import pytest

from hearthline.replica.election_timeout import Sample
from tests.support.replica_states import list_timeouts_ms

HEALTHY = Sample(slowest_fsync_s=0.002, has_leader=1, commit_index=7, fsync_count=0)


def test_ten_failed_elections_raise_the_timeout_on_disks_that_can_elect_a_leader():
    samples = [Sample(0.25, 0, 7, 500 + count) for count in range(11)]
    assert list_timeouts_ms(samples) == [200] * 10 + [1000]


@pytest.mark.parametrize(("fsync_s", "expected_ms"), [(0.35, 1400), (30, 10_000)])
def test_timeout_rises_although_elections_cease_at_another_replicas_restart(fsync_s, expected_ms):
    samples = [Sample(fsync_s, 0, 7, min(count, 1)) for count in range(4)]
    assert list_timeouts_ms(samples) == [200] * 3 + [expected_ms]


def test_slow_disk_counts_while_its_replica_restarts_etcd():
    samples = [Sample(0.35 if count < 5 else 0.002, 0, 7, count) for count in range(11)]
    assert list_timeouts_ms(samples)[-1] == 1400


@pytest.mark.parametrize(
    "create_sample",
    [
        lambda count: Sample(0.35, 1, 7, count),
        lambda count: Sample(0.35, 0, count, count),
        lambda _: Sample(0.35, 0, 7, 500),
        lambda count: Sample(0.002, 0, 7, count),
    ],
    ids=["leader", "commits", "partition", "fast disks"],
)
def test_timeout_stays_without_failed_elections_on_slow_disks(create_sample):
    assert set(list_timeouts_ms(map(create_sample, range(100)))) == {200}


def test_replicas_lower_their_timeouts_in_turn():
    times_s = [list_timeouts_ms([HEALTHY] * 50, 1400, index).index(200) for index in range(3)]
    assert times_s == [15, 30, 45]


@pytest.mark.parametrize("change", [{"slowest_fsync_s": 0.35}, {"has_leader": 0}])
def test_slow_disk_or_election_postpones_the_lower_timeout(change):
    samples = ([HEALTHY] * 10 + [HEALTHY._replace(**change)]) * 5
    assert set(list_timeouts_ms(samples, 1400)) == {1400}


def test_replica_that_the_majority_needs_keeps_its_timeout():
    assert set(list_timeouts_ms([HEALTHY] * 50, 1400, is_spare=False)) == {1400}


def test_election_timeout_rises_within_5_seconds_on_slow_disks():
    assert list_timeouts_ms([Sample(0.35, 0, 7, count) for count in range(5)])[-1] > 350
