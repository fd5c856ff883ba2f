"""`hearthline home`."""

import asyncio
import datetime
import itertools
import re
import secrets
import sys
import tomllib
import typing
from pathlib import Path

import click
import tomli_w
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace

from hearthline.cli import _admin, _home_views
from hearthline.cli._admin import MetroClient
from hearthline.cli._errors import convert_errors
from hearthline.cli._registry import apply_change
from hearthline.cli.deploy import root_option
from hearthline.config import ConfigError, load_config
from hearthline.deployment.bundle import HOME_UNITS, RELEASES_DIRECTORY, build_systemd_files
from hearthline.deployment.configs import format_node_config
from hearthline.deployment.fleet_file import DEFAULT_STATE_DIRECTORY
from hearthline.deployment.installer import Installer
from hearthline.node.config import NodeConfig, load_node_config
from hearthline.node.enrolment import decode_token, enrol_home
from hearthline.protocol.enrolment import Token
from hearthline.protocol.home_calls import MAX_LOG_RECORDS, LogRecord
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.protocol.pki.trust import TrustStore
from hearthline.registry.changes import AddToken, DrainHome, ReleaseHome, RevokeHome
from hearthline.registry.models import Quarantine
from hearthline.router.admin.schema import MAX_SHOWN_HOURS, HomeOrder, Overview, RankedHome
from hearthline.router.admin.summaries import rank_homes
from hearthline.runtime import Runtime

_MAX_HOME_COUNT = 1_000_000
_force_option = click.option(
    "--force", is_flag=True, help="Accept an ID that no router has seen since it started."
)


@click.group()
def command() -> None:
    """Enrol, list, inspect, drain and revoke homes."""


@command.command("token")
@click.argument("node_id")
@click.option("--lifetime-s", default=86_400.0, show_default=True, help="At most 90 days.")
@click.option("--hardware", help="Its table in the fleet file, if there are several.")
@_admin.metro_options
def create_token(
    metros: list[MetroClient], node_id: str, lifetime_s: float, hardware: str | None
) -> None:
    """Print a one-time token with which the home NODE_ID enrols. IDs are unique across metros."""
    if len(metros) != 1:
        raise click.UsageError("Name the home's metro with one --metro.")
    (metro,), secret = metros, secrets.token_hex(24)
    fields = {"node_id": node_id, "token_hash": hash_secret(secret), "lifetime_s": lifetime_s}
    change = load_config(None, AddToken, fields | {"metro": metro.name})
    settings = _build_node_config(metro, node_id, hardware)
    roots = x509.load_pem_x509_certificates(_read_roots(metro).encode())
    authority, *others = (root.public_bytes(Encoding.DER) for root in roots)
    apply_change(metros, change)
    click.echo(
        Token(node_id, metro.name, secret, authority, tuple(others), *settings).encode_text()
    )


def _read_roots(metro: MetroClient) -> str:
    """Return the roots, from the operator's own files if there are any.

    A root signs the home's software, so a stolen router must not be able to add its own.
    """
    if metro.config and metro.config.trust_directory:
        return TrustStore(metro.config.trust_directory).authority_pem
    return metro.call_any_router("/authority", str)


def _build_node_config(metro: MetroClient, node_id: str, name: str | None) -> tuple[str, str]:
    """Return the file, and the name of its hardware."""
    tables = metro.config.hardware if metro.config else {}
    if name is None and len(tables) <= 1:
        name = next(iter(tables), "")
        if not name:
            return "", ""
    if not metro.config or name is None or name not in tables:
        raise ConfigError(f"--hardware is {name or 'missing'}, expected one of {list(tables)}")
    addresses = next(each for each in metro.config.metros if each.name == metro.name)
    if not addresses.enrolment_addresses:
        raise ConfigError(f"{metro.name} has no machine with `enrols_homes`")
    return format_node_config(node_id, addresses, name, tables[name]).decode(), name


def _read_token() -> str:
    return click.prompt("Token", hide_input=True) if sys.stdin.isatty() else sys.stdin.read()


