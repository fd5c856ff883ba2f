"""`hearthline` commands that start from a fork server, which saves each 0.5 s of imports."""

import functools
import os
import signal
import tempfile
import threading
from collections.abc import Sequence
from pathlib import Path

from hearthline.testbed.cluster.entry_points import run_subcommand
from hearthline.testbed.cluster.fork_server import ForkServer
from tests.support.waiting import wait_until

_server_lock = threading.Lock()
_exit_codes: dict[int, int] = {}


@functools.cache
def _get_server(owner_pid: int) -> ForkServer:
    """Return this process's server, which kills its descendants when `owner_pid` exits."""
    descriptor, path = tempfile.mkstemp(prefix="hearthline-fork-server-")
    return ForkServer(["hearthline.cli.journal"], descriptor, Path(path))


class ForkedCommand:
    """Like a `subprocess.Popen` with `start_new_session`."""

    def __init__(self, arguments: Sequence[str], log_path: Path) -> None:
        main = functools.partial(run_subcommand, *arguments)
        with _server_lock:
            self._server = _get_server(os.getpid())
            self.pid = self._server.spawn_process(main, arguments[0], log_path)
            _exit_codes.pop(self.pid, None)
        wait_until(lambda: os.getpgid(self.pid) == self.pid, interval_s=0.001)

    def poll(self) -> int | None:
        with _server_lock:
            _exit_codes.update(self._server.reap_processes())
        return _exit_codes.get(self.pid)

    def wait(self) -> int:
        wait_until(lambda: self.poll() is not None, interval_s=0.002)
        return _exit_codes[self.pid]

    def send_signal(self, signal_number: int) -> None:
        if self.poll() is None:
            os.kill(self.pid, signal_number)

    def kill(self) -> None:
        self.send_signal(signal.SIGKILL)
