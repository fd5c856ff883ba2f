"""The parent of every process of a cluster.

The server imports the homes' code once and forks each process from that state, which saves
each of them its imports. It is also a child subreaper in a session of its own.
However the launcher ends, the server reads end of file and kills all of its descendants,
including stopped and orphaned ones.
"""

import contextlib
import ctypes
import gc
import importlib
import os
import signal
import subprocess
import sys
import traceback
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NoReturn

import psutil

from hearthline.config import ConfigError

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36


@dataclass(frozen=True, slots=True)
class _SpawnRequest:
    main: Callable[[], object]
    title: str
    log_path: Path


class ForkServer:
    """The launcher's end."""

    def __init__(
        self, preloaded_modules: Sequence[str], lock_descriptor: int, runtime_path: Path
    ) -> None:
        """Start the server.

        Once its descendants are dead, it removes `runtime_path` and closes `lock_descriptor`.
        """
        self._connection, server_end = Pipe()
        with server_end:
            descriptors = (server_end.fileno(), lock_descriptor)
            self._process = subprocess.Popen(
                [
                    *(sys.executable, "-P", "-c", f"from {__name__} import serve; serve()"),
                    *map(str, descriptors),
                    runtime_path,
                    *preloaded_modules,
                ],
                pass_fds=descriptors,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                start_new_session=True,
            )

    def spawn_process(self, main: Callable[[], object], title: str, log_path: Path) -> int:
        """Call the picklable `main` in a new session and process group, and return their ID.

        `title` is the name that `top` shows.
        """
        pid: int = self._call_server(_SpawnRequest(main, title, log_path))
        return pid

    def reap_processes(self) -> dict[int, int]:
        """Return the exit code of each descendant that ended since the last call, by process ID.

        A process stays a zombie until then, so its ID cannot be reused without the caller knowing.
        """
        exit_codes: dict[int, int] = self._call_server(None)
        return exit_codes

    def close(self) -> None:
        """Kill every descendant of the server, and wait until none is left."""
        self._connection.close()
        self._process.wait()

    def _call_server(self, request: _SpawnRequest | None) -> Any:
        try:
            self._connection.send(request)
            return self._connection.recv()
        except (EOFError, OSError) as error:
            raise ConfigError(f"the fork server (PID {self._process.pid}) ended") from error


def serve() -> None:
    """Run the server with the arguments that `ForkServer` put in `sys.argv`."""
    descriptors = [int(argument) for argument in sys.argv[1:3]]
    connection = Connection(descriptors[0])
    _set_process_option(_PR_SET_CHILD_SUBREAPER, 1)
    # A launcher that a shell started in the background passes on an ignored SIGINT.
    for stop_signal in (signal.SIGINT, signal.SIGTERM):
        signal.signal(stop_signal, signal.default_int_handler)
    try:
        gc.disable()
        for module in sys.argv[4:]:
            importlib.import_module(module)
        gc.freeze()  # A collection in a child would otherwise copy the shared pages.
        gc.enable()
        while True:
            request = connection.recv()
            connection.send(_fork_child(request, descriptors) if request else _reap_children())
    except (EOFError, ConnectionError, KeyboardInterrupt):
        pass
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        _kill_descendants()
        Path(sys.argv[3]).unlink(missing_ok=True)


def _fork_child(request: _SpawnRequest, server_descriptors: list[int]) -> int:
    pid = os.fork()
    if pid == 0:
        _run_child(request, server_descriptors)
    return pid


def _run_child(request: _SpawnRequest, server_descriptors: list[int]) -> NoReturn:
    exit_code = 1
    try:
        # With autogroup scheduling, all processes of one session share the CPU weight of one.
        os.setsid()
        _set_process_option(_PR_SET_PDEATHSIG, signal.SIGKILL)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        Path("/proc/self/comm").write_text(request.title)
        for descriptor in server_descriptors:
            os.close(descriptor)
        with request.log_path.open("ab") as log:
            os.dup2(log.fileno(), sys.stdout.fileno())
            os.dup2(log.fileno(), sys.stderr.fileno())
        request.main()
        exit_code = 0
    except SystemExit as exit_request:
        exit_code = exit_request.code if isinstance(exit_request.code, int) else 1
    except BaseException:
        traceback.print_exc()
    finally:
        try:
            sys.stdout.flush()
        finally:
            os._exit(exit_code)


def _reap_children() -> dict[int, int]:
    exit_codes = {}
    with contextlib.suppress(ChildProcessError):
        while (result := os.waitpid(-1, os.WNOHANG))[0]:
            exit_codes[result[0]] = os.waitstatus_to_exitcode(result[1])
    return exit_codes


def _kill_descendants() -> None:
    # The children of a killed process become the server's, and the next pass finds them.
    while children := psutil.Process().children():
        for child in children:
            os.kill(child.pid, signal.SIGKILL)
        for child in children:
            os.waitpid(child.pid, 0)


def _set_process_option(option: int, value: int) -> None:
    if ctypes.CDLL(None, use_errno=True).prctl(option, ctypes.c_ulong(value), 0, 0, 0):
        raise OSError(ctypes.get_errno(), f"prctl({option}, {value}) failed")
