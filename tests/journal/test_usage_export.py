"""An export across a restore or a replacement of the journal, through the real admin routes."""

import asyncio
import csv
import io
import json

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from click.testing import CliRunner

from hearthline.cli.usage import command
from hearthline.router.admin.application import convert_errors
from hearthline.router.admin.usage_routes import list_usage_routes
from hearthline.runtime import Runtime
from hearthline.store import keys
from hearthline.store.interface import Transaction
from tests.support.records import (
    batch_usage,
    build_id,
    build_work,
    finish_request,
    list_keys,
    read_all_entries,
    restore_entries,
)


@pytest.fixture
async def export_usage(store, tmp_path):
    application = web.Application(middlewares=[convert_errors])
    application.add_routes(list_usage_routes(store, "denver", Runtime()))
    config_path, path = tmp_path / "admin.toml", tmp_path / "usage.jsonl"
    (tmp_path / "token").write_text("token" * 5)

    async def export_usage():
        arguments = ["export", str(path), "--admin-config", str(config_path)]
        result = await asyncio.to_thread(CliRunner().invoke, command, arguments)
        return result, [json.loads(line)["request_id"] for line in path.read_text().splitlines()]

    async with TestServer(application) as server:
        metro = f'{{name = "denver", admin_urls = ["http://127.0.0.1:{server.port}"]}}'
        config_path.write_text(f'token_path = "token"\nmetros = [{metro}]')
        yield export_usage


async def write_batches(journal, store, indexes):
    for index in indexes:
        await finish_request(journal, build_work(build_id(index)))
        await batch_usage(store)


@pytest.mark.parametrize("later_count", [1, 3, 6, 20])
@pytest.mark.parametrize("is_bootstrap", [False, True])
async def test_restore_skips_and_repeats_no_record(
    journal, store, export_usage, is_bootstrap, later_count
):
    empty = await read_all_entries(store)
    await write_batches(journal, store, range(3))
    await finish_request(journal, build_work(build_id(3)))
    backup = await read_all_entries(store)
    await write_batches(journal, store, range(4, 7))
    assert (await export_usage())[0].exit_code == 0

    await restore_entries(store, empty if is_bootstrap else backup)
    await write_batches(journal, store, range(7, 7 + later_count))
    result, request_ids = await export_usage()
    assert request_ids == list(map(build_id, range(7 + later_count)))
    assert result.exit_code == 1 and "restored or replaced" in result.stderr
    result, repeated_ids = await export_usage()
    assert (result.exit_code, repeated_ids) == (0, request_ids)


async def test_corrupt_batch_is_reported_and_kept(journal, store, export_usage):
    await write_batches(journal, store, range(3))
    key = (await list_keys(store, keys.USAGE_BATCH))[1]
    await store.transact(Transaction(puts=[(key, b"\x01\xc1")]))
    result, request_ids = await export_usage()
    assert request_ids == [build_id(0), build_id(2)]
    assert result.exit_code == 1 and "1 corrupt batches" in result.stderr
    assert await list_keys(store, keys.CORRUPT) == [keys.CORRUPT + key]


def test_report_totals_a_period_and_keeps_names_as_text(tmp_path):
    def format_row(finished_at, completion_tokens, **fields):
        row = {"request_id": "r", "tenant": "007", "model": "=1+1", "node_id": "home"}
        row |= {"status": "completed", "finished_at": finished_at}
        return json.dumps(row | {"completion_tokens": completion_tokens} | fields)

    path = tmp_path / "usage.jsonl"
    rows = [format_row(86_399, 1), format_row(86_400, 25), format_row(172_800, 1000)]
    rows += [format_row(90_000, 75, is_adjustment=True), "", ""]
    path.write_text("\r\n".join(rows), encoding="utf-8-sig")
    arguments = ["report", str(path), "--from", "1970-01-02", "--to", "1970-01-03T02:00+02:00"]
    table = CliRunner().invoke(command, arguments).stdout.splitlines()
    assert [line.split() for line in table[1:]] == [
        [group, name, "1", "0", "0", "100", "0"]
        for group, name in (("tenant", "007"), ("home", "home"))
    ]
    output = CliRunner().invoke(command, [*arguments, "--csv", "--by=tenant", "--by=model"]).stdout
    assert [row["name"] for row in csv.DictReader(io.StringIO(output))] == ["'007", "'=1+1"]
    path.write_text(format_row(0, 1) + '\n{"request_id')
    assert "line 2" in str(CliRunner().invoke(command, ["report", str(path)]).exception)
