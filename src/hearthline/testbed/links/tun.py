"""The TUN backend: a process of `delay_line.c` for each device pair."""

import ctypes
import fcntl
import functools
import io
import mmap
import os
import struct
import subprocess
import tempfile
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from hearthline.testbed.links.device_pair import (
    MAX_LINK_COUNT,
    QUEUE_LIMIT_MS,
    DevicePair,
    Shaper,
    ShaperCounters,
)
from hearthline.testbed.links.interface import LinkProfile
from hearthline.testbed.links.namespaces import (
    LinkError,
    Namespace,
    call_libc,
    find_tool,
    open_process_descriptor,
)
from hearthline.testbed.priorities import DELAY_LINE_PRIORITY, set_realtime_priority

_MFD_CLOEXEC = 1
_BUCKET_COUNT = 2000
_BUCKET_WIDTH_US = 100
_DEVICE_QUEUE_PACKETS = 16384
_TUNSETIFF = 0x400454CA
_IFF_TUN = 0x0001
_IFF_NO_PI = 0x1000


class _Profile(ctypes.Structure):
    _fields_ = (
        ("delay_us", ctypes.c_uint32),
        ("loss_ppm", ctypes.c_uint32),
        ("uplink_kbit", ctypes.c_uint32),
        ("downlink_kbit", ctypes.c_uint32),
    )


class _SharedMemory(ctypes.Structure):
    _fields_ = (
        ("link_count", ctypes.c_uint64),
        ("overflow_count", ctypes.c_uint64),
        ("lateness_histogram", ctypes.c_uint64 * _BUCKET_COUNT),
        ("profiles", _Profile * MAX_LINK_COUNT),
    )


class _DelayLine:
    def __init__(self, shared: _SharedMemory, process: subprocess.Popen[bytes]) -> None:
        self._shared = shared
        self._process = process

    def set_profile(self, index: int, profile: LinkProfile) -> None:
        # Field by field, because each aligned 32-bit store is atomic.
        record = self._shared.profiles[index]
        record.delay_us = round(profile.rtt_ms * 500)
        record.loss_ppm = round(profile.loss * 1e6)
        record.uplink_kbit, record.downlink_kbit = (
            round(rate_mbit * 1000) for rate_mbit in profile.rates_mbit
        )

    def read_counters(self) -> ShaperCounters:
        histogram = {
            bucket * _BUCKET_WIDTH_US / 1000: count
            for bucket, count in enumerate(self._shared.lateness_histogram, start=1)
            if count
        }
        status = self._process.poll()
        failure = None if status is None else f"a delay line exited with status {status}"
        return ShaperCounters(
            overflow_count=self._shared.overflow_count,
            lateness_histogram_ms=Counter(histogram),
            failure=failure,
        )


@contextmanager
def open_tun_shaper(pair: DevicePair, profiles: Sequence[LinkProfile]) -> Iterator[Shaper]:
    shared, process = _start_delay_line(pair)
    with process:
        try:
            delay_line = _DelayLine(shared, process)
            shared.link_count = len(profiles)
            for index, profile in enumerate(profiles):
                delay_line.set_profile(index, profile)
            yield delay_line
        finally:
            process.kill()


def _start_delay_line(pair: DevicePair) -> tuple[_SharedMemory, subprocess.Popen[bytes]]:
    executable = _compile_delay_line()
    with (
        _create_device(pair.inner, pair.name) as inner,
        _create_device(pair.outer, pair.name) as outer,
        io.FileIO(call_libc("memfd_create", b"delay_line_state", _MFD_CLOEXEC), "r+") as memory,
        io.FileIO(open_process_descriptor(os.getpid())) as harness,
    ):
        memory.truncate(ctypes.sizeof(_SharedMemory))
        shared = _SharedMemory.from_buffer(mmap.mmap(memory.fileno(), 0))
        descriptors = [file.fileno() for file in (inner, outer, memory, harness)]
        # A session of its own keeps the links up while the harness shuts down after Ctrl-C.
        process = subprocess.Popen(
            [f"/proc/self/fd/{executable}", *map(str, descriptors), str(pair.batch_interval_us)],
            pass_fds=(executable, *descriptors),
            start_new_session=True,
        )
    set_realtime_priority(process.pid, DELAY_LINE_PRIORITY)
    return shared, process


def _create_device(namespace: Namespace, name: str) -> io.FileIO:
    try:
        with namespace.enter_temporarily():
            device = io.FileIO(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK), "r+")
    except OSError as error:
        raise LinkError(
            f"the TUN backend needs read and write access to /dev/net/tun ({error}). "
            "Run as root, or pass `--links none` to run without emulated links."
        ) from error
    # `ip tuntap` makes the device last as long as its namespace. Removing a device when its
    # descriptor is closed would block for about 70 ms each time.
    namespace.run_batch(
        "ip", [f"tuntap add {name} mode tun", f"link set {name} txqueuelen {_DEVICE_QUEUE_PACKETS}"]
    )
    fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH22x", name.encode(), _IFF_TUN | _IFF_NO_PI))
    return device


@functools.cache
def _compile_delay_line() -> int:
    """Return a descriptor of the executable, which is kept in memory and so is never stale."""
    command = [
        find_tool(os.environ.get("CC", "cc"), "a C compiler (gcc and libc6-dev on Debian)"),
        "-O2",
        f"-DMAX_LINK_COUNT={MAX_LINK_COUNT}",
        f"-DQUEUE_LIMIT_MS={QUEUE_LIMIT_MS}",
        f"-DBUCKET_COUNT={_BUCKET_COUNT}",
        f"-DBUCKET_WIDTH_US={_BUCKET_WIDTH_US}",
        str(Path(__file__).with_name("delay_line.c")),
    ]
    with tempfile.TemporaryDirectory() as directory:
        output_path = Path(directory, "delay_line")
        result = subprocess.run([*command, "-o", output_path], capture_output=True, text=True)
        if result.returncode:
            raise LinkError(f"cannot compile the delay line: {result.stderr.strip()}")
        descriptor = call_libc("memfd_create", b"delay_line", _MFD_CLOEXEC)
        os.write(descriptor, output_path.read_bytes())
    return descriptor
