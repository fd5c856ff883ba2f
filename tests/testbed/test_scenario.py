"""Scenario files, and the plans that they determine."""

from collections import Counter
from pathlib import Path

import pytest
import tomli_w

from hearthline.config import ConfigError
from hearthline.testbed.plan import LinkState, build_plan
from hearthline.testbed.scenario import load_scenario
from hearthline.testbed.workload.schedule import build_rows
from tests.support.histories import GPU_CLASS, create_plan, create_scenario_table

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"


def create_events(**keys):
    return {"events": [{"at_s": 1, "action": "kill", **keys}]}


SHIPPED_PATHS = [*SCENARIO_DIRECTORY.glob("*.toml"), *SCENARIO_DIRECTORY.glob("peak/*.toml")]


@pytest.mark.parametrize("path", sorted(SHIPPED_PATHS), ids=lambda p: f"{p.parent.name}/{p.stem}")
def test_shipped_scenario_has_a_plan_and_a_load(path):
    scenario = load_scenario(path)
    assert scenario.name == path.stem
    assert build_plan(scenario).homes
    assert build_rows(scenario, 0.1)


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        ({"durations": 1}, "unknown field `durations`"),
        ({"duration_s": float("inf")}, "duration_s"),
        ({"duration_s": float("nan")}, "duration_s"),
        ({"warmup_s": 200}, "warmup_s"),
        ({"metros": [{"name": "m", "nodes": 1, "sites": 2}]}, "site 0 of m has a majority"),
        (create_events(role="site", site=1), "has the sites 0 to 0"),
        (create_events(role="router", site=0), "`site` is for the role 'site'"),
        (create_events(role="site", action="degrade_link"), "'site' needs an action"),
        ({"links": {"gray_share": 2}}, "links.gray_share"),
        ({"links": {"rtt_ms": [45, 10]}}, "rtt_ms"),
        ({"links": {"rtt_ms": [1, 2, 3]}}, "links.rtt_ms"),
        ({"gpu_classes": [GPU_CLASS | {"share": 0.5}]}, "sum to 0.5"),
        ({"metros": [{"name": "m", "nodes": 1}] * 2}, "'m' twice"),
        ({"metros": [{"name": "m", "nodes": 0}]}, r"metros\[0\].nodes"),
        ({"trace": "a.csv", "workload": {"requests_per_s": 1}}, "both set"),
        ({"workload": {"requests_per_s": 1, "metro_load_factors": {"x": 2}}}, "metro 'x'"),
        ({"metros": [{"name": "m", "nodes": 1, "traffic_share": 0.5}]}, "traffic_share"),
        (
            {"metros": [{"name": "m", "nodes": 1}, {"name": "e", "nodes": 0, "traffic_share": 1}]},
            "forwarding",
        ),
        ({"tenants": [{"name": "t", "prompt_tokens": [9, 1]}]}, "prompt_tokens"),
        ({"tenants": [{"name": "t", "output_tokens": 99_999}]}, "output_tokens"),
        ({"engines": {"rate_spread": 1}}, "engines.rate_spread"),
        (create_events(redraw_targets=True), "every_s"),
        (create_events(action="explode"), r"events\[0\].action"),
        (create_events(metro="x"), r"events\[0\].metro"),
        (create_events(at_s=201), r"events\[0\].at_s"),
        (create_events(role="router", count=3), r"events\[0\].count"),
        (create_events(share=0.5, count=1), "both set"),
        (create_events(loss=0.1), "`loss` is for the action 'degrade_link'"),
        (create_events(action="reclaim", role="router"), "`role`"),
    ],
)
def test_error_names_the_file_and_the_key(tmp_path, keys, expected):
    path = tmp_path / "bad.toml"
    path.write_text(tomli_w.dumps(create_scenario_table(**keys)))
    with pytest.raises(ConfigError, match=f"bad.toml: .*{expected}"):
        load_scenario(path)


