"""`hearthline home`."""

import asyncio
import datetime
import secrets
import sys
from pathlib import Path

import click
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from hearthline.cli import _admin
from hearthline.cli._admin import MetroClient
from hearthline.config import load_config
from hearthline.journal.models import Quarantine
from hearthline.journal.registry import AddToken, DrainHome, ReleaseHome, RevokeHome
from hearthline.node.config import NodeConfig
from hearthline.node.enrolment import enrol_home
from hearthline.protocol.credentials import hash_secret
from hearthline.protocol.enrolment import Token
from hearthline.router.admin.schema import Overview
from hearthline.runtime import Runtime

_force_option = click.option(
    "--force", is_flag=True, help="Accept an ID that no router has seen since it started."
)


@click.group()
def command() -> None:
    """Enrol, list, drain and revoke homes."""


@command.command("token")
@click.argument("node_id")
@click.option("--lifetime-s", default=86_400.0, show_default=True, help="At most 90 days.")
@_admin.metro_options
def create_token(metros: list[MetroClient], node_id: str, lifetime_s: float) -> None:
    """Print a one-time token with which the home NODE_ID enrols. IDs are unique across metros."""
    if len(metros) != 1:
        raise click.UsageError("Name the home's metro with one --metro.")
    (metro,), secret = metros, secrets.token_hex(24)
    fields = {"node_id": node_id, "token_hash": hash_secret(secret), "lifetime_s": lifetime_s}
    change = load_config(None, AddToken, fields)
    roots = x509.load_pem_x509_certificates(metro.call_any_router("/authority", str).encode())
    authority, *others = (root.public_bytes(Encoding.DER) for root in roots)
    _admin.apply_change(metros, change)
    click.echo(Token(node_id, metro.name, secret, authority, tuple(others)).encode_text())


@command.command("enrol")
@click.option("--config", "config_path", type=Path, required=True, help="The home's TOML file.")
def enrol_with_token(config_path: Path) -> None:
    """On the home: read a token from standard input, and exchange it for a credential."""
    config = load_config(config_path, NodeConfig)
    token = click.prompt("Token", hide_input=True) if sys.stdin.isatty() else sys.stdin.read()
    asyncio.run(enrol_home(config, token, Runtime()))
    click.echo(f"{config.node_id} is enrolled. Its credential is in {config.credentials_directory}")


@command.command("list")
@_admin.metro_options
def list_homes(metros: list[MetroClient]) -> None:
    """Show each home's state, as one router of its metro sees it."""
    _admin.fetch_from_metros(metros, "/overview", Overview, _print_homes)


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
    _admin.apply_change(metros, load_config(None, ReleaseHome, {"node_id": node_id}))


def _print_quarantines(quarantines_by_metro: dict[str, dict[str, Quarantine]]) -> None:
    """Each home is listed once, although every metro has its entry."""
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
    _admin.apply_change(metros, change)


def _print_homes(overviews: dict[str, Overview]) -> None:
    rows: list[tuple[object, ...]] = [
        ("METRO", "HOME", "STATE", "USED", "ALLOWED", "SLOTS", "RTT MS")
    ]
    for metro, overview in overviews.items():
        for home in overview.local_homes:
            slots = (home.used_slots, home.allowed_slots, home.slots)
            rtt_ms = "" if home.rtt_ms is None else home.rtt_ms
            rows.append((metro, home.node_id, home.state, *slots, rtt_ms))
        rows += [(metro, node_id, "revoked", "", "", "", "") for node_id in overview.revoked_ids]
    _admin.print_table(rows)
