"""Trace files, generated traces, load factors and request bodies."""

import gzip
import itertools
import json
import statistics
from collections import Counter

import pytest
import tomli_w
import zstandard
from click.testing import CliRunner
from hypothesis import given, settings
from hypothesis import strategies as st

from hearthline.cli import main
from hearthline.config import ConfigError
from hearthline.testbed.scenario import Burst, Workload, load_scenario
from hearthline.testbed.workload.bodies import build_body, plan_requests
from hearthline.testbed.workload.generator import generate_trace
from hearthline.testbed.workload.scaling import scale_trace
from hearthline.testbed.workload.schedule import build_rows
from hearthline.testbed.workload.trace import TraceRow, read_trace, write_trace
from tests.support.histories import create_scenario_table

HEADER = "arrival_ms,metro,tenant,conversation,prompt_tokens,output_tokens,stream\n"
TRACE = HEADER + "20.5,m,Zoë,c1,100,10,1\n5,m,t,,200,20,0\n"
ROWS = [TraceRow(5, "m", "t", "", 200, 20, False), TraceRow(20.5, "m", "Zoë", "c1", 100, 10, True)]


def write_scenario(directory, **keys):
    path = directory / "scenario.toml"
    path.write_text(tomli_w.dumps(create_scenario_table(**keys)))
    return path


def generate_rows(duration_s=60, seed=1, **keys):
    return generate_trace(Workload(**{"requests_per_s": 200} | keys), {"m": 1}, duration_s, seed)


def build_messages(rows):
    return [json.loads(build_body(r, "model", r.label))["messages"] for r in plan_requests(rows, 1)]


def join_contents(messages):
    return "".join(message["content"] for message in messages)


@pytest.mark.parametrize(
    "content",
    [
        TRACE.encode(),
        gzip.compress(TRACE.encode(), mtime=0),
        TRACE.replace("\n", "\r\n").encode("utf-8-sig"),
        TRACE.replace(",", ";").encode(),
        TRACE.replace(",", "\t").encode(),
        TRACE.replace(",", " , ").replace("\n", ",,\n,,,\n").encode(),
        ("Export of Monday\n\n" + TRACE.replace(HEADER, HEADER.upper())).encode(),
        TRACE.replace(",1\n", ",TRUE\n").replace("200", '"200.0"').encode(),
    ],
    ids=["plain", "gzip", "windows", "semicolons", "tabs", "padded", "title", "typed"],
)
def test_trace_is_read_as_spreadsheets_save_it(tmp_path, content):
    (tmp_path / "trace").write_bytes(content)
    assert read_trace(tmp_path / "trace", ["m"]) == ROWS


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (b"", "no header row"),
        (HEADER.encode(), "no rows"),
        (TRACE.replace(",stream", "").encode(), r"row 1: .*\['stream'\]"),
        (TRACE.replace("\n5,m", "\n5,x").encode(), "row 3: `metro` is 'x'"),
        (TRACE.replace("\n5,", "\n-5,").encode(), "row 3: `arrival_ms` is '-5'"),
        (TRACE.replace("\n5,", "\nnan,").encode(), "row 3: `arrival_ms` is 'nan'"),
        (TRACE.replace("100", '"1,000"').encode(), "row 2: `prompt_tokens` is '1,000'"),
        (TRACE.replace("100", "1.000").encode(), "row 2: `prompt_tokens` is '1.000'"),
        (TRACE.replace("100", "1,000").encode(), "row 2: has 8 cells"),
        (TRACE.replace(",10,", ",20000,").encode(), "row 2: `output_tokens`"),
        (TRACE.replace(",0\n", ",2\n").encode(), "row 3: `stream` is '2'"),
        (TRACE.replace(",0\n", "\n").encode(), "row 3: has 6 cells"),
        (TRACE.encode("utf-16"), "not UTF-8"),
        (gzip.compress(TRACE.encode(), mtime=0)[:-12], "ended before"),
    ],
    ids=lambda value: "file" if isinstance(value, bytes) else None,
)
def test_trace_error_names_the_file_the_row_and_the_cause(tmp_path, content, expected):
    (tmp_path / "trace").write_bytes(content)
    with pytest.raises(ConfigError, match=f"trace: .*{expected}"):
        read_trace(tmp_path / "trace", ["m"])


