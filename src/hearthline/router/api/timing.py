"""The breakdown of the time to the first token, as clients get it."""

import msgspec

from hearthline.journal.records import FirstTokenTiming

PHASE_NAMES = tuple(name.removesuffix("_ms") for name in FirstTokenTiming.__struct_fields__)

_HEADER_FORMAT = ", ".join(f"{name};dur=%d" for name in PHASE_NAMES)
_MEMBERS_FORMAT = ",".join(f'"{name}_ms":%d' for name in PHASE_NAMES)
_FRAME_END = b"}\n\n"
_TIMED_FRAME_END = b',"hearthline_timing":{%b}%b' % (_MEMBERS_FORMAT.encode(), _FRAME_END)


def sum_timing_ms(timing: FirstTokenTiming | None) -> int:
    return sum(msgspec.structs.astuple(timing)) if timing else 0


def format_server_timing(timing: FirstTokenTiming) -> str:
    return _HEADER_FORMAT % msgspec.structs.astuple(timing)


def add_timing(frames: bytes, timing: FirstTokenTiming | None) -> bytes:
    """Add `timing` to the JSON object in the last of `frames`."""
    if not timing:
        return frames
    return frames.removesuffix(_FRAME_END) + _TIMED_FRAME_END % msgspec.structs.astuple(timing)
