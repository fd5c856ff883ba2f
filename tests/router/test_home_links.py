"""Which links of homes a router keeps, before and after it has the registry."""

from unittest import mock

from hearthline.protocol.link import GENERATIONS_PER_ENROLMENT, SERIAL_RANDOM_BITS, Identity, Role
from hearthline.registry.changes import Registry
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.homes import Homes
from hearthline.runtime import Runtime


def create_link(name, generation=1):
    return mock.Mock(peer=Identity(Role.NODE, name, "austin", generation << SERIAL_RANDOM_BITS))


def test_links_wait_without_work_until_the_registry_decides():
    fleet, registry = Fleet("boston", Runtime(), prefix_affinity=True), Registry()
    homes = Homes(fleet)
    homes.is_trust_revoked = lambda home: homes.has_verified_registry and home.name == "forged"
    links = {name: create_link(name) for name in ("recorded", "forged", "superseded")}
    for link in links.values():
        homes.admit_link(link)
    assert not any(link.close.called for link in links.values())
    assert fleet.withholding_reasons.keys() == links.keys()
    registry.record_use(create_link("superseded", 2).peer)
    homes.apply_registry(registry)
    homes.check_early_links()
    assert [name for name, link in links.items() if not link.close.called] == ["recorded"]
    assert fleet.withholding_reasons == {}


def test_open_link_outlasts_a_renewal_but_not_the_use_of_a_later_enrolment():
    fleet, registry = Fleet("boston", Runtime(), prefix_affinity=True), Registry()
    homes, link = Homes(fleet), create_link("garage")
    homes.check_early_links()
    fleet.nodes["garage"] = mock.Mock(node_id="garage", link=link)
    for generation, is_closed in ((5, False), (GENERATIONS_PER_ENROLMENT, True)):
        registry.record_use(create_link("garage", generation).peer)
        homes.apply_registry(registry)
        assert link.close.called is is_closed
