"""An engine that is the watchdog's child."""

import asyncio
import contextlib
import itertools
import logging
import os
import pwd
import re
import signal
import subprocess
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import psutil

from hearthline.config import ConfigError
from hearthline.node.config import EngineConfig, NodeConfig
from hearthline.node.engine_record import WAITING_FOR_POWER
from hearthline.node.engines.generic import CacheSettings
from hearthline.node.engines.ollama.adapter import needs_separate_store
from hearthline.node.http import parse_endpoint
from hearthline.node.watchdog.kernel import DeathSignal, confine_child
from hearthline.node.watchdog.listeners import holds_listeners, list_listeners, parse_host
from hearthline.node.watchdog.processes import EngineProcess, ExternalEngine
from hearthline.runtime import Runtime

_MIN_RESTART_DELAY_S = 1.0
_MAX_RESTART_DELAY_S = 60.0
_EXIT_TIMEOUT_S = 1.0
_READ_BYTES = 1 << 16
_MAX_LINE_BYTES = 400
_MIN_SUBSTRING_BYTES = 8
_INHERITED_VARIABLES = ("PATH", "LANG", "LD_LIBRARY_PATH", "CUDA_VISIBLE_DEVICES")
_NVIDIA_DEVICE = Path("/dev/nvidiactl")
_SHARED_MEMORY = Path("/dev/shm")
"""vLLM maps its RAM cache from here."""
_MIN_RAM_CACHE_GIB = 8
"""The cache has a copy of what the GPU holds, so a smaller one adds nothing."""
_MAX_RAM_CACHE_GIB = 48
_CAUSE_PATTERNS = (
    re.compile(r"\wError: (?!\d+ validation error)|Value error, "),
    re.compile(r"error|failed", re.I),
)
"""Patterns of the line that tells why a start failed, best first.

A Python exception follows its log.
"""
_WARNING_LINE = re.compile(r"\bWARN|Warning: ")
_logger = logging.getLogger(__name__)


class ManagedEngine(EngineProcess):
    def __init__(self, node: NodeConfig, config: EngineConfig, runtime: Runtime) -> None:
        super().__init__(node, config, runtime)
        self._user = user = find_engine_user(node)
        self._node = node
        self._has_optional_caches = True
        """False after a start has failed, which a GPU or a model that lacks them would cause."""
        environment = {key: os.environ[key] for key in _INHERITED_VARIABLES if key in os.environ}
        index = node.engines.index(config)
        if len(node.engines) > 1:
            environment["CUDA_VISIBLE_DEVICES"] = str(index)
        environment |= {"HOME": user.pw_dir, "USER": user.pw_name}
        environment |= config.environment
        if needs_separate_store(config, node.engines):
            store = environment.get("OLLAMA_MODELS", f"{environment['HOME']}/.ollama/models")
            environment["OLLAMA_MODELS"] = f"{store}/engine-{index}"
        self._environment = environment
        endpoint = parse_endpoint(config.url)
        self._addresses, self._port = parse_host(endpoint.host), endpoint.port
        self._child: _Child | None = None
        self._absence_reason = WAITING_FOR_POWER
        self._restart_delay_s = self._restart_at = self._started_at = 0.0

    def is_start_due(self) -> bool:
        return self._child is None and self._runtime.get_time() >= self._restart_at

    def start_process(self) -> None:
        if not self.is_start_due():
            return
        self._started_at = self._runtime.get_time()
        if list_listeners(self._addresses, self._port):
            self._report_other_listener()
            return
        self.record.started_cache_bits = bit_count = self.record.kv_cache_bits
        cache = CacheSettings(bit_count, compute_ram_cache_gib(self._node, self._config))
        if not self._has_optional_caches:
            cache = CacheSettings(16 if bit_count == 16 else 0)
        command = self._adapter.build_command(cache)
        arguments = [*command.arguments, *self._config.arguments]
        environment = command.environment | self._environment
        try:
            self._child = _Child(
                arguments, environment, self._user, self._has_served, self._list_secrets()
            )
        except (OSError, subprocess.SubprocessError) as error:
            self._schedule_restart(f"cannot start the engine as {self._user.pw_name}: {error}")
        else:
            # An operator can read this record, and a homeowner's values may be secret.
            options = (e.partition("=")[0] for e in self._config.arguments if e.startswith("--"))
            _logger.info("started an engine", extra={"command": [*command.arguments, *options]})

    def close(self, *, is_record_current: bool) -> None:
        super().close(is_record_current=False)
        if self._child:
            self._child.close()

    def _identify_process(self) -> psutil.Process:
        if self._child and (cause := self._child.describe_exit()):
            self._child.close()
            self._child = None
            if not self._has_served() and self.record.killed_at < self._started_at:
                self._has_optional_caches ^= True
            self._schedule_restart(f"the engine {cause}")
        if self._child is None:
            raise ConfigError(self._absence_reason)
        return self._child.process

    def _inspect_process(self, process: psutil.Process) -> None:
        """End the engine if another server has its port, because signals would miss that one."""
        listeners = list_listeners(self._addresses, self._port)
        if self._child and not holds_listeners(process, listeners, shares_user=True):
            self._child.close()
            self._child = None
            self._report_other_listener()
            raise ConfigError(self._absence_reason)
        super()._inspect_process(process)

    def _report_other_listener(self) -> None:
        self._started_at = self._runtime.get_time()  # The other server's health does not count.
        self._schedule_restart(
            f"cannot start the engine: another process serves {self._config.url}"
        )

    def _list_secrets(self) -> list[str]:
        """Return the values of `arguments` and `environment`, which the operator must not read."""
        arguments = self._config.arguments
        values = [each.partition("=")[2] if each.startswith("-") else each for each in arguments]
        return [*values, *self._config.environment.values()]

    def _has_served(self) -> bool:
        return self.record.ready_at > self._started_at

    def _schedule_restart(self, reason: str) -> None:
        """Restart at once after a crash, and with a growing delay after each failed start."""
        delay_s = min(max(2 * self._restart_delay_s, _MIN_RESTART_DELAY_S), _MAX_RESTART_DELAY_S)
        self._restart_delay_s = 0.0 if self._has_served() else delay_s
        self._restart_at = self._runtime.get_time() + self._restart_delay_s
        self._absence_reason = reason if self._restart_delay_s else f"{reason}; {WAITING_FOR_POWER}"
        details = {"reason": reason, "restart_delay_s": self._restart_delay_s}
        _logger.error("an engine is not running", extra=details)


