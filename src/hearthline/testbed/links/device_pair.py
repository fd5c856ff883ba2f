"""A pair of devices that joins two namespaces: the only part that differs between backends."""

from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol

from hearthline.testbed.links.interface import LinkProfile
from hearthline.testbed.links.namespaces import Namespace

MAX_LINK_COUNT = 4096
"""Links that one shaper carries. A power of two."""

QUEUE_LIMIT_MS = 100
"""A link drops a packet that would wait longer than this to be transmitted."""

_VETH_OPTIONS = "address 02:00:00:00:00:01 gso_max_segs 1"


@dataclass(frozen=True, slots=True)
class ShaperCounters:
    packet_count: int = 0
    overflow_count: int = 0
    lateness_histogram_ms: Counter[float] = field(default_factory=Counter)
    """Packet counts by upper bound of lateness."""
    failure: str | None = None

    def __add__(self, other: "ShaperCounters") -> "ShaperCounters":
        return ShaperCounters(
            self.packet_count + other.packet_count,
            self.overflow_count + other.overflow_count,
            self.lateness_histogram_ms + other.lateness_histogram_ms,
            self.failure or other.failure,
        )


@dataclass(frozen=True, slots=True)
class DevicePair:
    """Two devices called `name`. The uplink runs from `inner` to `outer`."""

    name: str
    inner: Namespace
    outer: Namespace
    batch_interval_us: int = 1
    """The TUN backend moves packets only at multiples of this, which adds to their lateness."""

    def create_veth(self) -> None:
        """Create the devices as a veth pair.

        Both ends have one MAC address, so no ARP is needed. Segmentation offload is off, so that
        netem loses single packets and not whole bursts.
        """
        self.outer.run_batch(
            "ip",
            [
                f"link add {self.name} {_VETH_OPTIONS} type veth "
                f"peer name {self.name} {_VETH_OPTIONS} netns {self.inner.path}"
            ],
        )

    def read_counters(self) -> ShaperCounters:
        """Return the numbers of packets that the two devices transmitted and dropped."""
        packet_count = drop_count = 0
        for namespace in (self.inner, self.outer):
            with namespace.enter_temporarily():
                lines = Path("/proc/thread-self/net/dev").read_text().splitlines()
            columns = next(row for row in map(str.split, lines) if row[0] == f"{self.name}:")
            packet_count += int(columns[10])
            drop_count += int(columns[12])
        return ShaperCounters(packet_count, drop_count)


class Shaper(Protocol):
    """Applies one profile for each link to the packets that cross a `DevicePair`.

    A packet's link index is its inner address modulo `MAX_LINK_COUNT`, or 0 if no profile has that
    index. A shaper with a single profile therefore applies it to everything.
    """

    def set_profile(self, index: int, profile: LinkProfile) -> None: ...

    def read_counters(self) -> ShaperCounters: ...


ShaperFactory = Callable[[DevicePair, Sequence[LinkProfile]], AbstractContextManager[Shaper]]
"""Creates the devices, which the caller then brings up and routes through."""
