"""`hearthline rollout`."""

import datetime
import time
from pathlib import Path
from typing import Any, Literal, get_args

import click
import msgspec
from msgspec.structs import replace

from hearthline.cli import _admin
from hearthline.cli._admin import AdminError, MetroClient
from hearthline.cli._errors import convert_errors
from hearthline.cli._plans import PlanEditor, authority_option, fetch_state
from hearthline.cli._registry import FleetClient
from hearthline.config import ConfigError, load_config
from hearthline.registry.models import Model
from hearthline.release.plan import Plan, Profile, Rollout, SelectorKey
from hearthline.router.rollouts.records import FleetState, MetroStatus, PauseRequest, Stage

_WAIT_INTERVAL_S = 1.0


class MetroSummary(msgspec.Struct):
    driver_id: str | None
    phase: int
    """Counts from 1. 0 until its driver has seen the rollout."""
    is_complete: bool
    selected_count: int
    stage_counts: dict[Stage, int]
    notes: dict[str, str]
    unaffected_count: int = 0
    """The selected homes in which the profile changes nothing."""


class RolloutStatus(msgspec.Struct):
    number: int
    rollout: Rollout
    state: Literal["running", "paused", "complete", "reverting", "stopped", "rolled back"]
    stop_reason: str
    plan_expires_at: int
    metros: dict[str, MetroSummary]
    errors: dict[str, str]
    """The error of each metro that does not answer."""


@click.group()
def command() -> None:
    """Switch homes to a profile in phases, with no visit."""


@command.command("start")
@click.argument("profile")
@click.option(
    "--select",
    "selector",
    metavar="KEY=PATTERN,...",
    default="",
    help="Only homes with this metro, hardware or home ID.  [default: every home]",
)
@click.option("--phases", default="1%,10%,100%", show_default=True, help="Of each metro's homes.")
@click.option(
    "--max-unavailable", default="5%", show_default=True, help="Homes that switch at one time."
)
@click.option("--soak-s", default=600.0, show_default=True, help="How long each phase is watched.")
@click.option(
    "--trial-s", default=1000.0, show_default=True, help="For a home to load and serve the profile."
)
@click.option(
    "--max-slowdown", default=1.3, show_default=True, help="Of a GPU, against its earlier speed."
)
@click.option("--force", is_flag=True, help="Treat another unfinished rollout as complete.")
@authority_option
@_admin.metro_options
def start_rollout(
    metros: list[MetroClient],
    selector: str,
    phases: str,
    max_unavailable: str,
    force: bool,
    authority_directory: Path | None,
    **fields: Any,
) -> None:
    """Sign the rollout of PROFILE. The routers carry it out."""
    fields["selector"] = _parse_selector(selector, metros)
    fields["phases"] = [_parse_share(each, "--phases") for each in phases.split(",")]
    fields["max_unavailable"] = _parse_share(max_unavailable, "--max-unavailable")
    rollout, editor = load_config(None, Rollout, fields), PlanEditor(metros, authority_directory)
    plan, rollouts = editor.plan, list(editor.plan.rollouts)
    if rollout.profile not in plan.profiles:
        raise AdminError(f"there is no profile {rollout.profile}; see `hearthline release list`")
    _check_canaries(editor.fleet, plan.profiles[rollout.profile])
    if rollouts and editor.state.stopped_number == len(rollouts):
        rollouts[-1] = replace(rollouts[-1], is_withdrawn=True)
    elif rollouts and not rollouts[-1].is_withdrawn:
        newest, status = rollouts[-1], _fetch_status(_admin.list_all_metros(), editor.state, plan)
        if status.state != "complete" and not force:
            raise AdminError(
                f"rollout {status.number} of {status.rollout.profile} is not complete; wait, or "
                "run `hearthline rollout rollback`, or pass --force"
            )
        if status.state != "complete" and newest == rollout:
            click.echo(f"Rollout {status.number} has already started.")
            return
        # As complete, it would put the same profile on the same homes without any phase.
        is_repeat = (newest.profile, newest.selector) == (rollout.profile, rollout.selector)
        rollouts[-1] = replace(newest, is_withdrawn=is_repeat and status.state != "complete")
    editor.replace_plan(replace(plan, rollouts=(*rollouts, rollout)))
    click.echo(f"Rollout {len(rollouts) + 1} has started. See `hearthline rollout status`.")