@command.command("install")
@root_option
def install_home(root: Path) -> None:
    """On the home, as root: read a token, and enrol, configure and start the home with it."""
    text, installer = _read_token(), Installer(root, "home")
    if not (token := decode_token(text)).node_config:
        raise ConfigError("the token has no configuration; add `[hardware.NAME]` to the fleet file")
    with convert_errors("cannot install the home"):
        table = {"releases_directory": RELEASES_DIRECTORY, "hardware": token.hardware}
        node_config = tomli_w.dumps(table := table | tomllib.loads(token.node_config))
        config = load_config(None, NodeConfig, table)
        directory = installer.resolve_path(config.credentials_directory)
        asyncio.run(enrol_home(replace(config, credentials_directory=directory), text, Runtime()))
        files = build_systemd_files(HOME_UNITS, DEFAULT_STATE_DIRECTORY)
        installer.install_bundle(files | {"node.toml": node_config.encode()}, should_restart=True)
    click.echo(f"{config.node_id} is enrolled. Its files are in {installer.config_directory}")


@command.command("enrol")
@click.option("--config", "config_path", type=Path, required=True, help="The home's TOML file.")
def enrol_with_token(config_path: Path) -> None:
    """On the home: read a token from standard input, and exchange it for a credential."""
    config = load_node_config(config_path)
    asyncio.run(enrol_home(config, _read_token(), Runtime()))
    click.echo(f"{config.node_id} is enrolled. Its credential is in {config.credentials_directory}")


@command.command("list")
@click.option(
    "--sort",
    "order",
    type=click.Choice(typing.get_args(HomeOrder)),
    help="List the worst homes first, with their attempts of the last 15 minutes.",
)
@click.option("--limit", type=click.IntRange(min=1), help="The most homes to list.")
@_admin.metro_options
def list_homes(metros: list[MetroClient], order: HomeOrder | None, limit: int | None) -> None:
    """Show each home's state, as one router of its metro sees it."""

    def print_ranking(replies: dict[str, list[RankedHome]]) -> None:
        homes = itertools.chain.from_iterable(replies.values())
        _home_views.print_ranking(rank_homes(homes, order or "missed")[:limit])

    if order:
        path = f"/home-ranking?sort={order}&limit={min(limit or _MAX_HOME_COUNT, _MAX_HOME_COUNT)}"
        _admin.fetch_from_metros(metros, path, list[RankedHome], print_ranking)
    else:
        _admin.fetch_from_metros(metros, "/overview", Overview, lambda r: _print_homes(r, limit))


@command.command("show")
@click.argument("node_id")
@click.option(
    "--hours",
    "hour_count",
    type=click.IntRange(0, MAX_SHOWN_HOURS),
    default=24,
    show_default=True,
    help="Of the ledger.",
)
@_admin.json_option
@_admin.metro_options
def show_home(metros: list[MetroClient], node_id: str, hour_count: int, as_json: bool) -> None:
    """Show a home's state, its GPUs, its recent misses, and each GPU's hours."""
    _, details = _home_views.find_home(metros, node_id, hour_count)
    (_admin.print_json if as_json else _home_views.print_home)(details)
    if details.ledger_error:
        raise _admin.AdminError(f"the ledger is unavailable: {details.ledger_error}")


def _parse_duration(context: click.Context, _: click.Parameter, text: str) -> int:
    if not (match := re.fullmatch(r"([1-9][0-9]{0,8})([smhd])", text)):
        raise click.BadParameter(f"it is {text!r}, expected a duration such as 90s, 15m, 1h or 7d")
    return int(match[1]) * {"s": 1, "m": 60, "h": 3600, "d": 86_400}[match[2]]


@command.command("logs")
@click.argument("node_id")
@click.option(
    "--since",
    "max_age_s",
    default="30d",
    show_default=True,
    metavar="DURATION",
    callback=_parse_duration,
    help="The age of the oldest record, such as 15m or 1h.",
)
@click.option(
    "--limit",
    type=click.IntRange(1, MAX_LOG_RECORDS),
    default=100,
    show_default=True,
    help="The number of newest records.",
)
@_admin.json_option
@_admin.metro_options
def read_logs(
    metros: list[MetroClient], node_id: str, max_age_s: int, limit: int, as_json: bool
) -> None:
    """Print the newest log records of a linked home's agent and watchdog."""
    metro, _ = _home_views.find_home(metros, node_id, hour_count=0)
    path = f"{_home_views.format_home_path(node_id)}/logs?max_age_s={max_age_s}&limit={limit}"
    records = metro.call_any_router(path, list[LogRecord])
    (_admin.print_json if as_json else _home_views.print_logs)(records)


