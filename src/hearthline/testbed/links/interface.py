"""What the harness sees of the emulated network, whichever backend provides it."""

from collections.abc import Collection, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, field
from typing import Literal, Protocol

from hearthline.testbed.links.namespaces import LinkError, Namespace

Backend = Literal["netem", "tun", "none"]

_MAX_MBIT = 10_000.0
_MIN_DOWNLINK_MBIT = 200.0


@dataclass(frozen=True, slots=True)
class LinkProfile:
    """The condition of one link. Half of `rtt_ms`, and all of `loss`, apply in each direction."""

    rtt_ms: float = 0.0
    uplink_mbit: float | None = None
    """None leaves both directions unlimited."""
    loss: float = 0.0

    def __post_init__(self) -> None:
        uplink_mbit, _ = self.rates_mbit
        if not (0 <= self.rtt_ms <= 60_000 and 0 <= self.loss <= 1 and uplink_mbit >= 0.01):
            raise LinkError(
                f"{self}: expected rtt_ms from 0 to 60000, loss from 0 to 1, "
                "and uplink_mbit of at least 0.01"
            )

    @property
    def rates_mbit(self) -> tuple[float, float]:
        """The rates of the uplink and the downlink."""
        uplink_mbit = _MAX_MBIT if self.uplink_mbit is None else min(self.uplink_mbit, _MAX_MBIT)
        return uplink_mbit, max(uplink_mbit, _MIN_DOWNLINK_MBIT)


@dataclass(frozen=True, slots=True)
class MetroTopology:
    """The hosts of one metro, by names that are unique among all metros."""

    homes: Mapping[str, LinkProfile]
    servers: Sequence[str]
    """Routers and journal replicas."""
    shaped_servers: Collection[str] = ()
    """The servers whose profile may be set. On TUN, that ability adds about 1 ms to their RTT."""
    backbone_rtt_ms: float = 0.0
    """A path between metros crosses the backbone links of both."""
    server_sites: Mapping[str, int] = field(default_factory=dict)
    """Each server's site. Site 0, the default, also has the homes, backbone and harness."""
    site_rtt_ms: float = 0.0


@dataclass(frozen=True, slots=True)
class Endpoint:
    """Where the processes of one home or server run. It can be pickled."""

    host: str
    """The address to listen on and, for a home, to dial from."""
    namespace: Namespace | None = None
    """None is the harness's own namespace. The homes of one metro share a namespace."""

    def enter_namespace(self) -> None:
        """Move the calling thread into the namespace. Call it first in a forked process."""
        if self.namespace:
            self.namespace.enter()

    def enter_temporarily(self) -> AbstractContextManager[None]:
        """Enter the namespace temporarily, for example to create a socket that stays in it."""
        return self.namespace.enter_temporarily() if self.namespace else nullcontext()


@dataclass(frozen=True, slots=True)
class LinkStatistics:
    """How faithful the emulation has been since its start or the last reset."""

    packet_count: int = 0
    overflow_count: int = 0
    """Packets that the emulator dropped although no profile called for it."""
    lateness_p50_ms: float | None = None
    """Delay beyond the profile's, in one direction. Only the TUN backend measures it."""
    lateness_p99_ms: float | None = None
    invalid_reason: str | None = None
    """Set if the emulator distorted the run enough to invalidate its timings."""


class Links(Protocol):
    """A running network. A change blocks for a few milliseconds and breaks no connection."""

    @property
    def backend(self) -> Backend: ...

    def get_endpoint(self, name: str) -> Endpoint: ...

    def set_profile(self, name: str, profile: LinkProfile) -> None:
        """Change the link of a home or of one of the `shaped_servers`."""

    def set_partitioned(self, name: str, is_partitioned: bool) -> None:
        """Silently drop all packets to and from a home or server, or stop doing so.

        The harness cannot reach a partitioned server, but can reach a partitioned home.
        """

    def get_statistics(self) -> LinkStatistics: ...

    def reset_statistics(self) -> None:
        """Count from now on, for example to leave out the start of a cluster."""
