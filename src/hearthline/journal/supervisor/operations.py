"""What an operator can do to a group of replicas. A refusal is a `ConfigError`."""

import asyncio
import secrets

from hearthline.config import ConfigError
from hearthline.journal.supervisor.config import SupervisorConfig
from hearthline.journal.supervisor.decisions import DiskReport
from hearthline.journal.supervisor.group import Group, SupervisorStatus

BOOTSTRAP_TIMEOUT_S = 30.0
_POLL_INTERVAL_S = 0.05


async def bootstrap_group(config: SupervisorConfig) -> None:
    """Create a new, empty journal. Every supervisor must be running, with an empty disk."""
    async with Group(config) as group:
        deadline = asyncio.get_running_loop().time() + BOOTSTRAP_TIMEOUT_S
        for replica in config.replicas:
            while not (status := await group.fetch_supervisor_status(replica)):
                if asyncio.get_running_loop().time() > deadline:
                    address = replica.supervisor_address
                    raise ConfigError(
                        f"the supervisor of {replica.name} at {address} is unreachable"
                    )
                await asyncio.sleep(_POLL_INTERVAL_S)
            if not status.is_empty:
                raise ConfigError(f"{replica.name} has data, so the group is already bootstrapped")
        token = secrets.token_hex(8)
        refusals = await asyncio.gather(
            *(group.send_command(replica, "bootstrap", token) for replica in config.replicas)
        )
    if any(refusals):
        raise ConfigError("; ".join(filter(None, refusals)))


async def force_recovery(config: SupervisorConfig) -> None:
    """Make replica `config.name` the only voter. Writes that its log lacks are lost."""
    async with Group(config) as group:
        reports = await asyncio.gather(*map(group.fetch_disk_report, config.replicas))
        positions = {item.name: item.position for item in reports if item and item.position}
        if config.name in positions and positions[config.name] < max(positions.values()):
            best_name = max(positions, key=positions.__getitem__)
            raise ConfigError(f"{best_name} has a more advanced log; pass --name {best_name}")
        if refusal := await group.send_command(config.own_replica, "force-recovery", {}):
            raise ConfigError(refusal)


async def find_leader(config: SupervisorConfig) -> str | None:
    async with Group(config) as group:
        leader = await group.find_leader()
    return leader[0] if leader else None


async def describe_replicas(
    config: SupervisorConfig,
) -> list[tuple[SupervisorStatus | None, DiskReport | None]]:
    """Return what each supervisor reports, in the order of `config.replicas`."""
    async with Group(config) as group:
        # With a leader, the marker would be out of date at once.
        watermark = None if await group.find_leader() else await group.fetch_watermark()
        marker = watermark.marker if watermark else b""
        statuses, reports = await asyncio.gather(
            asyncio.gather(*map(group.fetch_supervisor_status, config.replicas)),
            asyncio.gather(*(group.fetch_disk_report(item, marker) for item in config.replicas)),
        )
    return list(zip(statuses, reports, strict=True))
