"""Selection of a backend, and the implementations of `Links`."""

import os
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from contextlib import ExitStack, contextmanager

from hearthline.process import raise_descriptor_limit
from hearthline.testbed.links.device_pair import ShaperCounters, ShaperFactory
from hearthline.testbed.links.interface import (
    Backend,
    Endpoint,
    LinkProfile,
    Links,
    LinkStatistics,
    MetroTopology,
)
from hearthline.testbed.links.machine_topology import MachineTopology
from hearthline.testbed.links.namespaces import LinkError, acquire_namespace_rights, find_tool
from hearthline.testbed.links.netem import has_netem, open_netem_shaper
from hearthline.testbed.links.topology import Topology
from hearthline.testbed.links.tun import open_tun_shaper

_MAX_OVERFLOW_SHARE = 1e-4
_MAX_LATENESS_P99_MS = 20.0


@contextmanager
def open_links(backend: Backend | None, metros: Sequence[MetroTopology]) -> Iterator[Links]:
    """Build the network and move the calling thread into its control namespace until exit.

    Threads and processes started from there inherit that namespace, and reach every endpoint
    unshaped. Call this before starting any thread. A `backend` of None selects netem if the kernel
    has it, and otherwise TUN.
    """
    if backend == "none":
        yield _LoopbackLinks()
        return
    backend, open_shaper = _select_backend(backend)
    with ExitStack() as stack:
        topology = Topology(stack, open_shaper)
        topology.build_metros(metros)
        with topology.control.enter_temporarily():
            yield _ShapedLinks(backend, topology)


@contextmanager
def open_machine_links(
    backend: Backend | None,
    homes: MetroTopology,
    machine_host: str,
    metro_hosts: Collection[str],
    inter_metro_rtt_ms: float,
) -> Iterator[Links]:
    """Act as `open_links`, for homes that dial real machines from this one's `machine_host`.

    `metro_hosts` are the addresses that they reach without the delay between metros.
    """
    if os.geteuid():
        raise LinkError("emulating links to other machines needs root: or pass `--links none`")
    backend, open_shaper = _select_backend(backend)
    with ExitStack() as stack:
        topology = MachineTopology(stack, open_shaper)
        topology.build_homes(homes, machine_host, metro_hosts, inter_metro_rtt_ms)
        with topology.control.enter_temporarily():
            yield _ShapedLinks(backend, topology)


def _select_backend(backend: Backend | None) -> tuple[Backend, ShaperFactory]:
    """Acquire the rights that emulation needs, and return the backend that will provide it."""
    find_tool("tc", "iproute2")
    acquire_namespace_rights()
    raise_descriptor_limit()
    if backend is None:
        backend = "netem" if has_netem() else "tun"
    elif backend == "netem" and not has_netem():
        raise LinkError("this kernel has no netem: load sch_netem, or pass `--links tun`")
    return backend, open_netem_shaper if backend == "netem" else open_tun_shaper


class _ShapedLinks:
    def __init__(self, backend: Backend, topology: Topology) -> None:
        self.backend = backend
        self._topology = topology
        self._partitioned: set[str] = set()
        self._initial_counters = ShaperCounters()

    def get_endpoint(self, name: str) -> Endpoint:
        return self._topology.endpoints[name]

    def set_profile(self, name: str, profile: LinkProfile) -> None:
        shaper, index = self._topology.shaped_links[name]
        shaper.set_profile(index, profile)

    def set_partitioned(self, name: str, is_partitioned: bool) -> None:
        if is_partitioned == (name in self._partitioned):
            return
        verb = "add" if is_partitioned else "delete"
        host = self.get_endpoint(name).host
        self._topology.gateways[name].run_tool("ip", "route", verb, "blackhole", host)
        self._partitioned ^= {name}

    def get_statistics(self) -> LinkStatistics:
        return summarize_counters(self._read_counters(), self._initial_counters)

    def reset_statistics(self) -> None:
        self._initial_counters = self._read_counters()

    def _read_counters(self) -> ShaperCounters:
        total = ShaperCounters()
        for pair, shaper in self._topology.shapers.items():
            total += pair.read_counters() + shaper.read_counters()
        return total


class _LoopbackLinks:
    backend: Backend = "none"

    def get_endpoint(self, name: str) -> Endpoint:
        return Endpoint("127.0.0.1")

    def set_profile(self, name: str, profile: LinkProfile) -> None:
        raise LinkError(f"`--links none` cannot change the link of {name}")

    def set_partitioned(self, name: str, is_partitioned: bool) -> None:
        raise LinkError(f"`--links none` cannot partition {name}")

    def get_statistics(self) -> LinkStatistics:
        return LinkStatistics()

    def reset_statistics(self) -> None:
        pass


def summarize_counters(final: ShaperCounters, initial: ShaperCounters) -> LinkStatistics:
    packet_count = final.packet_count - initial.packet_count
    overflow_count = final.overflow_count - initial.overflow_count
    histogram = final.lateness_histogram_ms - initial.lateness_histogram_ms
    p50_ms, p99_ms = _find_quantile(histogram, 0.5), _find_quantile(histogram, 0.99)
    reasons = [final.failure] if final.failure else []
    if overflow_count > packet_count * _MAX_OVERFLOW_SHARE:
        reasons.append(f"the link emulator dropped {overflow_count} packets through overload")
    if p99_ms is not None and p99_ms > _MAX_LATENESS_P99_MS:
        reasons.append(f"the link emulator ran {p99_ms} ms late at p99")
    return LinkStatistics(packet_count, overflow_count, p50_ms, p99_ms, "; ".join(reasons) or None)


def _find_quantile(histogram: Counter[float], quantile: float) -> float | None:
    remaining_count = histogram.total() * quantile
    for value, count in sorted(histogram.items()):
        remaining_count -= count
        if remaining_count <= 0:
            return value
    return None
