"""Linux facilities that act without any process being scheduled. Python has no module for them."""

import contextlib
import ctypes
import fcntl
import os
import signal
import time
from collections.abc import Sequence
from pathlib import Path

_PR_SET_PDEATHSIG = 1
_PR_SET_DUMPABLE = 4
_PR_SET_NO_NEW_PRIVS = 38
_PR_CAP_AMBIENT = 47
_PR_CAP_AMBIENT_CLEAR_ALL = 4
_libc = ctypes.CDLL("librt.so.1", use_errno=True)


class _SignalEvent(ctypes.Structure):
    """`struct sigevent`. A `sigev_notify` of 0 is `SIGEV_SIGNAL`."""

    _fields_ = (
        ("sigev_value", ctypes.c_void_p),
        ("sigev_signo", ctypes.c_int),
        ("sigev_notify", ctypes.c_int),
        ("padding", ctypes.c_char * 64),
    )


class KillTimer:
    """Makes the kernel kill this process at a deadline, even if it is stopped or hangs."""

    def __init__(self) -> None:
        self._timer_id = ctypes.c_void_p()
        event = _SignalEvent(sigev_signo=signal.SIGKILL)
        arguments = (ctypes.byref(event), ctypes.byref(self._timer_id))
        _call_libc("timer_create", time.CLOCK_BOOTTIME, *arguments)

    def set_deadline(self, deadline: float) -> None:
        """Arm the timer for `deadline`, a positive time of `CLOCK_BOOTTIME`."""
        setting = (ctypes.c_long * 4)(0, 0, int(deadline), int(deadline % 1 * 1e9))
        is_absolute = 1
        _call_libc("timer_settime", self._timer_id, is_absolute, ctypes.byref(setting), None)


class DeathSignal:
    """Makes the kernel send a signal when this process ends, in whatever way.

    Unlike `PR_SET_PDEATHSIG`, it reaches a whole process group, or a process that is no child. Both
    ends of a pipe use signal-driven I/O (fcntl(2)), so the closing of either one sends the signal.
    """

    def __init__(self, number: signal.Signals) -> None:
        self.descriptors = os.pipe()
        for descriptor in self.descriptors:
            fcntl.fcntl(descriptor, fcntl.F_SETSIG, number)
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_ASYNC)

    def set_target(self, target: int) -> None:
        """Aim the signal at `target`, as in kill(2).

        The caller's effective user must be root or the target's.
        """
        for descriptor in self.descriptors:
            fcntl.fcntl(descriptor, fcntl.F_SETOWN, target)

    def send_now(self) -> None:
        for descriptor in self.descriptors:
            os.close(descriptor)

    def cancel(self) -> None:
        self.set_target(0)
        self.send_now()


def set_targets(signals: Sequence[DeathSignal], targets: Sequence[int], user_id: int) -> None:
    """Give each signal its target, which belongs to `user_id`. This needs `CAP_SETUID`.

    If `user_id` is 0, a caller of another user loses all its capabilities (capabilities(7)).
    """
    own_user_id = os.geteuid()
    os.seteuid(user_id if own_user_id else 0)
    try:
        for death_signal, target in zip(signals, targets, strict=True):
            with contextlib.suppress(ProcessLookupError):
                death_signal.set_target(target)
    finally:
        os.seteuid(own_user_id)


def confine_child() -> None:
    """End with the parent, and drop its capabilities and OOM protection.

    Call this between fork and exec.
    """
    for option, value in (
        (_PR_SET_PDEATHSIG, signal.SIGKILL),
        (_PR_CAP_AMBIENT, _PR_CAP_AMBIENT_CLEAR_ALL),
        (_PR_SET_NO_NEW_PRIVS, 1),
        (_PR_SET_DUMPABLE, 1),  # A change of user has made /proc/self read-only.
    ):
        _call_libc("prctl", option, *map(ctypes.c_ulong, (value, 0, 0, 0)))
    Path("/proc/self/oom_score_adj").write_bytes(b"1000")


def deny_process_access() -> None:
    """Keep this user's other processes out of `/proc/PID/root` and this process's memory."""
    _call_libc("prctl", _PR_SET_DUMPABLE, *map(ctypes.c_ulong, (0, 0, 0, 0)))


def _call_libc(name: str, *arguments: object) -> None:
    if getattr(_libc, name)(*arguments):
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")
