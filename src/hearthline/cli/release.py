"""`hearthline release`."""

import collections
import hashlib
import os
import tempfile
import tomllib
import zipfile
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, get_args

import click
import msgspec
from msgspec.structs import replace

from hearthline.cli import _admin
from hearthline.cli._admin import MetroClient
from hearthline.cli._errors import convert_errors
from hearthline.cli._plans import PlanEditor, authority_option, fetch_state
from hearthline.cli._registry import FleetClient
from hearthline.config import ConfigError, Name
from hearthline.node.config import EngineConfig, EngineKind
from hearthline.release.artifacts import pack_artifact
from hearthline.release.plan import SETTING_KEYS, Artifact, Component, Profile

_UPLOAD_THREAD_COUNT = 4
_EXISTING_PATH = click.Path(exists=True, path_type=Path)


@click.group()
def command() -> None:
    """Sign and upload the software, models and settings of homes."""


@command.command("publish")
@click.option("--name", help="The profile's name.  [default: derived from its content]")
@click.option(
    "--agent",
    "wheels_path",
    metavar="WHEELS",
    type=_EXISTING_PATH,
    help="Hearthline's wheel, or a directory with it and the wheels of any new dependencies.",
)
@click.option(
    "--engine",
    "engine_directory",
    metavar="DIRECTORY",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="Has llama-server, vllm or ollama, at its top or in bin/.",
)
@click.option(
    "--model",
    metavar="NAME@VERSION FILE",
    type=(str, _EXISTING_PATH),
    help="A GGUF file, or vLLM's model directory.",
)
@click.option(
    "--settings",
    "settings_path",
    metavar="FILE",
    type=_EXISTING_PATH,
    help="TOML with keys of [[engines]], such as slots and arguments.",
)
@authority_option
@_admin.metro_options
def publish_profile(
    metros: list[MetroClient],
    name: str | None,
    wheels_path: Path | None,
    engine_directory: Path | None,
    model: tuple[str, Path] | None,
    settings_path: Path | None,
    authority_directory: Path | None,
) -> None:
    """Upload and sign a profile, and print its name. No home changes before `rollout start`."""
    if not (wheels_path or engine_directory or model or settings_path):
        raise click.UsageError("Pass at least one of --agent, --engine, --model and --settings.")
    if name is not None:
        _check_name(name, "--name")
    settings = _read_settings(settings_path) if settings_path else {}
    program = _find_program(engine_directory) if engine_directory else None
    model_name, _, version = model[0].rpartition("@") if model else ("", "", "")
    if model and not model_name:
        raise ConfigError(f"--model is {model[0]!r}, expected NAME@VERSION")
    if model:
        _check_name(version, "the VERSION of --model")
    has_tables = any(isinstance(value, dict) for value in settings.values())
    profile = Profile(settings=settings, merges_tables=has_tables)
    fleet = PlanEditor(metros, authority_directory).fleet
    with convert_errors("cannot publish"):
        if wheels_path:
            profile = replace(profile, agent=_upload_agent(fleet, wheels_path))
        if engine_directory and program:
            component = Component(_upload_artifact(fleet, engine_directory), program.as_posix())
            profile = replace(profile, engines={program.name: component})
        if model:
            path = "" if model[1].is_dir() else model[1].name
            component = Component(_upload_artifact(fleet, model[1]), path, version)
            profile = replace(profile, models={model_name: component})
    name = name or f"profile-{hashlib.sha256(msgspec.json.encode(profile)).hexdigest()[:8]}"
    editor = PlanEditor(metros, authority_directory)  # The plan may have changed during the upload.
    _check_conflicts(editor.plan.profiles, name, profile)
    editor.replace_plan(replace(editor.plan, profiles=editor.plan.profiles | {name: profile}))
    click.echo(name)


@command.command("list")
@_admin.json_option
@_admin.metro_options
def list_profiles(metros: list[MetroClient], as_json: bool) -> None:
    """Show the published profiles, oldest first."""
    signed = fetch_state(FleetClient(metros)).plan
    with convert_errors("the plan is damaged"):
        profiles = signed.decode_plan().profiles if signed else {}
    if as_json:
        return _admin.print_json(profiles)
    rows: list[tuple[object, ...]] = [("PROFILE", "AGENT", "ENGINE", "MODEL", "MB", "SETTINGS")]
    for name, profile in profiles.items():
        models = " ".join(f"{key}@{each.version}" for key, each in profile.models.items())
        size_mb = round(sum(each.size_bytes for each in profile.list_artifacts()) / 1e6)
        parts = profile.agent.version if profile.agent else "", " ".join(profile.engines), models
        rows.append((name, *parts, size_mb, " ".join(profile.settings)))
    return _admin.print_table(rows)


