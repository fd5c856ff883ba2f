"""Power control for homes behind a peer proxy, where there is no node agent.

It turns each panel's budget into slot limits on the home's engines. With a limit of 0 the engine
fails its health check at once, and its streams are cut 2.5 to 2.75 s after the panel's notice.
Nothing here is on the path of a request or a token.
"""

import asyncio
import contextlib
from collections.abc import Sequence
from dataclasses import dataclass

import aiohttp

from hearthline.testbed.scenario import GpuClass

_POLL_INTERVAL_S = 0.25
GRACE_S = 2.5
_CALL_TIMEOUT = aiohttp.ClientTimeout(total=1.0)


@dataclass(frozen=True, slots=True)
class PeerEngine:
    url: str
    gpu: GpuClass


@dataclass(frozen=True, slots=True)
class PeerHome:
    panel_url: str
    engines: Sequence[PeerEngine]


def compute_slot_limits(engines: Sequence[PeerEngine], budget_watts: float) -> list[int]:
    """Divide `budget_watts` among the engines, the earlier ones first."""
    # The tolerance keeps the last slot when the budget is exactly the full draw.
    spare_watts = max(0.0, budget_watts - sum(engine.gpu.idle_watts for engine in engines)) + 1e-9
    limits = []
    for gpu in (engine.gpu for engine in engines):
        available_watts = gpu.idle_watts + spare_watts
        slot_counts = range(1, gpu.slots + 1)
        limits.append(sum(gpu.compute_draw_watts(n) <= available_watts for n in slot_counts))
        spare_watts = available_watts - gpu.compute_draw_watts(limits[-1])
    return limits


async def enforce_budgets(homes: Sequence[PeerHome]) -> None:
    """Keep the slot limits of all `homes` within their budgets, until cancelled."""
    connector = aiohttp.TCPConnector(limit=0)
    async with (
        aiohttp.ClientSession(connector=connector, timeout=_CALL_TIMEOUT) as session,
        asyncio.TaskGroup() as tasks,
    ):
        for home in homes:
            tasks.create_task(_enforce_budget(session, home))
            await asyncio.sleep(_POLL_INTERVAL_S / len(homes))


async def _enforce_budget(session: aiohttp.ClientSession, home: PeerHome) -> None:
    full_limits = applied_limits = [engine.gpu.slots for engine in home.engines]
    while True:
        # A killed or paused home fails these calls, and gets its limits when it returns.
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with session.get(home.panel_url, raise_for_status=True) as response:
                limits = compute_slot_limits(home.engines, (await response.json())["budget_watts"])
            # A reduced limit is repeated, because an engine that restarts forgets it.
            if limits != full_limits or applied_limits != full_limits:
                applied_limits = []
                for engine, limit in zip(home.engines, limits, strict=True):
                    body = {"slots": limit, "grace_s": GRACE_S}
                    await session.put(f"{engine.url}/slot-limit", json=body, raise_for_status=True)
                applied_limits = limits
        await asyncio.sleep(_POLL_INTERVAL_S)
