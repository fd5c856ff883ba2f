"""Which routers of other metros this router asks for votes, and how long their votes take."""

import math

from hearthline.router.decay import DecayingSums
from hearthline.router.metros.metros import RemoteMetros
from hearthline.router.rpc.peers import Peers
from hearthline.runtime import Runtime

_LINKED_ROUTER_COUNT = 2
"""The linked routers of each metro.

A vote that first needed a dial would be as late as that of a slow router.
"""
_TIME_CONSTANT_S = 2.0
_PRIOR_VOTE_COUNT = 0.5
"""Each mean includes this many delays of 0, so a router that is avoided is soon asked again."""
_FAILURE_MEMORY_S = 5.0


class VoterRouters:
    """Keeps links to two random routers of each metro, and prefers the one that votes sooner."""

    def __init__(self, runtime: Runtime, peers: Peers, metros: RemoteMetros) -> None:
        self._runtime = runtime
        self._peers = peers
        self._metros = metros
        self._linked_addresses: dict[str, list[str]] = {}
        """By metro."""
        self._vote_counts = DecayingSums(_TIME_CONSTANT_S)
        self._total_delays_s = DecayingSums(_TIME_CONSTANT_S)
        self._failed_at: dict[str, float] = {}
        """All three by address."""

    def keep_links_open(self, metro: str) -> None:
        """Replace the unreachable ones of `metro`'s linked routers, and dial those without link."""
        addresses, is_unreachable = self._metros.list_addresses(metro), self._peers.is_unreachable
        linked = self._linked_addresses.get(metro, [])
        self._runtime.rng.shuffle(addresses)
        addresses.sort(key=lambda each: (is_unreachable(each), each not in linked))
        linked = self._linked_addresses[metro] = addresses[:_LINKED_ROUTER_COUNT]
        for address in linked:
            self._peers.keep_link_open(address)

    def rank_addresses(self, metro: str) -> list[str]:
        """Return all routers of `metro`, in the order in which a call tries them."""
        linked, is_unreachable = self._linked_addresses.get(metro, ()), self._peers.is_unreachable
        return sorted(
            self._metros.list_addresses(metro),
            key=lambda a: (is_unreachable(a), a not in linked, self._estimate_router_delay_s(a)),
        )

    def estimate_delay_s(self, metro: str) -> float:
        """Return the expected time of `metro`'s next vote, or infinity if none is expected."""
        linked = self._linked_addresses.get(metro, ())
        return min(map(self._estimate_router_delay_s, linked), default=math.inf)

    def record_failure(self, address: str) -> None:
        """Note a missing or unreliable vote."""
        self._failed_at[address] = self._runtime.get_time()

    def record_delay(self, address: str, delay_s: float) -> None:
        now = self._runtime.get_time()
        self._vote_counts.add_amount(address, 1, now)
        self._total_delays_s.add_amount(address, delay_s, now)

    def _estimate_router_delay_s(self, address: str) -> float:
        """A stalled router shows by its silence, before any of its votes is late."""
        now = self._runtime.get_time()
        has_failed = now < self._failed_at.get(address, -math.inf) + _FAILURE_MEMORY_S
        if has_failed or self._peers.is_unreachable(address):
            return math.inf
        count = _PRIOR_VOTE_COUNT + self._vote_counts.get_value(address, now)
        mean_s = self._total_delays_s.get_value(address, now) / count
        return max(mean_s, self._peers.measure_quiet_s(address))
