"""The limits of tenants. One router of the metro grants each request of a tenant that has one.

Routers hear of each other's requests only a tick later, so each alone would admit a whole burst.
Their own buckets still apply first, and alone while neither that router nor its standby answers.
These are the limits that an operator sets. `hearthline.budget` divides each router's resources.
"""

import asyncio
import contextlib
import hashlib
from collections.abc import Awaitable

from hearthline.journal.sessions import Membership
from hearthline.protocol.errors import RequestError
from hearthline.router.admission.rate_limits import RateLimits, TenantPermit
from hearthline.router.admission.tenants import Tenants
from hearthline.router.fleet.node_link import TICK_INTERVAL_S
from hearthline.router.requests.interfaces import RequestHandle
from hearthline.router.rpc.methods import Method, PeerUnavailableError
from hearthline.router.rpc.peers import Peers
from hearthline.runtime import Runtime

_TIMEOUT_S = 0.1
"""The wait counts against the request's deadline."""
_STANDBY_TIMEOUT_S = 0.04
"""Both timeouts together are below `TARGET_BUSY_REPLY_S`."""
_GRANT = Method[str, float]("rate_grant", str, float)
"""Counts a request of a tenant. Returns 0 for a grant, or the time until the next one."""
_REFUND = Method[str, None]("rate_refund", str, None)


class TenantLimits:
    """Issues a `TenantPermit` for each submission, and commits or releases it."""

    def __init__(
        self,
        link_address: str,
        membership: Membership,
        peers: Peers,
        rate_limits: RateLimits,
        tenants: Tenants,
        runtime: Runtime,
    ) -> None:
        self._link_address = link_address
        self._membership = membership
        self._peers = peers
        self._rate_limits = rate_limits
        self._granted = RateLimits(tenants.get_rate_limit)
        """Counts only the grants of this router."""
        self._tenants = tenants
        self._runtime = runtime
        self._get_time = runtime.get_time
        peers.register_handler(_GRANT, self._grant_request)
        peers.register_handler(_REFUND, self._refund_request)

    def is_limited(self, tenant: str) -> bool:
        """Return False if the tenant's submissions can use `UNLIMITED_PERMIT`."""
        return bool(self._tenants.get_rate_limit(tenant))

    def build_headers(self, tenant: str) -> dict[str, str]:
        return self._rate_limits.build_headers(tenant, self._get_time())

    async def acquire_permit(self, tenant: str) -> TenantPermit:
        """Return a permit for `settle_permit`. A denied one still allows a repeat of a key."""
        return TenantPermit(self._rate_limits, tenant, *await self._acquire_grant(tenant))

    async def settle_permit(
        self, permit: TenantPermit, submit: Awaitable[RequestHandle]
    ) -> RequestHandle:
        """Await the submission that uses `permit`, and release that unless a request started.

        A refusal that has cost this router a search stays in its own bucket.
        """
        try:
            handle = await submit
        except RequestError:
            self._release_grant(permit)
            raise
        if handle.is_repeat:
            self._release_grant(permit)
            if permit.is_counted:
                self._rate_limits.record_request(permit.tenant, self._get_time(), -1)
        return handle

    def _release_grant(self, permit: TenantPermit) -> None:
        if permit.grantor_address:
            self._runtime.spawn_task(self._refund_grant(permit.grantor_address, permit.tenant))

    async def _acquire_grant(self, tenant: str) -> tuple[str | None, float]:
        """Return the granting router's address, if any, and after a denial the time to wait."""
        if not (addresses := self._rank_addresses(tenant)):
            return None, 0.0
        if wait_s := self._rate_limits.get_wait_s(tenant, self._get_time()):
            return None, wait_s
        for address, timeout_s in zip(addresses, (_TIMEOUT_S, _STANDBY_TIMEOUT_S), strict=False):
            with contextlib.suppress(PeerUnavailableError, TimeoutError):
                wait_s = await self._request_grant(address, tenant, timeout_s)
                break
        else:
            return None, 0.0
        if wait_s:  # After one tick, this router's own bucket has the granted requests too.
            block_s = min(wait_s, TICK_INTERVAL_S)
            self._rate_limits.block_tenant(tenant, self._get_time() + block_s)
        return None if wait_s else address, wait_s

    async def _refund_grant(self, address: str, tenant: str) -> None:
        if address == self._link_address:
            await self._refund_request(tenant)
            return
        with contextlib.suppress(PeerUnavailableError, TimeoutError):
            async with asyncio.timeout(_TIMEOUT_S):
                await self._peers.call(address, _REFUND, tenant)

    async def _refund_request(self, tenant: str) -> None:
        self._granted.record_remote_requests({tenant: -1}, self._get_time())

    async def _request_grant(self, address: str, tenant: str, timeout_s: float) -> float:
        if address == self._link_address:
            return await self._grant_request(tenant)
        async with asyncio.timeout(timeout_s):
            return await self._peers.call(address, _GRANT, tenant)

    async def _grant_request(self, tenant: str) -> float:
        now = self._get_time()
        if not (wait_s := self._granted.get_wait_s(tenant, now)):
            self._granted.record_remote_requests({tenant: 1}, now)
        return wait_s

    def _rank_addresses(self, tenant: str) -> list[str]:
        """Rank by rendezvous hashing. Return none if no other router takes part."""
        addresses = {
            member.link_address
            for member in self._membership.members.values()
            if not self._peers.is_unreachable(member.link_address)
        }
        if addresses <= {self._link_address}:
            return []
        digests = {each: hashlib.sha256(f"{tenant} {each}".encode()).digest() for each in addresses}
        return sorted(addresses, key=digests.__getitem__, reverse=True)
