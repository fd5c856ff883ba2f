"""The namespaces, addresses and routes of an emulated network.

                     server (a namespace for each)
                        |
    homes ==shapers== gateway ==shaper== backbone ==shaper== gateways of other metros
      |                 |
      +---- control ----+

Each further site of a metro has a gateway for its servers, with a shaper to each other site's.

Metro N has a gateway and owns 10.N.0.0/16: servers from 10.N.0.1 and homes from 10.N.128.0. The
harness is 10.0.0.1 in the control namespace. No device leads outside these namespaces.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Sequence
from contextlib import ExitStack
from ipaddress import IPv4Address, IPv4Network

from hearthline.testbed.links.device_pair import MAX_LINK_COUNT, DevicePair, Shaper, ShaperFactory
from hearthline.testbed.links.interface import Endpoint, LinkProfile, MetroTopology
from hearthline.testbed.links.namespaces import LinkError, Namespace, create_namespace

CONGESTION_CONTROL = "cubic"
"""Set on every route, so that results do not depend on the machine's default."""

_HOMES_PER_SHARD = 50
_MAX_SHARD_COUNT = 8
_MAX_UNBATCHED_CONNECTION_COUNT = 20_000
"""The connections beyond which a wake-up for each ping takes several cores.

See journal/herding.md.
"""
_BATCH_INTERVAL_US = 2000
_MAX_METRO_COUNT = 255
_MAX_SERVER_COUNT = 1000


