"""Runs a program whose fsync calls are slow: `python slow_disk.py DELAY_PATH PROGRAM ARGUMENT...`.

Each call of the program or its children waits for the number of seconds in the file DELAY_PATH, if
that exists. etcd makes system calls without the C library, so this uses seccomp's notifications.
"""

import contextlib
import ctypes
import fcntl
import os
import signal
import struct
import sys
import threading
from pathlib import Path

SYSTEM_CALLS = {"x86_64": (317, 74, 75), "aarch64": (277, 82, 83)}
PR_SET_PDEATHSIG, PR_SET_NO_NEW_PRIVS = 1, 38
SET_MODE_FILTER, FLAG_NEW_LISTENER, FLAG_CONTINUE = 1, 8, 1
FLAG_WAIT_KILLABLE = 32
"""As in a real fsync, only SIGKILL ends the wait. Before Linux 5.19, any signal restarts it."""
NOTIF_RECV, NOTIF_SEND = 0xC0502100, 0xC0182101
BPF_LOAD, BPF_JUMP_IF_EQUAL, BPF_RETURN = 0x20, 0x15, 0x06
RET_ALLOW, RET_USER_NOTIF = 0x7FFF0000, 0x7FC00000
LIBC = ctypes.CDLL(None, use_errno=True)


def install_filter() -> int:
    seccomp, fsync, fdatasync = SYSTEM_CALLS[os.uname().machine]
    rows = (
        (BPF_LOAD, 0, 0, 0),
        (BPF_JUMP_IF_EQUAL, 2, 0, fsync),
        (BPF_JUMP_IF_EQUAL, 1, 0, fdatasync),
        (BPF_RETURN, 0, 0, RET_ALLOW),
        (BPF_RETURN, 0, 0, RET_USER_NOTIF),
    )
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in rows))
    LIBC.prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
    program = struct.pack("HP", len(rows), ctypes.addressof(code))
    for flags in (FLAG_NEW_LISTENER | FLAG_WAIT_KILLABLE, FLAG_NEW_LISTENER):
        if (listener := LIBC.syscall(seccomp, SET_MODE_FILTER, flags, program)) >= 0:
            return int(listener)
    raise OSError(ctypes.get_errno(), "seccomp refused the filter")


def continue_call(listener: int, call_id: bytes) -> None:
    with contextlib.suppress(FileNotFoundError):  # A signal has interrupted the call.
        fcntl.ioctl(listener, NOTIF_SEND, call_id + struct.pack("qiI", 0, 0, FLAG_CONTINUE))


def delay_calls(listener: int, delay_path: Path) -> None:
    LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    while True:
        with contextlib.suppress(FileNotFoundError, InterruptedError):
            call_id = fcntl.ioctl(listener, NOTIF_RECV, bytes(80))[:8]
            if delay_s := delay_path.exists() and float(delay_path.read_text() or 0):
                threading.Timer(delay_s, continue_call, (listener, call_id)).start()
            else:
                continue_call(listener, call_id)


if __name__ == "__main__":
    listener = install_filter()
    if not os.fork():
        delay_calls(listener, Path(sys.argv[1]))
    os.execvp(sys.argv[2], sys.argv[2:])
