"""The ledger's commands on an entry and two neighbouring metros. The tests run in order."""

import asyncio
import csv
import io
import json
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import msgspec
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from hearthline.cli import main
from hearthline.protocol.home_calls import LogPage, LogRecord
from hearthline.protocol.messages import PROTOCOL_VERSION, GpuInfo, Hello, Reserve
from hearthline.protocol.peer_messages import Call, Reply
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.scenario import Metro
from tests.support.cluster import start_cluster
from tests.support.mock_node import run_mock_node
from tests.support.operations import (
    TWO_METROS,
    administer_cluster,
    invoke_command,
    read_metrics,
)
from tests.support.sdk import build_chat_request, build_response_request
from tests.support.waiting import wait_for_result, wait_until

WEST_INDEX, EAST_INDEX, SECOND_EAST_INDEX, ENTRY_INDEX = range(4)
EAST_HOME, WEST_HOME = "east-node-0", "west-node-0"
OUTPUT_TOKENS = 150


def start_fleet(directory):
    metros = (
        Metro(name="west", nodes=1, routers=1),
        Metro(name="east", nodes=1, routers=2),
        Metro(name="entry", nodes=0, routers=1),
    )
    scenario = replace(TWO_METROS, metros=metros, forwarding=True)
    return start_cluster(directory, scenario=scenario)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_fleet(tmp_path_factory.mktemp("ledger")) as cluster:
        yield cluster


@pytest.fixture
def unused_cluster(tmp_path_factory):
    """The other tests' cancelled requests are billed, and so paid, only later."""
    with start_fleet(tmp_path_factory.mktemp("unused")) as cluster:
        yield cluster


def read_report(cluster):
    text = administer_cluster(cluster, "payout", "report", "--csv").stdout
    return {row["home"]: row for row in csv.DictReader(io.StringIO(text))}


def sum_column(report, name):
    return sum(Decimal(row[name]) for row in report.values())


def run_streams(cluster, router_indexes):
    def run_stream(router_index):
        with cluster.create_client(router_index) as client:
            request = build_chat_request(OUTPUT_TOKENS, stream=True)
            return list(client.chat.completions.create(**request))

    with ThreadPoolExecutor(len(router_indexes)) as executor:
        list(executor.map(run_stream, router_indexes))


def test_work_through_every_router_counts_once(cluster, tmp_path):
    started_at = time.monotonic()
    run_streams(cluster, [EAST_INDEX, SECOND_EAST_INDEX, WEST_INDEX, ENTRY_INDEX] * 2)
    wall_s = time.monotonic() - started_at
    path = tmp_path / "usage.jsonl"

    def export_records():
        administer_cluster(cluster, "usage", "export", path)
        return len(lines := path.read_text().splitlines()) == 8 and list(map(json.loads, lines))

    gpu_s = sum(record["gpu_ms"] for record in wait_until(export_records, interval_s=0.5)) / 1000
    # The archiver pays for a usage record just after it has written it.
    wait_until(lambda: sum_column(read_report(cluster), "completion_tokens") >= 8 * OUTPUT_TOKENS)
    report = wait_until(lambda: sum_column(r := read_report(cluster), "attempts") == 8 and r)
    assert sum_column(report, "completion_tokens") == 8 * OUTPUT_TOKENS
    assert all(float(row["busy_s"]) <= wall_s + 0.2 for row in report.values())
    assert sum_column(report, "busy_s") > 1
    assert sum_column(report, "energy_wh") > 0
    assert gpu_s == pytest.approx(float(sum_column(report, "busy_s")), rel=0.25)
    assert {row["pay_usd"] for row in report.values()} == {""}
    for router in cluster.description.routers:
        metrics = read_metrics(router).items()
        assert sum(n for key, n in metrics if key[0] == "hearthline_stream_results_total") == 2
    status = administer_cluster(cluster, "status").stdout
    assert "no streams" not in status
    assert "30 days" in status


async def test_home_that_refuses_work_earns_nothing(cluster):
    rates = "--available-hour", "3600", "--completion-million", "1000"
    administer_cluster(cluster, "payout", "set-rates", *rates)
    async with run_mock_node(cluster, "1e9", is_pulling=False) as mock:
        await wait_for_result(lambda: mock.list_received(Reserve))
        earlier_s = float(read_report(cluster)[EAST_HOME]["paid_available_s"])

        async def read_paid_report():
            report = await asyncio.to_thread(read_report, cluster)
            return (
                "'1e9" in report
                and float(report[EAST_HOME]["paid_available_s"]) > earlier_s + 3
                and report
            )

        report = await wait_for_result(read_paid_report, 0.5)
    assert report["'1e9"]["pay_usd"] == "0.000000"
    row = report[EAST_HOME]
    expected_usd = Decimal(row["paid_available_s"]) + Decimal(row["completion_tokens"]) / 1000
    assert Decimal(row["pay_usd"]) == expected_usd


