"""The netem backend: a veth pair with a class for each link on both ends.

htb only classifies. In each class, netem applies loss and delay, and its child tbf applies the rate
with a queue bounded in bytes. netem's own limit counts packets, those in flight included, so it
cannot express `QUEUE_LIMIT_MS`.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from hearthline.testbed.links.device_pair import (
    MAX_LINK_COUNT,
    QUEUE_LIMIT_MS,
    DevicePair,
    Shaper,
    ShaperCounters,
)
from hearthline.testbed.links.interface import LinkProfile
from hearthline.testbed.links.namespaces import LinkError, create_namespace

_SOURCE_OFFSET = 12
_DESTINATION_OFFSET = 16
_NETEM_HANDLE_BASE = 0x2000
_TBF_HANDLE_BASE = 0x4000
_MIN_BURST_BYTES = 1600


class _NetemShaper:
    def __init__(self, pair: DevicePair) -> None:
        self._pair = pair

    def set_profile(self, index: int, profile: LinkProfile) -> None:
        self.configure_links("change", {index: profile})

    def read_counters(self) -> ShaperCounters:
        return ShaperCounters()

    def configure_links(self, verb: str, profiles: dict[int, LinkProfile]) -> None:
        for namespace, is_uplink in ((self._pair.inner, True), (self._pair.outer, False)):
            commands = (
                f"qdisc {verb} dev {self._pair.name} {qdisc}"
                for index, profile in profiles.items()
                for qdisc in _describe_qdiscs(index, profile, is_uplink)
            )
            namespace.run_batch("tc", commands)


def has_netem() -> bool:
    with create_namespace() as namespace:
        try:
            namespace.run_tool("tc", "qdisc", "add", "dev", "lo", "root", "netem")
        except LinkError:
            return False
    return True


@contextmanager
def open_netem_shaper(pair: DevicePair, profiles: Sequence[LinkProfile]) -> Iterator[Shaper]:
    pair.create_veth()
    pair.inner.run_batch("tc", _build_classifier(pair.name, len(profiles), _SOURCE_OFFSET))
    pair.outer.run_batch("tc", _build_classifier(pair.name, len(profiles), _DESTINATION_OFFSET))
    shaper = _NetemShaper(pair)
    shaper.configure_links("add", dict(enumerate(profiles)))
    yield shaper


def _build_classifier(device: str, link_count: int, address_offset: int) -> Iterator[str]:
    """Yield commands that put link N in class N + 1, hashing the last byte of its address."""
    add_filter = f"filter add dev {device} parent 1: protocol ip prio 1"
    yield f"qdisc add dev {device} root handle 1: htb default 1"
    yield f"{add_filter} handle 2: u32 divisor 256"
    yield f"{add_filter} u32 match u32 0 0 hashkey mask 0xff at {address_offset} link 2:"
    for index in range(link_count):
        class_id = f"1:{index + 1:x}"
        yield (
            f"class add dev {device} parent 1: classid {class_id} "
            "htb rate 100gbit burst 16m cburst 16m quantum 1514"
        )
        yield (
            f"{add_filter} u32 ht 2:{index % 256:x}: "
            f"match u32 {index:#x} {MAX_LINK_COUNT - 1:#x} at {address_offset} flowid {class_id}"
        )


def _describe_qdiscs(index: int, profile: LinkProfile, is_uplink: bool) -> Iterator[str]:
    rate_mbit = profile.rates_mbit[0 if is_uplink else 1]
    netem_handle = f"{_NETEM_HANDLE_BASE + index:x}:"
    # With any `rate`, netem keeps packets in order when the delay decreases.
    yield (
        f"parent 1:{index + 1:x} handle {netem_handle} netem limit 1000000 rate 100gbit "
        f"delay {profile.rtt_ms / 2:f}ms loss {profile.loss * 100:f}%"
    )
    # A burst of 1 ms keeps the rate when timers fire late.
    burst_bytes = max(_MIN_BURST_BYTES, round(rate_mbit * 125))
    yield (
        f"parent {netem_handle}1 handle {_TBF_HANDLE_BASE + index:x}: "
        f"tbf rate {rate_mbit:f}mbit burst {burst_bytes} latency {QUEUE_LIMIT_MS}ms"
    )