def test_trace_is_relative_to_the_scenario_and_tables_are_optional(tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text(tomli_w.dumps(create_scenario_table(trace="requests.csv")))
    scenario = load_scenario(path)
    assert scenario.trace == tmp_path / "requests.csv"
    assert not scenario.needs_link_emulation
    assert build_plan(scenario).homes["m-node-0"].link == LinkState()


@pytest.mark.parametrize("seed", range(3))
def test_reference_plan_matches_its_shares_exactly(seed):
    plan = build_plan(load_scenario(SCENARIO_DIRECTORY / "reference.toml", seed))
    homes = plan.homes.values()
    gpu_counts = Counter(gpu.name for home in homes for gpu in home.gpus)
    assert [count for _, count in sorted(gpu_counts.items())] == [75, 150, 125, 110, 40]
    assert sum(len(home.gpus) == 2 for home in homes) == 100
    assert [home.link.rtt_ms for home in homes if home.is_gray] == [300] * 8
    assert all(10 <= home.link.rtt_ms <= 45 for home in homes if not home.is_gray)
    assert len({fault.target_id for fault in plan.faults}) == 60
    assert [fault.start_s for fault in plan.faults] == list(range(40, 100))


def test_plan_depends_on_the_seed_and_not_on_later_events():
    keys = {"links": {"rtt_ms": [10, 45]}, **create_events(count=2)}
    plan = create_plan(**keys)
    extended = create_plan(**keys | {"events": keys["events"] + [{"at_s": 5, "action": "pause"}]})
    assert (extended.homes, extended.faults[:2]) == (plan.homes, plan.faults)
    assert create_plan(seed=2, **keys).homes != plan.homes


@pytest.mark.parametrize(("names", "expected"), [("a", ""), ("ab", "b"), ("abcd", "bd")])
def test_neighbours_are_adjacent_on_a_ring(names, expected):
    plan = create_plan(metros=[{"name": name, "nodes": 1} for name in names])
    assert plan.metros["a"].neighbours == tuple(expected)


def test_entry_has_no_neighbours_and_no_home_events():
    metros = [{"name": name, "nodes": count} for name, count in (("a", 1), ("e", 0), ("b", 1))]
    plan = create_plan(metros=metros, **create_events(count=1))
    assert [metro.neighbours for metro in plan.metros.values()] == [("b",), (), ("a",)]
    assert [fault.metro for fault in plan.faults] == ["a", "b"]


@pytest.mark.parametrize("redraw_targets", [False, True])
def test_event_repeats_until_the_end(redraw_targets):
    plan = create_plan(**create_events(every_s=20, for_s=3, redraw_targets=redraw_targets))
    assert [fault.end_s for fault in plan.faults] == list(range(4, 200, 20))
    assert (len({fault.target_id for fault in plan.faults}) > 1) == redraw_targets


def test_second_kill_prefers_a_target_that_is_still_up():
    for seed in range(20):
        plan = create_plan(seed=seed, events=create_events(role="journal")["events"] * 3)
        assert len({fault.target_id for fault in plan.faults}) == 3


def test_event_without_a_metro_applies_to_each_metro():
    metros = [{"name": name, "nodes": 10} for name in "ab"]
    plan = create_plan(metros=metros, **create_events(share=0.01))
    assert [fault.metro for fault in plan.faults] == ["a", "b"]


def test_site_event_targets_every_server_of_one_site():
    metros = [{"name": "m", "nodes": 1, "routers": 5, "sites": 3}]
    plan = create_plan(metros=metros, **create_events(role="site", site=1))
    assert {(fault.role, fault.target_id) for fault in plan.faults} == {
        ("router", "m-router-1"),
        ("router", "m-router-4"),
        ("journal", "m-journal-1"),
    }


def test_extending_scenario_inherits_missing_keys_with_their_own_paths(tmp_path):
    (directory := tmp_path / "faults").mkdir()
    base = create_scenario_table(trace="trace.csv", warmup_s=5)
    (tmp_path / "base.toml").write_text(tomli_w.dumps(base))
    (path := directory / "short.toml").write_text('extends = "../base.toml"\nduration_s = 9')
    scenario = load_scenario(path, seed=4)
    assert (scenario.duration_s, scenario.warmup_s, scenario.seed) == (9, 5, 4)
    assert scenario.trace.resolve() == tmp_path / "trace.csv"
    (tmp_path / "base.toml").write_text('extends = "faults/short.toml"')
    with pytest.raises(ConfigError, match="leads back"):
        load_scenario(path)


def test_scale_multiplies_homes_and_load_but_not_servers():
    scenario = load_scenario(SCENARIO_DIRECTORY / "peak/spike.toml", scale=0.25)
    assert (scenario.metros[0].nodes, scenario.metros[0].routers) == (100, 5)
    assert (scenario.workload.requests_per_s, scenario.workload.bursts[0].count) == (75, 750)
