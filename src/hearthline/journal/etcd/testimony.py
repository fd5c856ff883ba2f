"""A router's evidence of how far the journal had committed.

Every request to etcd carries a unique marker, which thereby becomes part of its Raft log entry.
A log that contains the marker of a committed entry contains every earlier entry too.
"""

import msgspec

TESTIMONY_PATH = "/journal/testimony"


class Testimony(msgspec.Struct, frozen=True):
    """The latest commit that one router process has seen.

    A process that has seen none has no testimony, so a router that restarted after the majority
    was lost cannot testify. Any commit that it has seen follows all that its predecessor saw.
    """

    revision: int
    marker: bytes