@command.command("renew")
@authority_option
@_admin.metro_options
def renew_plan(metros: list[MetroClient], authority_directory: Path | None) -> None:
    """Sign the plan again, for another 90 days. Every command that signs does that too."""
    editor = PlanEditor(metros, authority_directory)
    editor.replace_plan(editor.plan)


def _check_name(name: str, subject: str) -> None:
    try:
        msgspec.convert(name, Name)
    except msgspec.ValidationError as error:
        message = f"{subject} is {name!r}, expected up to 63 letters, digits and `._-`"
        raise ConfigError(message) from error


def _check_conflicts(profiles: dict[str, Profile], name: str, profile: Profile) -> None:
    if profiles.get(name, profile) != profile:
        raise ConfigError(f"the profile {name} has other content; choose another --name")
    for other_name, other in profiles.items():
        for model, new in profile.models.items():
            old = other.models.get(model)
            if old and old.version == new.version and old.artifact != new.artifact:
                raise ConfigError(f"{model}@{new.version} is another file in {other_name}")


def _read_settings(path: Path) -> dict[str, Any]:
    with convert_errors(str(path)):
        settings = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        if refused := sorted(settings.keys() - set(SETTING_KEYS)):
            raise ValueError(f"a profile cannot set `{refused[0]}`, only {', '.join(SETTING_KEYS)}")
        required = {"kind": "vllm", "model": "m", "model_path": "m", "idle_watts": 0}
        table = required | {"active_watts": 1} | settings
        msgspec.convert(table, EngineConfig, dec_hook=lambda _, value: Path(value))
    return settings


def _find_program(directory: Path) -> Path:
    for program in (Path(parent, kind) for kind in get_args(EngineKind) for parent in ("", "bin")):
        if (directory / program).is_file() and os.access(directory / program, os.X_OK):
            return program
    raise ConfigError(
        f"{directory} has no executable llama-server, vllm or ollama, nor has its bin/"
    )


def _upload_agent(fleet: FleetClient, wheels_path: Path) -> Component:
    wheel_paths = sorted(wheels_path.glob("*.whl")) if wheels_path.is_dir() else [wheels_path]
    own_paths = [path for path in wheel_paths if path.name.startswith("hearthline-")]
    if len(own_paths) != 1:
        raise ValueError(f"{wheels_path} has {len(own_paths)} hearthline-*.whl, expected 1")
    with tempfile.TemporaryDirectory() as directory:
        for path in wheel_paths:
            _unpack_wheel(path, Path(directory))
        if not Path(directory, "hearthline/node/updates/launch.py").exists():
            raise ValueError(f"{own_paths[0]} is of a release without an updater")
        version = own_paths[0].name.split("-")[1]
        return Component(_upload_artifact(fleet, Path(directory)), version=version)


def _unpack_wheel(path: Path, directory: Path) -> None:
    try:
        with zipfile.ZipFile(path) as wheel:
            for member in wheel.infolist():
                extracted_path = Path(wheel.extract(member, directory))
                if member.external_attr >> 16 & 0o100:
                    extracted_path.chmod(0o755)
    except zipfile.BadZipFile as error:
        raise ValueError(f"{path} is not a wheel: {error}") from error


def _upload_artifact(fleet: FleetClient, source: Path) -> Artifact:
    uploads = collections.deque[Future[str]]()
    with ThreadPoolExecutor(_UPLOAD_THREAD_COUNT) as executor:

        def upload_chunk(data: bytes) -> None:
            uploads.append(executor.submit(fleet.call_any_metro, "/rollouts/chunks", str, data))
            if len(uploads) > 2 * _UPLOAD_THREAD_COUNT:
                uploads.popleft().result()

        artifact = pack_artifact(source, upload_chunk)
        for upload in uploads:
            upload.result()
    return artifact
