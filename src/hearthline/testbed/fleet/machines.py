"""The machines of a run, and the part of the plan that each one runs. No I/O."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Annotated, Literal, TypeAlias, get_args

import msgspec

from hearthline.config import Config, ConfigError, Name
from hearthline.testbed.plan import OBJECT_STORE_ID, Fault, Home, Plan
from hearthline.testbed.scenario import LINK_EVENT_ACTIONS

MachineRole: TypeAlias = Literal["router", "journal", "homes", "load", "object_store"]


class Machine(Config, frozen=True):
    address: Name
    """An IPv4 address or a host name, at which all other machines reach this one."""
    metro: str
    roles: Annotated[frozenset[MachineRole], msgspec.Meta(min_length=1)]


class MachinesFile(Config, frozen=True):
    machines: tuple[Machine, ...]


@dataclass(frozen=True, slots=True)
class Assignment:
    """What one machine runs. The machines of a metro that have a role take turns."""

    machine: Machine
    router_ids: Sequence[str]
    replica_ids: Sequence[str]
    homes: Sequence[Home]
    request_slice: slice
    """Selects this machine's requests from those of its metro."""
    has_first_replica: bool
    """Whether the machine creates the metro's journal, and records when the metro is ready."""
    target_router_ids: Sequence[str]
    """The routers that get the machine's load.

    These are its own if all of the metro's machines with either role have routers and load.
    """
    has_object_store: bool

    @property
    def member_ids(self) -> list[str]:
        server_ids = *self.router_ids, *self.replica_ids, *[OBJECT_STORE_ID] * self.has_object_store
        return [*server_ids, *(home.node_id for home in self.homes)]


def assign_machines(plan: Plan, machines: Sequence[Machine]) -> dict[str, Assignment]:
    """Return each machine's assignment by address, or raise `ConfigError`."""
    _check_machines(plan, machines)
    for fault in plan.faults:
        _check_fault(plan, fault)

    store_machine = next(
        each for role in ("object_store", "router") for each in machines if role in each.roles
    )

    def get_slice(machine: Machine, role: MachineRole) -> slice:
        peers = _select_machines(machines, machine.metro, role)
        return slice(peers.index(machine), None, len(peers)) if machine in peers else slice(0)

    def assign_machine(machine: Machine) -> Assignment:
        metro = plan.metros[machine.metro]
        router_ids = metro.router_ids[get_slice(machine, "router")]
        replica_ids = metro.replica_ids[get_slice(machine, "journal")]
        router_machines = _select_machines(machines, metro.name, "router")
        is_load_local = router_machines == _select_machines(machines, metro.name, "load")
        return Assignment(
            machine,
            router_ids,
            replica_ids,
            metro.homes[get_slice(machine, "homes")],
            get_slice(machine, "load"),
            has_first_replica=metro.replica_ids[0] in replica_ids,
            target_router_ids=router_ids if is_load_local and router_ids else metro.router_ids,
            has_object_store=machine == store_machine,
        )

    return {machine.address: assign_machine(machine) for machine in machines}


def find_assignment(assignments: dict[str, Assignment], address: str) -> Assignment:
    if address not in assignments:
        raise ConfigError(f"the run has no machine with the address {address!r}")
    return assignments[address]


def _select_machines(machines: Sequence[Machine], metro: str, role: MachineRole) -> list[Machine]:
    return [machine for machine in machines if machine.metro == metro and role in machine.roles]


def _check_machines(plan: Plan, machines: Sequence[Machine]) -> None:
    address_counts = Counter(machine.address for machine in machines)
    for machine in machines:
        if address_counts[machine.address] > 1:
            raise ConfigError(f"`machines` has the address {machine.address} twice")
        if machine.metro not in plan.metros:
            raise ConfigError(
                f"`metro` of the machine {machine.address} is {machine.metro!r}, "
                f"expected one of {list(plan.metros)}"
            )
    for name, metro in plan.metros.items():
        for role in get_args(MachineRole):
            # Replicas that share a machine would lose their power together.
            required_count = {
                "journal": len(metro.replica_ids),
                "object_store": 0,
                "homes": int(bool(metro.homes)),
                "load": int(plan.scenario.has_traffic(name)),
            }.get(role, 1)
            machine_count = len(_select_machines(machines, name, role))
            if machine_count < required_count:
                raise ConfigError(
                    f"the metro {name!r} has {machine_count} machines with the role {role!r}, "
                    f"expected at least {required_count}"
                )


def _check_fault(plan: Plan, fault: Fault) -> None:
    event = fault.event
    is_server_link = event.action in LINK_EVENT_ACTIONS and (fault.target_id not in plan.homes)
    if is_server_link or event.role == "journal_leader":
        raise ConfigError(
            f"events[{plan.scenario.events.index(event)}] ({event.action} of the role "
            f"{event.role}) cannot be applied by one machine alone: cause it from outside, and "
            "declare it with `hearthline fleet report --faults`"
        )