def test_generated_lengths_follow_the_public_trace():
    rows = generate_rows(duration_s=200)
    prompts, outputs = [r.prompt_tokens for r in rows], [r.output_tokens for r in rows]
    assert len(rows) == pytest.approx(40_000, rel=0.02)
    assert statistics.mean(prompts) == pytest.approx(1237, rel=0.03)
    assert statistics.mean(outputs) == pytest.approx(222, rel=0.03)
    assert statistics.quantiles(prompts, n=100)[-1] == pytest.approx(4122, rel=0.01)
    assert statistics.correlation(prompts, outputs) == pytest.approx(-0.17, abs=0.03)
    tenant_counts = Counter(row.tenant for row in rows)
    assert tenant_counts["tenant-1"] / tenant_counts["tenant-4"] == pytest.approx(4, rel=0.1)


def test_generator_is_seeded():
    assert generate_rows(5) == generate_rows(5) != generate_rows(5, seed=2)


def test_follow_ups_extend_their_conversation_at_a_steady_rate():
    rows = generate_rows(duration_s=200, requests_per_s=100, follow_up_share=1 / 3)
    assert sum(row.arrival_ms < 20_000 for row in rows) == pytest.approx(2000, rel=0.08)
    late = [request for request in plan_requests(rows, 1) if request.row.arrival_ms > 60_000]
    follow_ups = [request for request in late if request.earlier_turns]
    assert len(follow_ups) / len(late) == pytest.approx(1 / 3, abs=0.02)
    assert all(sum(r.earlier_turns[-1]) < r.row.prompt_tokens <= 16_384 for r in follow_ups)


def test_burst_and_hot_metro_add_load():
    workload = Workload(100, {"b": 3}, bursts=(Burst(10, 400, metro="a", tenant="hot"),))
    rows = generate_trace(workload, {"a": 1, "b": 1}, 60, 1)
    assert [(r.arrival_ms, r.metro) for r in rows if r.tenant == "hot"] == [(10_000, "a")] * 400
    assert sum(row.metro == "b" for row in rows) == pytest.approx(9000, rel=0.05)


@pytest.mark.parametrize("load_factor", [0.3, 1.5, 3])
def test_load_factor_keeps_bursts_and_turn_spacing_and_repeats_no_prefix(load_factor):
    rows = generate_rows(requests_per_s=50, follow_up_share=0.3, bursts=(Burst(30, 600),))
    scaled = scale_trace(rows, load_factor, 1)
    assert len(scaled) == pytest.approx(len(rows) * load_factor, rel=0.03)
    burst_count = sum(abs(row.arrival_ms - 30_000) < 1 for row in scaled)
    assert burst_count == pytest.approx(600 * load_factor, rel=0.15)

    def list_turn_patterns(trace):
        ordered = sorted((r for r in trace if r.conversation), key=lambda r: r.conversation)
        return {
            tuple((round(r.arrival_ms - turns[0].arrival_ms), r.prompt_tokens) for r in turns)
            for _, group in itertools.groupby(ordered, key=lambda r: r.conversation)
            for turns in [list(group)]
        }

    assert list_turn_patterns(scaled) <= list_turn_patterns(rows)
    owners = {}
    for index, (row, messages) in enumerate(zip(scaled, build_messages(scaled), strict=True)):
        owner = row.conversation or index
        assert owners.setdefault(join_contents(messages)[:16], owner) == owner


@pytest.mark.parametrize(("trace_s", "expected_count"), [(5, 1000), (30, 2000)])
def test_load_factor_keeps_the_duration(tmp_path, trace_s, expected_count):
    lines = (f"{10 * index},m,t,,10,10,1\n" for index in range(100 * trace_s))
    (tmp_path / "trace.csv").write_text(HEADER + "".join(lines))
    rows = build_rows(load_scenario(write_scenario(tmp_path, duration_s=10, trace="trace.csv")), 2)
    assert len(rows) == expected_count
    assert rows[-1].arrival_ms == pytest.approx(min(trace_s, 10) * 1000, abs=20)


@pytest.mark.parametrize("load_factor", [0, -1, float("nan"), 1e9])
def test_impossible_load_factor_is_refused(tmp_path, load_factor):
    scenario = load_scenario(write_scenario(tmp_path, workload={"requests_per_s": 10}))
    with pytest.raises(ConfigError, match="load"):
        build_rows(scenario, load_factor)


@settings(derandomize=True, max_examples=50, deadline=None)
@given(st.lists(st.tuples(st.integers(1, 16_384), st.integers(1, 2000)), min_size=1, max_size=6))
def test_each_turn_has_its_exact_size_and_extends_the_one_before(lengths):
    conversation = build_messages([TraceRow(0, "m", "t", "c", *each, True) for each in lengths])
    sizes = [len(join_contents(messages).encode()) for messages in conversation]
    assert sizes == [4 * prompt_tokens for prompt_tokens, _ in lengths]
    for earlier, later in itertools.pairwise(conversation):
        assert later[-1]["role"] == "user"
        if len(join_contents(later)) > len(join_contents(earlier)):
            assert later[: len(earlier)] == earlier


