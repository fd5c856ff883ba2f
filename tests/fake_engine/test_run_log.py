from hearthline.testbed.fake_engine.run_log import (
    Boot,
    Dequeue,
    Start,
    Stop,
    Tick,
    collect_runs,
    read_runs,
)
from hearthline.testbed.record_file import open_record_writer

START = Start(1.0, "a", "label", 10, queued=False)


def get_intervals(*records):
    return [run.intervals for run in collect_runs(records)]


def test_time_in_the_queue_is_not_computing():
    queued = Start(1.0, "b", None, 10, queued=True)
    stops = Stop(1.1, "a", "stop", 1, 0), Stop(1.2, "b", "stop", 1, 0)
    intervals = get_intervals(START, queued, stops[0], Dequeue(1.1, "b"), stops[1])
    assert intervals == [[(1.0, 1.1)], [(1.1, 1.2)]]


def test_killed_run_ends_at_its_last_tick():
    assert get_intervals(START, Tick(1.1), Tick(1.2)) == [[(1.0, 1.2)]]
    assert get_intervals(START, Tick(1.1), Boot(1.2), Tick(1.3)) == [[(1.0, 1.1)]]


def test_work_that_continues_after_a_suspension_is_a_second_interval():
    records = START, Tick(1.1), Tick(5.0), Tick(5.1), Stop(5.15, "a", "cancelled", 9, 0)
    assert get_intervals(*records) == [[(1.0, 1.1), (5.0, 5.15)]]


def test_run_whose_client_left_during_a_suspension_does_not_resume():
    records = START, Tick(1.1), Tick(5.0), Stop(5.001, "a", "cancelled", 9, 0)
    assert get_intervals(*records) == [[(1.0, 1.1)]]


def test_incomplete_last_line_is_ignored(tmp_path):
    path = tmp_path / "engine.jsonl"
    with open_record_writer(path) as write_record:
        write_record(START)
    path.write_bytes(path.read_bytes() + b'{"event":"sto')
    assert [(run.start, run.stop) for run in read_runs(path)] == [(START, None)]
