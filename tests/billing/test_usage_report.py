"""`hearthline usage report`."""

import csv
import io
import json

from click.testing import CliRunner

from hearthline.cli.usage import command


def test_report_totals_a_period_and_keeps_names_as_text(tmp_path):
    def format_row(finished_at, completion_tokens, **fields):
        row = {"request_id": "r", "tenant": "007", "model": "=1+1", "node_id": "home"}
        row |= {"status": "completed", "finished_at": finished_at}
        return json.dumps(row | {"completion_tokens": completion_tokens} | fields)

    path = tmp_path / "usage.jsonl"
    rows = [
        format_row(86_399, 1),
        format_row(86_400, 25, cost_nano_usd=7),
        format_row(172_800, 1000),
    ]
    rows += [format_row(90_000, 75, is_adjustment=True), "", ""]
    path.write_text("\r\n".join(rows), encoding="utf-8-sig")
    arguments = ["report", str(path), "--from", "1970-01-02", "--to", "1970-01-03T02:00+02:00"]
    table = CliRunner().invoke(command, arguments).stdout.splitlines()
    assert [line.split() for line in table[1:]] == [
        [group, name, "1", "0", "0", "100", "0", "7"]
        for group, name in (("tenant", "007"), ("home", "home"))
    ]
    output = CliRunner().invoke(command, [*arguments, "--csv", "--by=tenant", "--by=model"]).stdout
    assert [row["name"] for row in csv.DictReader(io.StringIO(output))] == ["'007", "'=1+1"]
    path.write_text(format_row(0, 1) + '\n{"request_id')
    assert "line 2" in str(CliRunner().invoke(command, ["report", str(path)]).exception)