@command.command("status")
@click.option("--wait", "should_wait", is_flag=True, help="Print it once the rollout has ended.")
@_admin.json_option
@_admin.metro_options
def print_status(metros: list[MetroClient], should_wait: bool, as_json: bool) -> None:
    """Show the newest rollout. Exit with 1 if a failure has stopped it, or a metro is silent."""
    fleet = FleetClient(metros)
    while True:
        state = fetch_state(fleet)
        status = _fetch_status(metros, state, _decode_plan(state))
        if not (should_wait and status.state in ("running", "reverting")):
            break
        time.sleep(_WAIT_INTERVAL_S)
    (_admin.print_json if as_json else _print_status)(status)
    if status.errors:
        raise AdminError("\n".join(f"{name}: {error}" for name, error in status.errors.items()))
    if status.stop_reason and not status.rollout.is_withdrawn:
        raise SystemExit(1)


@command.command("pause")
@_admin.metro_options
def pause_rollout(metros: list[MetroClient]) -> None:
    """Switch no further home, in any metro. Those that are switching finish."""
    _set_pause(metros, is_paused=True)


@command.command("resume")
@_admin.metro_options
def resume_rollout(metros: list[MetroClient]) -> None:
    """End a pause, and stop waiting for homes that fell silent during their switch."""
    _set_pause(metros, is_paused=False)


@command.command("rollback")
@click.argument("number", type=int, required=False)
@authority_option
@_admin.metro_options
def withdraw_rollout(
    metros: list[MetroClient], number: int | None, authority_directory: Path | None
) -> None:
    """Withdraw rollout NUMBER for good, in every metro. The default is the newest."""
    editor = PlanEditor(metros, authority_directory)
    rollouts = list(editor.plan.rollouts)
    if not rollouts:
        raise AdminError("no rollout has been started")
    if not 1 <= (number := len(rollouts) if number is None else number) <= len(rollouts):
        raise AdminError(f"there is no rollout {number}; the newest is {len(rollouts)}")
    rollouts[number - 1] = replace(rollouts[number - 1], is_withdrawn=True)
    editor.replace_plan(replace(editor.plan, rollouts=tuple(rollouts)))
    click.echo(f"Rollout {number} of {rollouts[number - 1].profile} is withdrawn.")


def _parse_share(text: str, flag: str) -> float:
    try:
        if text.strip().endswith("%") and 0 < (percent := float(text.strip()[:-1])) <= 100:
            return percent / 100
    except ValueError:
        pass
    raise ConfigError(f"{flag} has {text!r}, expected a share above 0% and up to 100%, such as 5%")


def _parse_selector(text: str, metros: list[MetroClient]) -> dict[str, list[str]]:
    """Parse `--select`.

    `--metro` selects too, since a user would not expect it to reach other metros.
    """
    selector: dict[str, list[str]] = {}
    for term in filter(None, map(str.strip, text.split(","))):
        key, _, pattern = map(str.strip, term.partition("="))
        if key not in get_args(SelectorKey) or not pattern:
            raise ConfigError(f"--select has {term!r}, expected metro=, hardware= or home=PATTERN")
        selector.setdefault(key, []).append(pattern)
    all_metros = _admin.list_all_metros()
    for pattern in selector.get("metro", ()):
        if not set(pattern) & set("*?["):
            _admin.find_metro(all_metros, pattern)
    if len(metros) < len(all_metros):
        selector.setdefault("metro", [metro.name for metro in metros])
    return selector


def _check_canaries(fleet: FleetClient, profile: Profile) -> None:
    if not profile.models:
        return
    fleet.read_head()
    entries = fleet.read_table("models", Model)
    for name, component in profile.models.items():
        entry = entries.get(name)
        if entries and (not entry or entry.is_removed):
            raise AdminError(f"there is no model {name!r}; see `hearthline model list`")
        if entry and entry.canaries and component.version not in entry.version_canaries:
            raise AdminError(
                f"audits would quarantine {name}@{component.version}; first run `hearthline model "
                f"add {name} --version {component.version} --canaries FILE`"
            )


def _decode_plan(state: FleetState) -> Plan:
    with convert_errors("the plan is damaged"):
        plan = state.plan.decode_plan() if state.plan else Plan()
    if not plan.rollouts:
        raise AdminError("no rollout has been started")
    return plan


