"""Homes whose watchdogs run real engines, in place of the fake ones."""

import asyncio
import os
import pwd
import shlex
import shutil
import time
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from hearthline.config import ConfigError
from hearthline.node.config import EngineConfig, EngineKind, NodeConfig
from hearthline.node.engine_record import WAITING_FOR_POWER
from hearthline.node.engines.ollama.adapter import MISSING_TEMPLATE_ERROR
from hearthline.node.pauses import read_pause_reason
from hearthline.node.state_files import map_engine_record
from hearthline.node.status import read_status
from hearthline.router.config import ModelConfig, RouterConfig

_POLL_INTERVAL_S = 0.05
_CPU_BATCH_ARGUMENTS = ("--batch-size", "128", "--ubatch-size", "128")
"""The batch sizes without a GPU, where a larger batch outlasts the notice of a power cut."""


def build_model_engine(kind: EngineKind, model_path: Path, argument_text: str) -> EngineConfig:
    """Return an engine for `model_path`, with rates that a CPU reaches for a small model."""
    if kind != "fake" and shutil.which(kind) is None:
        raise ConfigError(f"the program `{kind}` is not on PATH")
    try:
        arguments = shlex.split(argument_text)
    except ValueError as error:
        raise ConfigError(f"invalid engine arguments {argument_text!r}: {error}") from error
    return EngineConfig(
        kind=kind,
        model=model_path.name.removesuffix(".gguf").lower(),
        model_path=model_path,
        arguments=(*(_CPU_BATCH_ARGUMENTS if kind == "llama-server" else ()), *arguments),
        idle_watts=0,
        active_watts=1,
        prefill_tokens_per_s=500,
        decode_tokens_per_s=20,
    )


def substitute_engine(engine: EngineConfig, member_id: str, config: Any) -> Any:
    """Put `engine` on each GPU, with the GPU's address and power. Use it as an `adjust_config`."""
    if isinstance(config, RouterConfig):
        return replace(config, models={engine.model: ModelConfig()})
    if not isinstance(config, NodeConfig):
        return config
    engines = tuple(
        replace(
            engine,
            url=fake.url,
            idle_watts=fake.idle_watts,
            active_watts=fake.active_watts or fake.slots * fake.watts_per_slot,
            environment={"HOME": str(config.state_directory.parent)} | engine.environment,
        )
        for fake in config.engines
    )
    # No other user can enter the cluster's state directory.
    return replace(config, engines=engines, engine_user=pwd.getpwuid(os.geteuid()).pw_name)


async def wait_for_managed_engines(config: NodeConfig) -> list[tuple[int | None, int]]:
    """Return each engine's process ID and slots once it serves or is paused.

    Raises `ConfigError`.
    """
    records = [map_engine_record(config.state_directory, engine) for engine in config.engines]
    while not (_is_serving(config) or read_pause_reason(config, time.time())):
        for record in records:
            if record.checked_at and record.process_error not in (b"", WAITING_FOR_POWER.encode()):
                cause = record.process_error.decode(errors="replace")
                log_path = config.state_directory.with_name("watchdog.log")
                raise ConfigError(f"{config.node_id}: {cause}; see {log_path}")
            cause = record.health_error.decode(errors="replace")
            if record.checked_at and MISSING_TEMPLATE_ERROR in cause:
                raise ConfigError(f"{config.node_id}: {cause}")
        await asyncio.sleep(_POLL_INTERVAL_S)
    return [(None if r.process_error else r.process_id or None, r.slots) for r in records]


def _is_serving(config: NodeConfig) -> bool:
    try:
        return not any(gpu.unavailable_reason for gpu in read_status(config).gpus)
    except ConfigError:
        return False