class Topology:
    """Builds the network. Closing `stack` removes it."""

    first_octet = 10
    reachable_prefix = "10.0.0.0/8"

    def __init__(self, stack: ExitStack, open_shaper: ShaperFactory) -> None:
        self._control_host = f"{self.first_octet}.0.0.1"
        # No host has this address. Routing through it costs a device one neighbour entry in all,
        # where the kernel's default limit is 1,024 entries for the whole machine.
        self._next_hop = f"{self.first_octet}.0.0.2"
        self._stack = stack
        self._open_shaper = open_shaper
        self._ip_commands: defaultdict[Namespace, list[str]] = defaultdict(list)
        self.control = self._add_namespace(f"address add {self._control_host}/32 dev lo")
        self.endpoints: dict[str, Endpoint] = {}
        self.gateways: dict[str, Namespace] = {}
        """The gateway of each home or server, by its name."""
        self.shaped_links: dict[str, tuple[Shaper, int]] = {}
        """The shaper and the link index, by the name of a home or shaped server."""
        self.shapers: dict[DevicePair, Shaper] = {}

    def build_metros(self, metros: Sequence[MetroTopology]) -> None:
        _check_limits(metros)
        backbone = self._add_forwarding_namespace() if len(metros) > 1 else None
        for number, metro in enumerate(metros, start=1):
            prefix = f"{self.first_octet}.{number}.0.0/16"
            gateway = self._add_forwarding_namespace()
            self._connect_to_control(f"metro{number}", gateway, prefix)
            self._add_servers(number, gateway, metro)
            self._add_homes(number, gateway, metro)
            if backbone:
                pair = DevicePair(f"backbone{number}", gateway, backbone)
                self._add_shaper(pair, [LinkProfile(rtt_ms=metro.backbone_rtt_ms)])
                self._add_routes(pair, prefix, self.reachable_prefix)
        self._run_ip_commands()

    def _run_ip_commands(self) -> None:
        for namespace, commands in self._ip_commands.items():
            namespace.run_batch("ip", commands)

    def _add_servers(self, metro_number: int, gateway: Namespace, metro: MetroTopology) -> None:
        sites = {name: metro.server_sites.get(name, 0) for name in metro.servers}
        gateways = {site: self._add_forwarding_namespace() for site in set(sites.values()) - {0}}
        gateways[0] = gateway
        for index, name in enumerate(metro.servers):
            host = str(IPv4Address(f"{self.first_octet}.{metro_number}.0.1") + index)
            namespace = self._add_namespace(f"address add {host}/32 dev lo")
            pair = DevicePair(f"server{index}", namespace, gateways[sites[name]])
            if name in metro.shaped_servers:
                self.shaped_links[name] = (self._add_shaper(pair, [LinkProfile()]), 0)
            else:
                pair.create_veth()
            self._add_routes(pair, host, self.reachable_prefix)
            self.endpoints[name] = Endpoint(host, namespace)
            self.gateways[name] = pair.outer
        for outer, inner in itertools.combinations(sorted(gateways), 2):
            pair = DevicePair(f"site{outer}-{inner}", gateways[inner], gateways[outer])
            self._add_shaper(pair, [LinkProfile(rtt_ms=metro.site_rtt_ms)])
            for name, site in sites.items():
                if site in (outer, inner):
                    source = pair.outer if site == inner else pair.inner
                    self._add_route(source, pair, self.endpoints[name].host)
            if outer == 0:
                self._add_route(pair.inner, pair, self.reachable_prefix)

    def _add_homes(self, metro_number: int, gateway: Namespace, metro: MetroTopology) -> None:
        prefix = IPv4Network(f"{self.first_octet}.{metro_number}.128.0/17")
        namespace = self._add_namespace(f"route add local {prefix} dev lo")
        self._connect_to_control(f"homes{metro_number}", namespace, str(prefix))
        names = list(metro.homes)
        shard_count = min(math.ceil(len(names) / _HOMES_PER_SHARD), _MAX_SHARD_COUNT)
        is_batched = len(names) * len(metro.servers) > _MAX_UNBATCHED_CONNECTION_COUNT
        batch_interval_us = _BATCH_INTERVAL_US if is_batched else 1
        for shard in range(shard_count):
            shard_names = names[shard::shard_count]
            first_host = prefix[shard * MAX_LINK_COUNT]
            shard_prefix = f"{first_host}/{32 - int(math.log2(MAX_LINK_COUNT))}"
            pair = DevicePair(f"shard{shard}", namespace, gateway, batch_interval_us)
            shaper = self._add_shaper(pair, [metro.homes[name] for name in shard_names])
            # Only a socket that is bound to a home's address has a route to the servers. The
            # rule for the harness precedes this one, so that control traffic stays unshaped.
            table = shard + 1
            self._add_routes(pair, shard_prefix, f"{self.reachable_prefix} table {table}")
            self._ip_commands[namespace].append(f"rule add from {shard_prefix} table {table}")
            for index, name in enumerate(shard_names):
                self.endpoints[name] = Endpoint(str(first_host + index), namespace)
                self.gateways[name] = gateway
                self.shaped_links[name] = (shaper, index)
        self._ip_commands[namespace].append(f"rule add to {self._control_host} table main")

    def _add_namespace(self, *ip_commands: str) -> Namespace:
        namespace = self._stack.enter_context(create_namespace())
        self._ip_commands[namespace] += ["link set lo up", *ip_commands]
        return namespace

    def _add_forwarding_namespace(self) -> Namespace:
        namespace = self._add_namespace()
        # With the reverse-path filter, one blackhole route cuts a host off in both directions.
        namespace.set_sysctls({"ipv4/ip_forward": 1, "ipv4/conf/all/rp_filter": 1})
        return namespace

    def _add_shaper(self, pair: DevicePair, profiles: Sequence[LinkProfile]) -> Shaper:
        self.shapers[pair] = self._stack.enter_context(self._open_shaper(pair, profiles))
        return self.shapers[pair]

    def _connect_to_control(self, name: str, namespace: Namespace, prefix: str) -> None:
        pair = DevicePair(name, namespace, self.control)
        pair.create_veth()
        self._add_routes(pair, prefix, self._control_host)

    def _add_routes(self, pair: DevicePair, inner_prefix: str, outer_prefix: str) -> None:
        self._add_route(pair.inner, pair, outer_prefix)
        self._add_route(pair.outer, pair, inner_prefix)

    def _add_route(self, namespace: Namespace, pair: DevicePair, destination: str) -> None:
        # Metric 1 leaves precedence to the blackhole route of a partition.
        self._ip_commands[namespace] += [
            f"link set {pair.name} arp off up",
            f"route add {destination} via {self._next_hop} dev {pair.name} onlink metric 1 "
            f"congctl {CONGESTION_CONTROL}",
        ]


def _check_limits(metros: Sequence[MetroTopology]) -> None:
    max_home_count = _MAX_SHARD_COUNT * MAX_LINK_COUNT
    if len(metros) > _MAX_METRO_COUNT or any(
        len(metro.homes) > max_home_count or len(metro.servers) > _MAX_SERVER_COUNT
        for metro in metros
    ):
        raise LinkError(
            f"the address plan holds at most {_MAX_METRO_COUNT} metros, each with at most "
            f"{max_home_count} homes and {_MAX_SERVER_COUNT} routers and journal replicas"
        )