def _set_pause(metros: list[MetroClient], *, is_paused: bool) -> None:
    state = fetch_state(fleet := FleetClient(metros))
    rollouts = _decode_plan(state).rollouts
    if is_paused and (rollouts[-1].is_withdrawn or state.stopped_number == len(rollouts)):
        raise AdminError(f"rollout {len(rollouts)} is stopped or withdrawn, so it cannot be paused")
    fleet.call_any_metro("/rollouts/pause", FleetState, PauseRequest(len(rollouts), is_paused))
    if state.stopped_number == len(rollouts) and not rollouts[-1].is_withdrawn:
        raise AdminError("a failure has stopped this rollout; `rollout start` begins a new one")
    click.echo(f"Rollout {len(rollouts)} is {'paused' if is_paused else 'resumed'}.")


def _fetch_status(metros: list[MetroClient], state: FleetState, plan: Plan) -> RolloutStatus:
    number, rollout = len(plan.rollouts), plan.rollouts[-1]
    stop_reason = state.stop_reason if state.stopped_number == number else ""
    status = RolloutStatus(number, rollout, "running", stop_reason, plan.expires_at, {}, {})
    is_current = has_all_withdrawals = True
    for metro, reply in _admin.call_concurrently(
        lambda metro: metro.call_any_router("/rollouts/progress", MetroStatus), metros
    ):
        if isinstance(reply, AdminError):
            status.errors[metro.name] = reply.message
        elif (progress := reply.progress).number == number:
            is_reverting = rollout.is_withdrawn or (bool(stop_reason) and not progress.is_final)
            applied = progress.plan_version, progress.is_reverting
            is_current &= applied == (plan.version, is_reverting) or not reply.driver_id
            phase = progress.phase_index + 1, progress.is_complete, progress.selected_count
            counts = progress.stage_counts, progress.notes, progress.unaffected_count
            if reply.driver_id and progress.plan_version != plan.version:
                has_all_withdrawals &= progress.withdrawn_count == plan.count_withdrawals()
            status.metros[metro.name] = MetroSummary(reply.driver_id, *phase, *counts)
        elif reply.driver_id:
            is_current = False
            status.metros[metro.name] = MetroSummary(reply.driver_id, 0, False, 0, {}, {})
    selected = [each for each in status.metros.values() if each.selected_count or not each.phase]
    is_reverting = any("reverting" in each.stage_counts for each in status.metros.values())
    has_homes = selected or any(each.unaffected_count for each in status.metros.values())
    if rollout.is_withdrawn or stop_reason:
        ended_state: Any = "rolled back" if rollout.is_withdrawn else "stopped"
        status.state = "reverting" if is_reverting or not is_current else ended_state
    elif state.paused_number == number:
        status.state = "paused"
    elif has_homes and not status.errors and all(e.is_complete for e in selected):
        status.state = "reverting" if is_reverting or not has_all_withdrawals else "complete"
    return status


def _print_status(status: RolloutStatus) -> None:
    phases, stages = status.rollout.phases, get_args(Stage)
    click.echo(f"Rollout {status.number} of {status.rollout.profile}: {status.state}")
    if status.stop_reason:
        click.echo(f"Cause: {status.stop_reason}")
    rows: list[tuple[object, ...]] = [("METRO", "DRIVER", "PHASE", *map(str.upper, stages))]
    for name, metro in status.metros.items():
        phase = f"{metro.phase} of {len(phases)} ({100 * phases[metro.phase - 1]:g}%)"
        phase = "complete" if metro.is_complete else phase if metro.selected_count else "no homes"
        counts = (metro.stage_counts.get(stage, 0) for stage in stages)
        rows.append((name, metro.driver_id or "none", phase, *counts))
    _admin.print_table(rows)
    if not status.metros:
        click.echo("No home's updater has checked in yet.")
    for name, metro in status.metros.items():
        if metro.unaffected_count:
            click.echo(f"{name}: the profile changes nothing in {metro.unaffected_count} homes")
        for node_id, note in metro.notes.items():
            click.echo(f"{node_id}: {note if note.isprintable() else ascii(note)}")
    expires_at = datetime.datetime.fromtimestamp(status.plan_expires_at, datetime.UTC)
    click.echo(f"Homes switch until {expires_at:%F}. `hearthline release renew` extends that.")