class _Child:
    """One run of an engine, in a process group that cannot outlive the watchdog."""

    def __init__(
        self,
        arguments: list[str],
        environment: dict[str, str],
        user: pwd.struct_passwd,
        has_served: Callable[[], bool],
        secrets: Sequence[str] = (),
    ) -> None:
        """The output is discarded once `has_served` is true, because engines quote requests."""
        self._has_served = has_served
        self._death_signal = death_signal = DeathSignal(signal.SIGKILL)
        self._secret_pattern = _compile_secret_pattern(secrets)
        self._partial_line = b""
        self._last_line = ""
        self._cause_lines = ["" for _ in _CAUSE_PATTERNS]
        """The first match of each pattern."""

        def prepare_child() -> None:
            death_signal.set_target(-os.getpid())
            confine_child()

        credentials: dict[str, Any] = {}
        if user.pw_uid != os.geteuid():
            groups = os.getgrouplist(user.pw_name, user.pw_gid)
            credentials = {"user": user.pw_uid, "group": user.pw_gid, "extra_groups": groups}
        try:
            self.process = psutil.Popen(
                arguments,
                env=environment,
                cwd="/",
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                start_new_session=True,
                preexec_fn=prepare_child,
                **credentials,
            )
        except BaseException:
            death_signal.cancel()
            raise
        self._output = self.process.stdout
        os.set_blocking(self._output.fileno(), False)
        asyncio.get_running_loop().add_reader(self._output.fileno(), self._read_output)

    def describe_exit(self) -> str | None:
        if (status := self.process.poll()) is None:
            return None
        self._read_output()
        if status < 0:
            return f"was killed by signal {-status} ({signal.strsignal(-status)})"
        if self._has_served():
            return f"exited with status {status}"
        cause = next(filter(None, self._cause_lines), self._last_line)
        return f"exited with status {status}: {cause}"

    def close(self) -> None:
        """Kill the process group, in which workers may have outlived the server."""
        self._death_signal.send_now()
        asyncio.get_running_loop().remove_reader(self._output.fileno())
        self._output.close()
        with contextlib.suppress(psutil.TimeoutExpired):
            self.process.wait(_EXIT_TIMEOUT_S)

    def _read_output(self) -> None:
        try:
            data = os.read(self._output.fileno(), _READ_BYTES)
        except BlockingIOError:
            return
        if not data:
            asyncio.get_running_loop().remove_reader(self._output.fileno())
        *lines, partial_line = (self._partial_line + (data or b"\n")).split(b"\n")
        self._partial_line = partial_line[:_READ_BYTES]
        if self._has_served():
            return
        lines = [self._secret_pattern.sub(b"[redacted]", line) for line in lines if line.strip()]
        if texts := [line[:_MAX_LINE_BYTES].decode(errors="replace") for line in lines]:
            self._last_line = texts[-1]
            candidates = list(itertools.filterfalse(_WARNING_LINE.search, texts))
            self._cause_lines = [
                line or next(filter(pattern.search, candidates), "")
                for line, pattern in zip(self._cause_lines, _CAUSE_PATTERNS, strict=True)
            ]
            _logger.info("engine output", extra={"pid": self.process.pid, "lines": texts})


def _compile_secret_pattern(secrets: Sequence[str]) -> re.Pattern[bytes]:
    """Match each line of each secret, longest first. A short one matches only as a whole word."""
    lines = {line.strip() for secret in secrets for line in secret.encode().splitlines()} - {b""}
    patterns = (
        re.escape(line)
        if len(line) >= _MIN_SUBSTRING_BYTES
        else rb"(?<![\w.])%b(?!\w)" % re.escape(line)
        for line in sorted(lines, key=len, reverse=True)
    )
    return re.compile(b"|".join(patterns) or b"(?!)")


def compute_ram_cache_gib(node: NodeConfig, engine: EngineConfig) -> int:
    """Return the engine's share of the machine's RAM. vLLM can use it only beside a GPU."""
    if engine.ram_cache_gib is not None:
        return engine.ram_cache_gib
    if engine.kind != "vllm" or not (_NVIDIA_DEVICE.exists() and _SHARED_MEMORY.is_dir()):
        return 0
    size_bytes = min(
        psutil.virtual_memory().total / 2, 0.9 * psutil.disk_usage(str(_SHARED_MEMORY)).total
    )
    size_gib = int(size_bytes / len(node.engines)) >> 30
    return min(size_gib, _MAX_RAM_CACHE_GIB) if size_gib >= _MIN_RAM_CACHE_GIB else 0


def create_engine(node: NodeConfig, config: EngineConfig, runtime: Runtime) -> EngineProcess:
    return (ManagedEngine if config.is_managed else ExternalEngine)(node, config, runtime)


def find_engine_user(config: NodeConfig) -> pwd.struct_passwd:
    try:
        return pwd.getpwnam(config.engine_user)
    except (KeyError, ValueError) as error:
        raise ConfigError(f"engine_user {config.engine_user!r} does not exist") from error
