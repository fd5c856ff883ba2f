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

_POLL_INTERVAL_S = 0.25
GRACE_S = 2.5
_CALL_TIMEOUT = aiohttp.ClientTimeout(total=1.0)


@dataclass(frozen=True, slots=True)
class PeerEngine:
    url: str
    slots: int
    idle_watts: float
    watts_per_slot: float


@dataclass(frozen=True, slots=True)
class PeerHome:
    panel_url: str
    engines: Sequence[PeerEngine]


def compute_slot_limits(engines: Sequence[PeerEngine], budget_watts: float) -> list[int]:
    """Divide `budget_watts` among the engines, the earlier ones first."""
    spare_watts = max(0.0, budget_watts - sum(engine.idle_watts for engine in engines))
    limits = []
    for engine in engines:
        # The tolerance keeps the last slot when the budget is exactly the full draw.
        limits.append(min(engine.slots, int(spare_watts / engine.watts_per_slot + 1e-9)))
        spare_watts -= limits[-1] * engine.watts_per_slot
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
    full_limits = applied_limits = [engine.slots for engine in home.engines]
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