def test_homeowner_and_operator_read_the_same_ledger(cluster):
    path = cluster.state_directory / EAST_HOME / "node.toml"
    earnings = json.loads(invoke_command("node", "earnings", "--config", path, "--json").stdout)
    details = json.loads(administer_cluster(cluster, "home", "show", EAST_HOME, "--json").stdout)
    tokens = int(read_report(cluster)[EAST_HOME]["completion_tokens"])
    assert sum(each["completion_tokens"] for each in earnings["statements"]) == tokens
    assert sum(each["completion_tokens"] for each in details["hours"]) == tokens
    assert "for availability" in invoke_command("node", "earnings", "--config", path).stdout
    assert MODEL in administer_cluster(cluster, "home", "show", EAST_HOME).stdout
    logs = administer_cluster(cluster, "home", "logs", WEST_HOME, "--since", "1h").stdout
    assert "agent INFO engine health changed" in logs
    assert "watchdog INFO power budget confirmed" in logs


async def test_home_cannot_control_the_operators_terminal(cluster):
    text = "a\x1b[2J\n\x9b\u202eb"
    async with run_mock_node(cluster, "old") as mock:
        arguments = "home", "logs", "old"
        result = await asyncio.to_thread(administer_cluster, cluster, *arguments, exit_code=1)
        assert "too old" in result.output
        assert not mock.list_received(Call)
        gpus = [GpuInfo(text, 100, 1, model_version=text)]
        mock.hello = Hello(PROTOCOL_VERSION, PROTOCOL_VERSION, gpus, mock.hello.states)
        mock.hello = replace(mock.hello, profile=text, accepts_calls=True)
        mock.received.clear()
        mock.writer.close()
        await wait_for_result(lambda: mock.received)
        reading = asyncio.create_task(asyncio.to_thread(administer_cluster, cluster, *arguments))
        (call,) = await wait_for_result(lambda: mock.list_received(Call))
        page = LogPage([LogRecord(0, text, text, text)])
        mock.send(Reply(call.handle, msgspec.msgpack.encode(page)))
        outputs = [(await reading).stdout]
        for arguments in ("show", "old"), ("list",):
            outputs.append(
                (await asyncio.to_thread(administer_cluster, cluster, "home", *arguments)).stdout
            )
    for output in outputs:
        assert r"a\x1b[2J\n\x9b\u202eb" in output
        assert output.replace("\n", "").isprintable()


def test_reclaim_ranks_its_home_first(cluster):
    with cluster.create_client(ENTRY_INDEX) as client:
        stream = client.chat.completions.create(**build_chat_request(5000, stream=True))
        next(stream)
        (node,) = wait_until(lambda: len(nodes := cluster.find_active_nodes()) == 1 and nodes)
        cluster.set_power(node.id, 0)
        with pytest.raises(Exception, match="incomplete"):
            list(stream)
        client.post(
            f"/chat/completions/{stream.response.headers['x-request-id']}/cancel", cast_to=object
        )
    cluster.set_power(node.id, node.full_draw_watts)
    entry = cluster.description.routers[ENTRY_INDEX]
    assert read_metrics(entry)["hearthline_stream_results_total", "cut"] == 1
    arguments = "home", "list", "--sort", "missed", "--limit", "1"
    _, row = administer_cluster(cluster, *arguments).stdout.splitlines()
    assert node.id in row
    assert "1 reclaimed" in row
    wait_until(lambda: read_report(cluster)[node.id]["reclaimed"] == "1")


def test_status_shows_flex_work(cluster):
    with cluster.create_client(WEST_INDEX) as client:
        request = build_response_request(5000, background=True, service_tier="flex")
        response_ids = [client.responses.create(**request).id for _ in range(3)]
        pattern = r"(?s)Fleet.*Flex: +3 unfinished requests, [123] running.*Homes: +[01] idle"
        wait_until(lambda: re.search(pattern, administer_cluster(cluster, "status").stdout))
        for response_id in response_ids:
            client.responses.cancel(response_id)


def test_router_that_stops_loses_nothing_and_one_that_is_killed_doubles_nothing(unused_cluster):
    cluster = unused_cluster
    run_streams(cluster, [EAST_INDEX, SECOND_EAST_INDEX] * 2)
    _, first, second, _ = cluster.description.routers
    process = cluster.find_router_process(second.id)
    process.send_signal(signal.SIGINT)
    cluster.wait_for_exit(process, 10)
    expected_tokens = 4 * OUTPUT_TOKENS
    wait_until(lambda: sum_column(read_report(cluster), "completion_tokens") == expected_tokens)
    cluster.kill_member("router", first.id)
    cluster.restart_member("router", first.id)
    arguments = ["payout", "report", "--state-dir", str(cluster.state_directory)]
    wait_until(lambda: CliRunner().invoke(main, arguments).exit_code == 0, interval_s=0.3)
    assert sum_column(read_report(cluster), "completion_tokens") == expected_tokens


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (("payout", "report", "--month", "2027-13"), "such as 2027-01"),
        (("payout", "set-rates", "--prompt-million", "-1"), "expected 0 to"),
        (("payout", "set-rates", "--prompt-million", "1", "--model", "typo"), MODEL),
        (("home", "logs", EAST_HOME, "--since", "1y"), "such as 90s"),
    ],
)
def test_invalid_argument_is_named(cluster, arguments, expected):
    assert expected in administer_cluster(cluster, *arguments, exit_code=2).output
