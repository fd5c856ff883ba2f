"""The emulated network of homes whose routers are on real machines.

    homes ==shapers== gateway --------- backbone -- this machine's own network (NAT)
      |                 |     ==shaper==
      +---- control ----+

Packets to and from the homes' own metro take the plain pair, and all others the shaper. Outside
the namespaces, this adds one device and one nftables table, and turns on IPv4 forwarding.
"""

import os
from collections.abc import Collection

from hearthline.testbed.links.device_pair import DevicePair
from hearthline.testbed.links.interface import LinkProfile, MetroTopology
from hearthline.testbed.links.namespaces import Namespace, find_tool, open_current_namespace
from hearthline.testbed.links.topology import Topology

_NAT_TABLE = "ip hearthline"
_METRO_ROUTE_TABLE = 1


class MachineTopology(Topology):
    first_octet = 240
    """Reserved addresses, which no real machine has."""
    reachable_prefix = "default"

    def build_homes(
        self,
        homes: MetroTopology,
        machine_host: str,
        metro_hosts: Collection[str],
        inter_metro_rtt_ms: float,
    ) -> None:
        machine = self._stack.enter_context(open_current_namespace())
        prefix = f"{self.first_octet}.0.0.0/8"
        gateway, backbone = self._add_forwarding_namespace(), self._add_forwarding_namespace()
        self._connect_to_control("gateway", gateway, self.reachable_prefix)
        self._add_homes(1, gateway, homes)

        distant = DevicePair("distant", gateway, backbone)
        self._add_shaper(distant, [LinkProfile(rtt_ms=inter_metro_rtt_ms)])
        self._add_routes(distant, prefix, self.reachable_prefix)
        local = DevicePair("near", gateway, backbone)
        local.create_veth()
        self._add_route(backbone, local, f"{prefix} table {_METRO_ROUTE_TABLE}")
        for host in metro_hosts:
            self._add_route(gateway, local, host)
            self._ip_commands[backbone].append(f"rule add from {host} table {_METRO_ROUTE_TABLE}")

        # The device of a killed harness may outlive it for a moment, so each has its own name.
        uplink = DevicePair(f"hearth{os.getpid()}", backbone, machine)
        uplink.create_veth()
        self._stack.callback(machine.run_tool, "ip", "link", "delete", uplink.name)
        self._add_routes(uplink, prefix, self.reachable_prefix)
        self._run_ip_commands()
        self._translate_addresses(machine, prefix, machine_host)

    def _translate_addresses(self, machine: Namespace, prefix: str, machine_host: str) -> None:
        find_tool("nft", "nftables")
        machine.set_sysctls({"ipv4/ip_forward": 1})
        # The first two lines remove the table of a killed harness, if there is one.
        rules = f"""
            add table {_NAT_TABLE}
            delete table {_NAT_TABLE}
            table {_NAT_TABLE} {{
                chain homes {{
                    type nat hook postrouting priority srcnat
                    ip saddr {prefix} snat to {machine_host}
                }}
            }}
        """
        machine.run_tool("nft", "--file", "-", input_text=rules)
        self._stack.callback(machine.run_tool, "nft", f"delete table {_NAT_TABLE}")
