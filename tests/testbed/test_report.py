"""The report's figures, files and page."""

import json

import pytest
import tomli_w
from click.testing import CliRunner

from hearthline.cli import main
from hearthline.config import ConfigError
from hearthline.testbed.history import (
    FaultRecord,
    History,
    merge_histories,
    read_history,
    write_history,
)
from hearthline.testbed.report.figures import MAX_LISTED_VIOLATIONS, build_report
from hearthline.testbed.report.output import publish_report
from tests.support.histories import (
    NODE_ID,
    create_check,
    create_plan,
    create_record,
    create_refusal,
    create_run,
    create_scenario_table,
    create_stream,
)


@pytest.fixture
def history():
    abandoned = create_stream("b", end=4, result="error", error_code="attempt_abandoned")
    restart = create_stream("c", attempt=2, kind="resume", first_token_at=12, last_token_at=12.09)
    requests = [
        create_record(create_stream(), create_check(), label="prompt"),
        create_record(abandoned, restart, label="moved"),
        create_record(create_stream("d", first_token_at=11.0), label="long", prompt_tokens=7000),
        create_record(create_stream(end=4, result="error", error_code="no_capacity"), label="lost"),
        create_refusal(label="refused", tenant="other"),
        create_record(create_stream("e", first_token_at=30), label="blocking", is_streaming=False),
        create_record(create_stream("f"), label="warm-up", scheduled_at=4.0, sent_at=4.0),
    ]
    runs = [
        create_run(label="moved", run="b"),
        create_run(10.9, 12, label="moved", run="c", node_id="m-node-1"),
        *(create_run(label=label, run=label) for label in ("prompt", "long", "lost", "blocking")),
    ]
    return History(0.0, requests, runs, router_cpu_s=0.012)


def test_figures_follow_their_definitions(history):
    report = build_report(create_plan(duration_s=15, warmup_s=5), history)
    expected = {
        "offered": 6,
        "completed": 4,
        "failed": 1,
        "busy": 1,
        "ttft_800_share": 2 / 5,
        "on_time_share": 4 / 6,
        "accepted_on_time_share": 3 / 5,
        "goodput_per_s": 0.4,
        "ttft_p50_ms": 100,
        "ttft_p99_ms": None,
        "tpot_p99_ms": 100,
        "busy_p99_ms": 50,
        "restarted_stream_share": 1 / 5,
        "attempts_per_request": 6 / 5,
        "moved": 1,
        "duplicate_generations": 1,
        "reachable_duplicate_generations": 1,
        "router_cpu_ms_per_request": 2,
        "infeasible_share": 1 / 6,
        "fetched_again": 1,
        "load_generator_lag_p99_ms": 0,
    }
    assert {key: report[key] for key in expected} == pytest.approx(expected, abs=1e-5)
    assert (report["valid"], report["violations"]) == (True, [])
    assert report["failure_codes"] == {"no_capacity": 1}
    assert report["per_tenant"]["other"]["busy"] == 1
    assert [second["offered"] for second in report["per_second"]] == [0] * 5 + [6] + [0] * 4


def test_duplicate_on_a_partitioned_home_is_not_reachable(history):
    history.faults = [FaultRecord("partition", "node", NODE_ID, 10.5, 10.5)]
    report = build_report(create_plan(), history)
    assert (report["duplicate_generations"], report["reachable_duplicate_generations"]) == (1, 0)


def test_resubmission_is_an_engine_start_but_neither_a_move_nor_a_duplicate():
    runs = [create_run(run="b"), create_run(label="r0/1", cached_tokens=25)]
    report = build_report(create_plan(), History(0.0, [create_record(create_stream())], runs))
    keys = ("attempts_per_request", "moved", "duplicate_generations", "cached_prompt_share")
    assert [report[key] for key in keys] == [2, 0, 0, 0.25]


def test_lag_counts_toward_the_first_token_and_invalidates_the_run():
    record = create_record(create_stream(), scheduled_at=9.0)
    report = build_report(create_plan(), History(0.0, [record]))
    assert (report["ttft_p50_ms"], report["valid"]) == (1100, False)


def test_warm_up_violations_are_counted_and_the_list_is_bounded():
    requests = [create_record(create_stream(end=9)) for _ in range(100)]
    report = build_report(create_plan(warmup_s=50), History(0.0, requests))
    assert report["violation_counts"] == {"P2 wrong_length": 100}
    assert len(report["violations"]) == MAX_LISTED_VIOLATIONS


def test_published_page_and_summary_keep_text_as_text(history, tmp_path, capsys):
    markup = "<script>\x1b[2J"
    history.requests[0].tenant = markup
    history.requests[0].calls[0].foreign_id = markup
    plan = create_plan(name=markup, events=[{"at_s": 10, "action": "reclaim", "over_s": 5}])
    publish_report(build_report(plan, history, {"policy": markup}, [markup]), tmp_path / "a/r.json")

    report = json.loads((tmp_path / "a/r.json").read_text())
    assert report["violations"][0]["request"]["tenant"] == markup
    page = (tmp_path / "a/r.html").read_text()
    assert page.count("<svg") == 5
    assert "1: reclaim" in page
    assert "<script" not in page
    assert "http" not in page
    summary = capsys.readouterr().out
    assert "P2 wrong_id: 1" in summary
    assert "\x1b" not in summary


def test_empty_history_gives_an_invalid_report(tmp_path):
    report = build_report(create_plan(duration_s=0.5), History(0.0))
    publish_report(report, tmp_path / "report.json")
    assert (report["valid"], report["ttft_800_share"]) == (False, None)


def test_histories_merge_from_files(history, tmp_path):
    write_history(tmp_path / "clients", History(0.0, history.requests, router_cpu_s=0.012))
    write_history(tmp_path / "homes", History(0.0, engine_runs=history.engine_runs))
    assert (
        merge_histories(read_history(tmp_path / name) for name in ("clients", "homes")) == history
    )
    with pytest.raises(ConfigError, match="start times"):
        merge_histories([history, History(1.0)])


@pytest.mark.parametrize(
    ("node_id", "exit_code", "expected"),
    [(NODE_ID, 1, "P3 over_slots: 1"), ("other", 2, "has no GPU 0 of other")],
)
def test_report_command_checks_the_merged_histories(
    history, tmp_path, node_id, exit_code, expected
):
    paths = [tmp_path / name for name in ("scenario.toml", "clients", "homes")]
    paths[0].write_text(tomli_w.dumps(create_scenario_table()))
    write_history(paths[1], history)
    write_history(
        paths[2], History(0.0, engine_runs=[create_run(node_id=node_id, was_queued=True)])
    )
    result = CliRunner().invoke(main, ["report", *map(str, paths)])
    assert result.exit_code == exit_code
    assert expected in result.output
