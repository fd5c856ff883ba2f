"""The emulated network of a plan."""

from contextlib import AbstractContextManager

from hearthline.config import ConfigError
from hearthline.testbed.links import Backend, LinkProfile, Links, MetroTopology, open_links
from hearthline.testbed.plan import OBJECT_STORE_ID, LinkState, MetroPlan, Plan
from hearthline.testbed.scenario import LINK_EVENT_ACTIONS


def open_plan_links(plan: Plan, backend: Backend | None) -> AbstractContextManager[Links]:
    """Enter the result before any thread starts. Events that `backend` cannot apply are errors."""
    check_link_events(plan, backend)
    store_ids = [OBJECT_STORE_ID] * plan.has_object_store_faults
    metros = [
        MetroTopology(
            homes={home.node_id: convert_link(home.link) for home in metro.homes},
            servers=[*metro.router_ids, *metro.replica_ids, *([] if index else store_ids)],
            shaped_servers=_list_degraded_servers(plan, metro),
            backbone_rtt_ms=plan.scenario.get_backbone_rtts_ms()[metro.name],
            server_sites=metro.server_sites,
            site_rtt_ms=plan.scenario.metros[index].site_rtt_ms,
        )
        for index, metro in enumerate(plan.metros.values())
    ]
    return open_links(backend, metros)


def check_link_events(plan: Plan, backend: Backend | None) -> None:
    for index, event in enumerate(plan.scenario.events):
        if backend == "none" and event.action in LINK_EVENT_ACTIONS:
            raise ConfigError(
                f"events[{index}] ({event.action}) needs network namespaces, which "
                "`--links none` does not create: pass `--links tun` or `--links netem`"
            )


def convert_link(link: LinkState) -> LinkProfile:
    return LinkProfile(link.rtt_ms, link.uplink_mbit, link.loss)


def _list_degraded_servers(plan: Plan, metro: MetroPlan) -> set[str]:
    return {
        server_id
        for fault in plan.faults
        if fault.event.action == "degrade_link" and fault.metro == metro.name
        for server_id in ([fault.target_id] if fault.target_id else metro.replica_ids)
        if server_id not in plan.homes
    }
