"""Packet-level emulation of home links, links between metros and partitions."""

from hearthline.testbed.links.backends import open_links, open_machine_links
from hearthline.testbed.links.interface import (
    Backend,
    Endpoint,
    LinkProfile,
    Links,
    LinkStatistics,
    MetroTopology,
)
from hearthline.testbed.links.namespaces import LinkError
from hearthline.testbed.links.topology import CONGESTION_CONTROL

__all__ = [
    "CONGESTION_CONTROL",
    "Backend",
    "Endpoint",
    "LinkError",
    "LinkProfile",
    "LinkStatistics",
    "Links",
    "MetroTopology",
    "open_links",
    "open_machine_links",
]
