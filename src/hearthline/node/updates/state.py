"""The files in `releases_directory`. Only the updater writes them.

state.json    which installation runs. One rename of it is a whole switch
plan.json     the newest plan that a root has signed
switch.lock   locked during a switch, in which no agent or watchdog starts
*.spare       the disk space for the next version of a JSON file
artifacts/    a directory for each artifact
"""

from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from hearthline.config import ConfigError
from hearthline.node.config import EngineConfig, NodeConfig
from hearthline.node.updates.reserved_files import replace_file
from hearthline.release.messages import Failure
from hearthline.release.plan import Component, Installation, Profile, merge_settings

STATE_FILE = "state.json"
PLAN_FILE = "plan.json"
SWITCH_LOCK_FILE = "switch.lock"
ARTIFACTS_DIRECTORY = "artifacts"

_MANAGED_ONLY_KEYS = ("arguments", "environment")


class TrialRecord(msgspec.Struct, frozen=True):
    timeout_s: float
    failed_gpu_indexes: tuple[int, ...]
    """The GPUs that had failed before the switch."""
    resume_count: int = 0
    """How often an updater has started during the trial."""
    serving_gpu_indexes: tuple[int, ...] = ()
    """The GPUs that had completed a request before the switch."""


class UpdateState(msgspec.Struct, frozen=True):
    """The first installation reads this whatever release wrote it, so no field may be removed."""

    running: Installation = msgspec.field(default_factory=Installation)
    previous: Installation = msgspec.field(default_factory=Installation)
    """The last one before `running` that passed its trial."""
    trial: TrialRecord | None = None
    failure: Failure | None = None
    final_id: str | None = None
    """An installation whose rollout is complete, so that no router can undo it."""

    @property
    def proven(self) -> Installation:
        return self.previous if self.trial else self.running


def load_state(directory: Path) -> UpdateState:
    try:
        return msgspec.json.decode((directory / STATE_FILE).read_bytes(), type=UpdateState)
    except FileNotFoundError:
        return UpdateState()
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot read {directory / STATE_FILE}: {error}") from error


def save_state(directory: Path, state: UpdateState) -> None:
    replace_file(directory / STATE_FILE, msgspec.json.encode(state))


def locate_component(directory: Path, component: Component) -> Path:
    return directory.absolute() / ARTIFACTS_DIRECTORY / component.artifact.name / component.path


def restrict_installation(installation: Installation, config: NodeConfig) -> Installation:
    """Omit the engines and models that none of the home's managed engines would use."""
    profile, managed = installation.profile, [each for each in config.engines if each.is_managed]
    kinds, names = {each.kind for each in managed}, {each.model for each in managed}
    engines = {kind: each for kind, each in profile.engines.items() if kind in kinds}
    models = {name: each for name, each in profile.models.items() if name in names}
    return replace(installation, profile=replace(profile, engines=engines, models=models))


def apply_installation(config: NodeConfig) -> NodeConfig:
    """Return `config` with the engines, models and settings of the running installation."""
    if not (directory := config.releases_directory):
        return config
    installation = load_state(directory).running
    try:
        engines = tuple(_apply_profile(installation.profile, e, directory) for e in config.engines)
    except ValueError as error:
        raise ConfigError(f"profile {installation.name}: {error}") from error
    return replace(config, engines=engines, profile=installation.name)


def have_same_effect(first: Profile, second: Profile, config: NodeConfig) -> bool:
    """Return whether the home would run the same code and engines with both profiles."""
    try:
        return first.agent == second.agent and all(
            _apply_profile(first, engine, Path()) == _apply_profile(second, engine, Path())
            for engine in config.engines
        )
    except ValueError:
        return first == second


def _apply_profile(profile: Profile, engine: EngineConfig, directory: Path) -> EngineConfig:
    changes: dict[str, Any] = dict(profile.settings)
    if not (engine.is_managed and engine.kind == "vllm"):
        changes.pop("ram_cache_gib", None)
    if not engine.is_managed:
        changes = {key: changes[key] for key in changes if key not in _MANAGED_ONLY_KEYS}
    else:
        if program := profile.engines.get(engine.kind or ""):
            changes["program"] = str(locate_component(directory, program))
        if model := profile.models.get(engine.model):
            changes["model_path"] = str(locate_component(directory, model))
            changes["model_version"] = model.version
    table = merge_settings(msgspec.to_builtins(engine, enc_hook=str), changes)
    # The draw follows from the homeowner's file alone.
    table["idle_watts"], table["watts_per_slot"] = engine.idle_watts, engine.watts_per_slot
    table["active_watts"] = engine.resolve_active_watts()
    return msgspec.convert(table, EngineConfig, dec_hook=lambda _, value: Path(value))
