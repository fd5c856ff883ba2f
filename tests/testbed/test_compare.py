"""`hearthline compare`: running a suite, resuming it, and its page."""

from pathlib import Path

import msgspec
import pytest
import tomli_w
from click.testing import CliRunner

from hearthline.cli import main
from hearthline.testbed.compare.page import describe_capacity
from hearthline.testbed.compare.results import Result, append_result, create_result, read_results
from hearthline.testbed.compare.suite import build_scenario_table, load_suite
from hearthline.testbed.scenario import Scenario
from tests.support.histories import create_scenario_table


@pytest.fixture
def run_compare(tmp_path):
    scenario = create_scenario_table(duration_s=2, workload={"requests_per_s": 0})
    case = {"name": "c", "title": "C", "scenario": "scenario.toml", "columns": "all"}
    case |= {
        "changes": {"workload": {"requests_per_s": 4}},
        "load_factors": {"sparrow": [1, 2], "haproxy": [1]},
    }
    columns = {"Clean": "clean_800_share", "After": "after_reclaim.clean_800_share"}
    (tmp_path / "scenario.toml").write_text(tomli_w.dumps(scenario))
    variant = case | {"name": "variant", "load_factors": {}}
    suite = {"seeds": [1], "columns": {"all": columns}, "cases": [case, variant], "appendix": "End"}
    (tmp_path / "suite.toml").write_text(tomli_w.dumps(suite))
    arguments = [tmp_path / "suite.toml", tmp_path / "r.jsonl", "--page", tmp_path / "r.md"]
    return lambda *flags: CliRunner().invoke(main, ["compare", *map(str, arguments), *flags])


def test_each_call_makes_only_the_missing_runs(run_compare, tmp_path):
    outputs = [
        run_compare("--simulate", "--commit=abc1234", *flags).stdout
        for flags in (["--max-runs=1"], [], [])
    ]
    assert [output.count("\n") for output in outputs] == [1, 1, 0]
    assert "".join(outputs) == (tmp_path / "r.jsonl").read_text()
    assert [result.load_factor for result in read_results(tmp_path / "r.jsonl")] == [1, 2]
    assert "|sparrow, simulated|2x|1|" in (tmp_path / "r.md").read_text()
    assert "Commits: abc1234 (sparrow, simulated)." in (tmp_path / "r.md").read_text()
    assert (tmp_path / "r.png").read_bytes().startswith(b"\x89PNG")


def test_page_has_the_median_of_valid_runs_and_the_violations_of_all(run_compare, tmp_path):
    for seed, (share, reasons) in enumerate([(0.991, []), (0.993, []), (0.999, []), (0, ["lag"])]):
        figures = {"clean_800_share": share, "after_reclaim.clean_800_share": 0.98}
        append_result(
            tmp_path / "r.jsonl", Result("c", "p", 1, seed, "m", figures, {"P4": 1}, reasons)
        )
    assert run_compare("--max-runs=0").exit_code == 0
    page = (tmp_path / "r.md").read_text()
    assert "\n|p|1x|3|99.30% (99.10% to 99.90%)|98.00%|4 P4|" in page
    assert "|p|Below 1x|" in page
    assert "with seed 3, because lag." in page


def test_cases_with_one_title_share_a_table(run_compare, tmp_path):
    for name, share in ("variant", 0.5), ("c", 0.995):
        append_result(
            tmp_path / "r.jsonl", Result(name, "p", 1, 1, "m", {"clean_800_share": share})
        )
    assert run_compare("--max-runs=0").exit_code == 0
    page = (tmp_path / "r.md").read_text()
    assert "|c|p|1x|1|99.50%||0|\n|variant|p|1x|1|50.00%||0|" in page
    assert "|p|At least 1x|" in page
    assert page.endswith("\n\nEnd\n")


def test_figure_path_indexes_a_list():
    events = [{"lost_traffic_s": 0.25}, {"lost_traffic_s": 2}]
    report = {"per_event": events, "violation_counts": {}, "invalid_reasons": []}
    paths = [f"per_event.{index}.lost_traffic_s" for index in (1, 2)]
    assert create_result(("c", "p", 1, 1), "m", report, paths).figures == {paths[0]: 2}


@pytest.mark.parametrize(
    ("shares", "expected"), [((1, 1, 0.99), "At least 3x"), ((1, 0.98, 1), "1x; misses at 2x")]
)
def test_capacity_ends_at_the_first_load_that_misses(shares, expected):
    assert describe_capacity(dict(enumerate(shares, start=1))) == expected


def test_bad_input_is_named(run_compare, tmp_path):
    result = run_compare("--case=absent")
    assert (result.exit_code, "'absent'" in result.output) == (2, True)
    result = run_compare("--simulate", "--load-factor=-1")
    assert (result.exit_code, "the load factor is -1" in result.output) == (2, True)
    (tmp_path / "r.jsonl").write_text('\n{"case": "c"')
    assert "r.jsonl: line 2" in run_compare().output


def test_shipped_suite_has_valid_scenarios():
    suite = load_suite(Path(__file__).parents[2] / "scenarios" / "suites" / "results.toml")
    scenarios = {
        case.name: msgspec.convert(build_scenario_table(case), Scenario) for case in suite.cases
    }
    workload = scenarios["many-tenants"].workload
    assert (workload.tenants, workload.requests_per_s) == (1800, 300)
