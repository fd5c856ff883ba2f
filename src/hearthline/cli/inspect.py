"""`hearthline inspect`."""

import datetime

import click

from hearthline.cli import _admin
from hearthline.cli._admin import MetroClient
from hearthline.config import ConfigError
from hearthline.protocol.request_ids import parse_metro
from hearthline.router.admin.schema import RequestHistory


@click.command()
@click.argument("request_id")
@_admin.json_option
@_admin.metro_options
def command(metros: list[MetroClient], request_id: str, as_json: bool) -> None:
    """Show one request's attempts and outcome, without its text."""
    metro_name = parse_metro(request_id)
    if not metro_name:
        raise ConfigError(f"{request_id!r} is not a request ID, expected req_METRO_DIGITS")
    metro = _admin.find_metro(metros, metro_name)
    history = metro.call_any_router(f"/requests/{request_id}", RequestHistory)
    if as_json:
        _admin.print_json(history)
    else:
        _print_history(history)


def _print_history(history: RequestHistory) -> None:
    def format_elapsed(wall_time: float | None) -> str:
        return f"+{wall_time - history.created_at:.3f} s" if wall_time else ""

    parts = ", ".join(f"{name} {ms}" for name, ms in history.first_token_parts_ms.items())
    created_at = datetime.datetime.fromtimestamp(history.created_at, datetime.UTC)
    _admin.print_table(
        [
            ("Request", history.request_id),
            ("Tenant", history.tenant),
            ("Model", f"{history.model!r}, {history.mode}, deadline {history.deadline_ms} ms"),
            ("Prompt", f"{history.prompt_tokens} tokens" if history.prompt_tokens else "unknown"),
            ("Accepted", created_at.isoformat(timespec="milliseconds")),
            ("Status", history.status + (f" at {history.owner}" if history.owner else "")),
            ("First token", f"{history.first_token_ms} ms: {parts}" if parts else "not recorded"),
        ]
    )
    click.echo()
    earlier_rows = [
        (item.attempt, item.node_id, format_elapsed(item.abandoned_at), f"abandoned: {item.cause}")
        for item in history.abandoned_attempts
    ]
    ended = format_elapsed(history.finished_at)
    last_row = (history.attempt, history.node_id or "", ended, history.status)
    _admin.print_table([("ATTEMPT", "HOME", "ENDED", "RESULT"), *earlier_rows, last_row])
