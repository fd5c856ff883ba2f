"""Maps the file of an `EngineRecord`. The stop timer must start quickly, so this imports little."""

import ctypes
import mmap
import os

from hearthline.node.engine_record import EngineRecord


def map_record_file(descriptor: int) -> EngineRecord:
    """Extend the file with zeros if it is new or has an earlier release's shorter record."""
    size_bytes = ctypes.sizeof(EngineRecord)
    os.posix_fallocate(descriptor, 0, size_bytes)
    return EngineRecord.from_buffer(mmap.mmap(descriptor, size_bytes))