def test_rows_of_one_tenant_and_prefix_share_only_their_system_message(tmp_path):
    lines = ["0,m,t,,90,5,1,p,60", "1,m,t,c,70,5,1,p,60", "2,m,t,c,99,5,1,p,60"]
    lines += ["3,m,u,,90,5,1,p,60", "4,m,t,,90,5,1,q,60", "5,m,t,,90,5,1,,0", "6,m,t,,90,5,1"]
    header = HEADER.replace("\n", ",prefix,prefix_tokens\n")
    (tmp_path / "trace").write_text(header + "\n".join(lines))
    rows = read_trace(tmp_path / "trace", ["m"])
    write_trace(tmp_path / "copy", rows)
    assert read_trace(tmp_path / "copy", ["m"]) == rows
    single, first, second, *others = prompts = build_messages(rows)
    assert [len(join_contents(each)) for each in prompts] == [4 * r.prompt_tokens for r in rows]
    assert (single[0]["role"], len(single[0]["content"])) == ("system", 240)
    assert single[0] == first[0] and single[1]["content"][:12] != first[1]["content"][:12]
    assert second[:2] == first
    assert len({join_contents(each)[:12] for each in (single, *others)}) == 5
    assert [each[0]["role"] for each in others] == ["system", "system", "user", "user"]


@pytest.mark.parametrize("cell", ["", "91", "x"])
def test_prefix_needs_a_size_within_the_prompt(tmp_path, cell):
    header = HEADER.replace("\n", ",prefix,prefix_tokens\n")
    (tmp_path / "trace").write_text(f"{header}0,m,t,,90,5,1,p,{cell}\n")
    with pytest.raises(ConfigError, match=f"row 2: `prefix_tokens` is '{cell}'"):
        read_trace(tmp_path / "trace", ["m"])


def test_each_assistant_has_one_system_prompt_before_its_questions():
    rows = generate_rows(profile="assistants")
    sizes = {(row.tenant, row.prefix, row.prefix_tokens) for row in rows}
    assert len(sizes) == 20 and all(1000 <= size <= 8000 for _, _, size in sizes)
    question_tokens = statistics.median(row.prompt_tokens - row.prefix_tokens for row in rows)
    assert question_tokens == pytest.approx(486, rel=0.05)


def test_loops_of_a_tenant_grow_within_the_context_at_its_rate(tmp_path):
    tenant = {"name": "t", "requests_per_s": 100, "prefix_tokens": 500, "prompt_tokens": 100}
    tenant |= {"turns": [5, 15], "added_tokens": 30, "output_tokens": 20, "think_time_s": 0.1}
    rows = build_rows(load_scenario(write_scenario(tmp_path, duration_s=110, tenants=[tenant])))
    assert sum(row.arrival_ms >= 10_000 for row in rows) == pytest.approx(10_000, rel=0.1)
    for request in plan_requests(rows, 1):
        assert request.row.prompt_tokens == 600 + 50 * len(request.earlier_turns)
    keys = {"tenants": [tenant], "engines": {"context_tokens": 800}}
    rows = build_rows(load_scenario(write_scenario(tmp_path, **keys)))
    assert max(row.prompt_tokens for row in rows) == 750


def test_prompt_compresses_like_prose():
    (messages,) = build_messages([TraceRow(0, "m", "t", "", 1000, 1, True)])
    assert 1.9 < 4000 / len(zstandard.compress(join_contents(messages).encode(), 1)) < 2.7


def test_trace_command_samples_an_azure_file(tmp_path):
    lengths_path, output_path = tmp_path / "azure.csv", tmp_path / "trace.csv.gz"
    lengths_path.write_text("TIMESTAMP,ContextTokens,GeneratedTokens\n2023-11-16,70,7\n,80,8\n")
    scenario_path = write_scenario(tmp_path, workload={"requests_per_s": 1})
    arguments = ["trace", str(scenario_path), "--lengths", str(lengths_path), "--output"]
    assert CliRunner().invoke(main, [*arguments, str(output_path)]).exit_code == 0
    rows = read_trace(output_path, ["m"])
    assert {(row.prompt_tokens, row.output_tokens) for row in rows} == {(70, 7), (80, 8)}
    assert "would overwrite" in CliRunner().invoke(main, [*arguments, str(lengths_path)]).output
