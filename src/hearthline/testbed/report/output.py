"""Delivery of a report to the terminal and to files."""

import json
from pathlib import Path

import click

from hearthline.config import ConfigError
from hearthline.testbed.report.figures import Report
from hearthline.testbed.report.page import render_page
from hearthline.testbed.report.terminal import print_summary


def publish_report(report: Report, path: Path | None) -> None:
    """Print the summary. With `path`, also write the JSON there and the HTML page beside it."""
    print_summary(report)
    if path is None:
        return
    json_path = path.with_suffix(".json") if path.suffix == ".html" else path
    page_path = path.with_suffix(".html")
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        json_path.write_text(json.dumps(report, indent=1, allow_nan=False) + "\n", "utf-8")
        if json_path.is_file():  # Not for a device or a pipe.
            page_path.write_text(render_page(report), "utf-8")
            click.echo(f"Wrote {json_path} and {page_path}")
    except OSError as error:
        raise ConfigError(f"cannot write the report: {error}") from error
