"""Waiting for the members of a cluster. The caller bounds each wait."""

import asyncio
import contextlib
import ssl
from collections.abc import Awaitable, Callable, Container, Iterable
from typing import Any, TypeVar

import aiohttp

from hearthline.protocol.addresses import split_address
from hearthline.protocol.pki.certificates import encode_certificates
from hearthline.replica.config import ReplicaConfig, SupervisorConfig
from hearthline.replica.group import Group
from hearthline.replica.operations import bootstrap_group
from hearthline.store.witness.messages import Phase, SupervisorStatus
from hearthline.testbed.cluster.layout import MetroLayout, RouterLayout
from hearthline.testbed.cluster.state import StateDirectory

_T = TypeVar("_T")
_POLL_INTERVAL_S = 0.05
_MAX_USABLE_LOSS = 0.1
_MAX_USABLE_RTT_MS = 1000.0


async def wait_for_each(subjects: Iterable[_T], is_ready: Callable[[_T], Awaitable[bool]]) -> None:
    for subject in subjects:
        while not await is_ready(subject):
            await asyncio.sleep(_POLL_INTERVAL_S)


async def wait_for_listeners(addresses: Iterable[str]) -> None:
    await wait_for_each(addresses, _is_listening)


async def wait_for_journal(config: SupervisorConfig) -> list[SupervisorStatus]:
    """Bootstrap the replicas if every disk is empty, and wait until all of them vote."""
    async with Group(config) as group:
        statuses: dict[str, SupervisorStatus] = {}

        async def is_reachable(replica: ReplicaConfig) -> bool:
            if status := await group.fetch_supervisor_status(replica):
                statuses[replica.name] = status
            return status is not None

        async def is_voter(replica: ReplicaConfig) -> bool:
            return await is_reachable(replica) and statuses[replica.name].phase is Phase.VOTER

        await wait_for_each(config.replicas, is_reachable)
        if all(status.is_empty for status in statuses.values()):
            await bootstrap_group(config)
        await wait_for_each(config.replicas, is_voter)
    return list(statuses.values())


async def wait_for_routers(
    metro: MetroLayout, state: StateDirectory, paused_node_ids: Container[str] = ()
) -> None:
    """Wait until each router has a session and knows the other routers and the homes.

    A home that is paused or revoked, or whose link is too bad for a timely handshake, is left out.
    """
    node_ids = {
        home.node_id
        for home in metro.plan.homes
        if home.link.loss <= _MAX_USABLE_LOSS and home.link.rtt_ms <= _MAX_USABLE_RTT_MS
        if home.node_id not in paused_node_ids
    }
    headers = {"Authorization": f"Bearer {state.saved.admin_token}"}
    context = ssl.create_default_context(
        cadata=encode_certificates([state.authority.certificate]).decode()
    )
    context.check_hostname = False  # The testbed's certificates name no host.

    async def fetch_json(url: str) -> Any:
        async with aiohttp.request("GET", url, headers=headers, ssl=context) as response:
            response.raise_for_status()
            return await response.json()

    async def is_ready(router: RouterLayout) -> bool:
        with contextlib.suppress(aiohttp.ClientError):
            status = await fetch_json(f"{router.admin_url}/status")
            if status["router_count"] < len(metro.routers):
                return False
            if status["is_ready"] and status["local_node_count"] >= len(node_ids):
                return True
            revoked_ids = (await fetch_json(f"{router.admin_url}/overview"))["revoked_ids"]
            home_count = len(node_ids.difference(revoked_ids))
            # A router never becomes ready if every home is revoked.
            is_serving = status["is_ready"] or (node_ids and not home_count)
            return bool(is_serving and status["local_node_count"] >= home_count)
        return False

    await wait_for_each(metro.routers, is_ready)


async def _is_listening(address: str) -> bool:
    try:
        _, writer = await asyncio.open_connection(*split_address(address))
    except OSError:
        return False
    writer.close()
    return True
