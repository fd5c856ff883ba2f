"""`hearthline node`, and its subcommands."""

import functools
import signal
from pathlib import Path

import click
import msgspec

from hearthline.node.agent import DRAIN_TIMEOUT_S
from hearthline.node.config import NodeConfig, load_node_config
from hearthline.node.earnings import fetch_earnings, format_earnings
from hearthline.node.main import serve_node
from hearthline.node.pauses import set_paused
from hearthline.node.status import format_status, read_status
from hearthline.node.updates.launch import launch_installation
from hearthline.node.updates.state import apply_installation
from hearthline.node.watchdog.kernel import deny_process_access
from hearthline.node.watchdog.main import serve_watchdog_until_stopped
from hearthline.process import STOP_SIGNALS, run_until_signal

_CONFIG_PATH = "hearthline.node.config_path"


def _store_config_path(context: click.Context, _: click.Parameter, path: Path | None) -> None:
    if path:
        context.meta[_CONFIG_PATH] = path


# The option is valid before and after a subcommand's name.
_config_option = click.option(
    "--config",
    type=click.Path(dir_okay=False, path_type=Path),
    callback=_store_config_path,
    expose_value=False,
    help="The home's TOML file (required).",
)


@click.group(invoke_without_command=True, subcommand_metavar="[COMMAND]")
@_config_option
@click.option("--router", "routers", multiple=True, metavar="HOST:PORT", help="Repeatable.")
@click.option("--panel-url", help="URL that answers with the power budget.")
@click.option("--coalesce-ms", type=float, help="Delay of a token after the first.")
def command(routers: tuple[str, ...], **overrides: object) -> None:
    """Run a home's node agent and its watchdog. Flags override the file's keys."""
    if click.get_current_context().invoked_subcommand is None:
        config = _load_node_config(overrides | {"routers": routers or None})
        signal.signal(signal.SIGHUP, signal.SIG_IGN)
        with launch_installation(config, "agent"):
            run_until_signal(serve_node(apply_installation(config)), max_cancel_count=2)


@command.command("status")
@_config_option
@click.option("--json", "as_json", is_flag=True, help="Print one JSON object.")
def print_status(as_json: bool) -> None:
    """Show the running agent's lease, load and links. Exit with 1 if a GPU has failed."""
    status = read_status(_load_node_config({}))
    click.echo(msgspec.json.encode(status).decode() if as_json else format_status(status))
    if any(gpu.has_failed for gpu in status.gpus):
        raise SystemExit(1)


@command.command("earnings")
@_config_option
@click.option("--json", "as_json", is_flag=True, help="Print one JSON object.")
def print_earnings(as_json: bool) -> None:
    """Show this and the last month's work and pay. Exit with 1 if only older figures exist."""
    earnings, cause = fetch_earnings(_load_node_config({}))
    click.echo(msgspec.json.encode(earnings).decode() if as_json else format_earnings(earnings))
    if cause:
        raise click.ClickException(f"these are the last saved figures, because {cause}")


@command.command("pause")
@_config_option
def pause_node() -> None:
    """Take no work until `resume`, even after a restart. Running requests may finish first."""
    set_paused(_load_node_config({}), is_paused=True)
    click.echo(f"Paused. Running requests finish or move within {DRAIN_TIMEOUT_S:g} s.")


@command.command("resume")
@_config_option
def resume_node() -> None:
    """End a `pause`. Quiet hours still apply."""
    set_paused(_load_node_config({}), is_paused=False)
    click.echo("Resumed.")


@command.command("watchdog")
@_config_option
def run_watchdog() -> None:
    """Run managed engines, and enforce the power lease. The agent starts this by default."""
    # A terminal that suspends or hangs up on the agent must not take the watchdog with it.
    for terminal_signal in (signal.SIGHUP, signal.SIGTSTP, signal.SIGTTOU):
        signal.signal(terminal_signal, signal.SIG_IGN)
    config, stop_signals = _load_node_config({}), list(STOP_SIGNALS)
    if config.watchdog == "spawn":
        # Ctrl-C reaches the agent too, which stops the watchdog once its streams have finished.
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        stop_signals.remove(signal.SIGINT)
    with launch_installation(config, "watchdog"):
        serving = serve_watchdog_until_stopped(lambda: apply_installation(_load_node_config({})))
        run_until_signal(serving, stop_signals, max_cancel_count=2)


@command.command("updater")
@_config_option
@click.option("--enrolment-address", "addresses", multiple=True, metavar="HOST:PORT")
def run_updater(addresses: tuple[str, ...]) -> None:
    """Install the operator's rollouts. A service manager must restart all three processes."""
    load_config = functools.partial(_load_node_config, {"enrolment_addresses": addresses or None})
    deny_process_access()  # An exec resets this, but the launched code runs this line too.
    with launch_installation(load_config(), "updater"):
        from hearthline.node.updates.updater import serve_updater  # Only this process needs `tuf`.

        run_until_signal(serve_updater(load_config))


def _load_node_config(overrides: dict[str, object]) -> NodeConfig:
    config_path = click.get_current_context().meta.get(_CONFIG_PATH)
    if config_path is None:
        raise click.UsageError("Missing option '--config'.")
    return load_node_config(config_path, overrides)