@command.command("revoke")
@click.argument("node_id")
@_force_option
@_admin.metro_options
def revoke_home(metros: list[MetroClient], node_id: str, force: bool) -> None:
    """Close a home's links, move its work, and refuse its ID permanently."""
    _change_home(metros, load_config(None, RevokeHome, {"node_id": node_id}), force)


@command.command("drain")
@click.argument("node_id")
@_force_option
@_admin.metro_options
def drain_home(metros: list[MetroClient], node_id: str, force: bool) -> None:
    """Send a home no new work. What it is running finishes."""
    change = load_config(None, DrainHome, {"node_id": node_id, "is_drained": True})
    _change_home(metros, change, force)


@command.command("undrain")
@click.argument("node_id")
@_force_option
@_admin.metro_options
def undrain_home(metros: list[MetroClient], node_id: str, force: bool) -> None:
    """Send a drained home work again."""
    change = load_config(None, DrainHome, {"node_id": node_id, "is_drained": False})
    _change_home(metros, change, force)


@command.command("quarantined")
@_admin.metro_options
def list_quarantines(metros: list[MetroClient]) -> None:
    """Show the homes that failed an audit, and why."""
    _admin.fetch_from_metros(metros, "/quarantines", dict[str, Quarantine], _print_quarantines)


@command.command("release")
@click.argument("node_id")
@_admin.metro_options
def release_home(metros: list[MetroClient], node_id: str) -> None:
    """End a home's quarantine. It gets work again once it passes an audit."""

    def is_quarantined(metro: MetroClient) -> bool:
        return node_id in metro.call_any_router("/quarantines", dict[str, Quarantine])

    if not any(result for _, result in _admin.call_concurrently(is_quarantined, metros)):
        raise _admin.AdminError(f"{node_id} is not quarantined; see `hearthline home quarantined`")
    apply_change(metros, load_config(None, ReleaseHome, {"node_id": node_id}))


def _print_quarantines(quarantines_by_metro: dict[str, dict[str, Quarantine]]) -> None:
    """Print each quarantined home once, although every metro has its entry."""
    by_home = {key: value for item in quarantines_by_metro.values() for key, value in item.items()}
    rows: list[tuple[object, ...]] = [("HOME", "SINCE", "REASON")]
    for node_id, quarantine in sorted(by_home.items()):
        since = datetime.datetime.fromtimestamp(int(quarantine.quarantined_at), datetime.UTC)
        rows.append((node_id, since.isoformat(), quarantine.reason))
    _admin.print_table(rows)


def _change_home(metros: list[MetroClient], change: RevokeHome | DrainHome, force: bool) -> None:
    """Refuse an unknown ID, so that a mistyped one does not look like a success."""

    def knows_home(metro: MetroClient) -> bool:
        overview = metro.call_any_router("/overview", Overview)
        return change.node_id in (*overview.revoked_ids, *(h.node_id for h in overview.homes))

    # A metro that does not answer may know the home, so its error counts as a yes.
    if not force and not any(result for _, result in _admin.call_concurrently(knows_home, metros)):
        raise _admin.AdminError(
            f"no router has seen a home {change.node_id} since it started; "
            "check the ID with `hearthline home list`, or pass --force"
        )
    apply_change(metros, change)


def _print_homes(overviews: dict[str, Overview], limit: int | None) -> None:
    rows: list[tuple[object, ...]] = []
    for metro, overview in overviews.items():
        rows += [
            (*_home_views.list_home_cells(home), home.profile or "", home.reason)
            for home in overview.local_homes
        ]
        rows += [(metro, node_id, "revoked", *[""] * 7) for node_id in overview.revoked_ids]
    _admin.print_table([(*_home_views.HOME_COLUMNS, "PROFILE", "REASON"), *rows[:limit]])
