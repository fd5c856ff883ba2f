"""The start of a home's process: the first installation replaces itself with the selected code.

The process keeps its ID, so its service manager needs to know nothing about profiles.
"""

import contextlib
import fcntl
import os
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Literal, TypeAlias

from hearthline.node.config import NodeConfig
from hearthline.node.state_files import open_locked_pid_file
from hearthline.node.updates.state import SWITCH_LOCK_FILE, load_state, locate_component
from hearthline.release.plan import Installation

Role: TypeAlias = Literal["agent", "watchdog", "updater"]

UPDATER_START_FILE = "updater-starting"
"""A file that exists from the launch of a profile's updater until a router has answered it."""
_LAUNCHED_VARIABLE = "HEARTHLINE_LAUNCHED_PID"


def get_pid_path(config: NodeConfig, role: Role) -> Path:
    """Return the file that is locked before any code of a profile runs, unlike the role's own."""
    return config.state_directory / f"{role}.launch"


def is_launched() -> bool:
    """Return whether this process runs a profile's code."""
    return os.environ.get(_LAUNCHED_VARIABLE) == str(os.getpid())


@contextlib.contextmanager
def launch_installation(config: NodeConfig, role: Role) -> Iterator[None]:
    """Enter the body only in the code that `role` should run. It waits for the end of a switch."""
    if is_launched() or not (directory := config.releases_directory):
        yield
        return
    with _exclude_switch(directory):
        pid_file = open_locked_pid_file(get_pid_path(config, role))
        state = load_state(directory)
    with pid_file:
        installation = _select_updater(directory, state.proven) if role == "updater" else None
        if agent := (installation or state.running).profile.agent:
            paths = str(locate_component(directory, agent)), os.environ.get("PYTHONPATH")
            variables = {
                "PYTHONPATH": os.pathsep.join(filter(None, paths)),
                _LAUNCHED_VARIABLE: str(os.getpid()),
            }
            os.set_inheritable(pid_file.fileno(), True)
            arguments = [sys.executable, "-P", "-m", "hearthline", *sys.argv[1:]]
            os.execve(sys.executable, arguments, os.environ | variables)
        yield


def _select_updater(directory: Path, proven: Installation) -> Installation:
    """Return `proven`, or the first installation if the last launch never reached a router."""
    path = directory / UPDATER_START_FILE
    with contextlib.suppress(OSError):
        if proven.profile.agent:
            path.touch(exist_ok=False)
            return proven
    path.unlink(missing_ok=True)
    return Installation()


@contextlib.contextmanager
def _exclude_switch(directory: Path) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(FileNotFoundError):  # No updater has run yet.
            file = stack.enter_context((directory / SWITCH_LOCK_FILE).open("rb"))
            fcntl.flock(file, fcntl.LOCK_SH)
        yield
