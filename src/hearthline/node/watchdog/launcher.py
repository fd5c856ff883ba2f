"""Starting and stopping of the watchdog's process by the agent."""

import asyncio
import contextlib
import logging
import subprocess
import sys

import msgspec
import psutil
import tomli_w

from hearthline.node.config import NodeConfig
from hearthline.node.state_files import WATCHDOG_PID_FILE, find_process, is_locked
from hearthline.runtime import Runtime

_CONFIG_FILE = "watchdog.toml"
_CHECK_INTERVAL_S = 1.0
_EXIT_POLL_INTERVAL_S = 0.02
_EXIT_TIMEOUT_S = 3.0
_logger = logging.getLogger(__name__)


class WatchdogLauncher:
    """The child stays in the agent's process group, and outlives an agent that is killed."""

    def __init__(self, config: NodeConfig, runtime: Runtime) -> None:
        self._config = config
        self._runtime = runtime
        self._config_path = config.state_directory / _CONFIG_FILE
        self._pid_path = config.state_directory / WATCHDOG_PID_FILE
        self._child: subprocess.Popen[bytes] | None = None

    async def supervise(self) -> None:
        """Keep exactly one watchdog running, with this configuration, until cancelled."""
        table = msgspec.to_builtins(self._config, enc_hook=lambda path: str(path.absolute()))
        content = tomli_w.dumps(table).encode()
        while not await self._try_write_config(content):
            await asyncio.sleep(self._runtime.add_jitter(_CHECK_INTERVAL_S))
        command = [sys.executable, "-P", "-m", "hearthline", "node", "watchdog", "--config"]
        while True:
            if self._child and self._child.poll() is not None:
                _logger.error("the watchdog exited", extra={"status": self._child.returncode})
                self._child = None
            if self._child is None and not is_locked(self._pid_path):
                try:
                    self._child = subprocess.Popen(
                        [*command, self._config_path], stdin=subprocess.DEVNULL
                    )
                except OSError as error:
                    _logger.error("cannot start the watchdog", extra={"error": str(error)})
            await asyncio.sleep(self._runtime.add_jitter(_CHECK_INTERVAL_S))

    async def stop(self) -> None:
        """End the watchdog, whether this agent process or an earlier one started it."""
        child = self._child
        is_own_child = child is not None and child.poll() is None
        process = (
            psutil.Process(child.pid) if child and is_own_child else find_process(self._pid_path)
        )
        if process is None:
            return
        with contextlib.suppress(psutil.NoSuchProcess):
            process.terminate()
            for _ in range(round(_EXIT_TIMEOUT_S / _EXIT_POLL_INTERVAL_S)):
                if process.status() == psutil.STATUS_ZOMBIE:
                    break
                await asyncio.sleep(_EXIT_POLL_INTERVAL_S)
            else:
                process.kill()
        if child:
            child.wait()

    async def _try_write_config(self, content: bytes) -> bool:
        try:
            if not self._config_path.exists() or self._config_path.read_bytes() != content:
                await self.stop()
                self._config_path.write_bytes(content)
        except OSError as error:
            _logger.error("cannot write the watchdog's configuration", extra={"error": str(error)})
            return False
        return True
