"""The addresses that homes have stored, of which a change of the fleet file must keep enough.

A home's file has only the addresses of its token. It needs one to link after a restart, and one to
renew its certificate.
"""

from collections.abc import Collection, Sequence

import msgspec

from hearthline.config import ConfigError
from hearthline.deployment.fleet_file import FleetFile


class HomeAddresses(msgspec.Struct, frozen=True):
    metro: str
    link: tuple[str, ...]
    enrolment: tuple[str, ...]


def update_home_addresses(
    fleet: FleetFile, earlier: Sequence[HomeAddresses], updated_metros: Collection[str]
) -> list[HomeAddresses]:
    """Return the sets that homes may have from now on, or raise `ConfigError` if one is lost."""
    metros = {metro.name: metro for metro in fleet.metros}
    if unknown := set(updated_metros) - metros.keys():
        raise ConfigError(f"--homes-updated is {min(unknown)}, expected one of {list(metros)}")
    current = {
        name: HomeAddresses(
            name,
            tuple(metro.list_enrolling_addresses("link")),
            tuple(metro.list_enrolling_addresses("enrolment")),
        )
        for name, metro in metros.items()
    }
    kept = [e for e in earlier if e.link and e.metro in metros and e.metro not in updated_metros]
    for stored in kept:
        name = stored.metro
        for key, addresses, available in (
            ("routers", stored.link, metros[name].link_addresses),
            ("enrolment_addresses", stored.enrolment, current[name].enrolment),
        ):
            if set(addresses).isdisjoint(available):
                raise ConfigError(
                    f"homes of {name} have only {', '.join(addresses)} in `{key}`, and the fleet "
                    "file keeps none of these. Keep one, put a new address into every home's "
                    f"node.toml, and then remove it with --homes-updated {name}"
                )
    return list(dict.fromkeys([*kept, *current.values()]))
