"""Which links of homes a router keeps, before and after it has the registry."""

from unittest import mock

from hearthline.protocol.link import GENERATIONS_PER_ENROLMENT, SERIAL_RANDOM_BITS, Identity, Role
from hearthline.registry.state import EnrolledHome, Registry
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.homes import Homes
from hearthline.runtime import Runtime


def create_link(name, generation=1):
    return mock.Mock(peer=Identity(Role.NODE, name, "austin", generation << SERIAL_RANDOM_BITS))


def record_use(registry, name, generation):
    serial_number = f"{generation << SERIAL_RANDOM_BITS:x}"
    registry.homes[name] = EnrolledHome("austin", used_serial_number=serial_number)


def test_links_wait_without_work_until_the_registry_decides():
    fleet, registry = Fleet("boston", Runtime(), prefix_affinity=True), Registry()
    homes = Homes("boston", fleet)
    homes.set_neighbours(["austin"])
    homes.is_trust_revoked = lambda home: homes.has_verified_registry and home.name == "forged"
    links = {name: create_link(name) for name in ("recorded", "forged", "superseded")}
    for link in links.values():
        homes.admit_link(link)
    assert not any(link.close.called for link in links.values())
    assert fleet.withholding_reasons.keys() == links.keys()
    record_use(registry, "superseded", 2)
    homes.apply_registry(registry, None)
    assert [name for name, link in links.items() if not link.close.called] == ["recorded"]
    assert fleet.withholding_reasons == {}


def test_open_link_outlasts_a_renewal_but_not_the_use_of_a_later_enrolment():
    fleet, registry = Fleet("boston", Runtime(), prefix_affinity=True), Registry()
    homes, link = Homes("boston", fleet), create_link("garage")
    homes.set_neighbours(["austin"])
    homes.apply_registry(registry, None)
    fleet.nodes["garage"] = mock.Mock(node_id="garage", link=link)
    for generation, is_closed in ((5, False), (GENERATIONS_PER_ENROLMENT, True)):
        record_use(registry, "garage", generation)
        homes.apply_registry(registry, ["garage"])
        assert link.close.called is is_closed
