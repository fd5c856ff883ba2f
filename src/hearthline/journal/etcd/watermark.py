"""A router's commit watermark: how far the journal had committed.

Every request to etcd carries a unique marker, which thereby becomes part of its Raft log entry.
A log that contains the marker of a committed entry contains every earlier entry too.
"""

import msgspec

WATERMARK_PATH = "/journal/watermark"


class CommitWatermark(msgspec.Struct, frozen=True):
    """The latest commit that one router process has seen.

    A process that has seen none has no watermark, as with a router that restarted after the
    majority was lost. Any commit that a process has seen follows all of its predecessor's.
    """

    revision: int
    marker: bytes
