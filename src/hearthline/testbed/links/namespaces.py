"""Anonymous network namespaces.

A namespace has no name and no mount. Only a descriptor of the harness and the processes inside it
keep it alive, so the kernel removes it with its devices even if the harness is killed.
"""

import ctypes
import errno
import os
import shutil
import subprocess
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from hearthline.config import ConfigError

_CLONE_NEWUSER = 0x10000000
_CLONE_NEWNET = 0x40000000
_THREAD_NAMESPACE_PATH = "/proc/thread-self/ns/net"
_SYS_PIDFD_OPEN = 434
_libc = ctypes.CDLL(None, use_errno=True)


class LinkError(ConfigError):
    """Links cannot be emulated as requested. The message says what is missing."""


@dataclass(frozen=True, slots=True)
class Namespace:
    path: str
    """The harness's descriptor under /proc, which other processes can open too."""

    def enter(self) -> None:
        """Move the calling thread into this namespace. Its open sockets stay where they are."""
        with Path(self.path).open("rb") as file:
            call_libc("setns", file.fileno(), _CLONE_NEWNET)

    @contextmanager
    def enter_temporarily(self) -> Iterator[None]:
        with _restore_namespace():
            self.enter()
            yield

    def run_tool(self, tool: str, *arguments: str, input_text: str = "") -> str:
        """Run `ip` or `tc` in this namespace and return its output."""
        command = [find_tool(tool, "iproute2"), *arguments]
        with self.enter_temporarily():
            result = subprocess.run(command, input=input_text, capture_output=True, text=True)
        if result.returncode:
            raise LinkError(f"`{' '.join(command)}` failed: {result.stderr.strip()}")
        return result.stdout

    def run_batch(self, tool: str, commands: Iterable[str]) -> None:
        self.run_tool(tool, "-batch", "-", input_text="".join(f"{line}\n" for line in commands))

    def set_sysctls(self, values: Mapping[str, int]) -> None:
        """Write `values`, whose keys are paths under /proc/sys/net."""
        with self.enter_temporarily():
            for key, value in values.items():
                try:
                    Path("/proc/sys/net", key).write_text(str(value))
                except OSError as error:
                    raise LinkError(f"link emulation must write a sysctl: {error}") from error


@contextmanager
def create_namespace() -> Iterator[Namespace]:
    """Create a namespace that holds only a loopback device, which is down."""
    with ExitStack() as stack:
        with _restore_namespace():
            call_libc("unshare", _CLONE_NEWNET)
            namespace = stack.enter_context(open_current_namespace())
        yield namespace


@contextmanager
def open_current_namespace() -> Iterator[Namespace]:
    descriptor = os.open(_THREAD_NAMESPACE_PATH, os.O_RDONLY)
    try:
        yield Namespace(f"/proc/{os.getpid()}/fd/{descriptor}")
    finally:
        os.close(descriptor)


def acquire_namespace_rights() -> None:
    """Ensure that this process may create and configure network namespaces.

    An unprivileged process becomes root of a new user namespace and loses access to its original
    network, both permanently. The kernel allows that only while the process has one thread.
    """
    try:
        with create_namespace():
            return
    except OSError:
        user_id, group_id = os.geteuid(), os.getegid()
    try:
        call_libc("unshare", _CLONE_NEWUSER | _CLONE_NEWNET)
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user_id} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group_id} 1")
    except OSError as error:
        remedy = (
            "Start this multi-threaded process under `unshare --map-root-user --net`"
            if error.errno == errno.EINVAL
            else "Run as root with CAP_SYS_ADMIN and CAP_NET_ADMIN, or allow user namespaces"
        )
        raise LinkError(
            f"link emulation needs the right to create network namespaces ({error}). "
            f"{remedy}, or pass `--links none` to run without emulated links."
        ) from error
    Namespace(_THREAD_NAMESPACE_PATH).run_tool("ip", "link", "set", "lo", "up")


def find_tool(name: str, package: str) -> str:
    """Return the path of a program. An unprivileged user's PATH often omits /usr/sbin."""
    path = shutil.which(name, path=os.pathsep.join([*os.get_exec_path(), "/usr/sbin", "/sbin"]))
    if path is None:
        raise LinkError(f"link emulation needs the program `{name}`: install {package}")
    return path


@contextmanager
def _restore_namespace() -> Iterator[None]:
    with Path(_THREAD_NAMESPACE_PATH).open("rb") as original:
        # Entering the current namespace fails now if returning to it would fail later.
        call_libc("setns", original.fileno(), _CLONE_NEWNET)
        try:
            yield
        finally:
            call_libc("setns", original.fileno(), _CLONE_NEWNET)


def open_process_descriptor(pid: int) -> int:
    return call_libc("syscall", _SYS_PIDFD_OPEN, pid, 0)


def call_libc(function_name: str, *arguments: int | bytes) -> int:
    """Call a function of the C library, and raise `OSError` if it fails.

    `os` lacks `setns` before Python 3.12, and `memfd_create` in portable builds like conda's.
    """
    result: int = getattr(_libc, function_name)(*arguments)
    if result < 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{function_name}: {os.strerror(error_number)}")
    return result
