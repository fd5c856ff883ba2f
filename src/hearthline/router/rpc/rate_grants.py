"""One router of the metro grants each request of a tenant with a rate limit.

Routers hear of each other's requests only a tick later, so each alone would admit a whole burst.
Their own buckets still apply first, and alone while neither that router nor its standby answers.
"""

import asyncio
import contextlib
import hashlib
from collections.abc import Callable

import msgspec

from hearthline.journal.sessions import Membership
from hearthline.protocol.peer_messages import Method
from hearthline.router.admission.rate_limits import RateLimits
from hearthline.router.fleet.node_link import TICK_INTERVAL_S
from hearthline.router.rpc.peers import Peers, PeerUnavailableError

_TIMEOUT_S = 0.1
"""The wait counts against the request's deadline."""
_STANDBY_TIMEOUT_S = 0.04
"""Both timeouts together are below `TARGET_BUSY_REPLY_S`."""


class RateGrants:
    def __init__(
        self,
        link_address: str,
        membership: Membership,
        peers: Peers,
        rate_limits: RateLimits,
        get_limit: Callable[[str], float],
        get_time: Callable[[], float],
    ) -> None:
        self._link_address = link_address
        self._membership = membership
        self._peers = peers
        self._rate_limits = rate_limits
        self._granted = RateLimits(get_limit)
        """Counts only the grants of this router."""
        self._get_time = get_time

    async def acquire_grant(self, tenant: str) -> tuple[str | None, float]:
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

    async def refund_grant(self, address: str, tenant: str) -> None:
        if address == self._link_address:
            await self.answer_refund(tenant.encode())
            return
        with contextlib.suppress(PeerUnavailableError, TimeoutError):
            async with asyncio.timeout(_TIMEOUT_S):
                await self._peers.invoke(address, Method.RATE_REFUND, tenant.encode())

    async def answer_refund(self, payload: bytes) -> bytes:
        self._granted.record_remote_requests({payload.decode(): -1}, self._get_time())
        return b""

    async def answer_invocation(self, payload: bytes) -> bytes:
        return msgspec.msgpack.encode(self._grant_request(payload.decode()))

    async def _request_grant(self, address: str, tenant: str, timeout_s: float) -> float:
        if address == self._link_address:
            return self._grant_request(tenant)
        async with asyncio.timeout(timeout_s):
            answer = await self._peers.invoke(address, Method.RATE_GRANT, tenant.encode())
        return msgspec.msgpack.decode(answer, type=float)

    def _grant_request(self, tenant: str) -> float:
        """Return 0 for a grant, or the time until the next one."""
        now = self._get_time()
        if not (wait_s := self._granted.get_wait_s(tenant, now)):
            self._granted.record_remote_requests({tenant: 1}, now)
        return wait_s

    def _rank_addresses(self, tenant: str) -> list[str]:
        """Rank by rendezvous hashing. Return none if no other router takes part."""
        addresses = {
            member.link_address
            for member in self._membership.members.values()
            # Release 0.7.0, which stores no `erasure_cluster_ids`, does not know the method.
            if member.erasure_cluster_ids is not None
            and not self._peers.is_unreachable(member.link_address)
        }
        if addresses <= {self._link_address}:
            return []
        digests = {each: hashlib.sha256(f"{tenant} {each}".encode()).digest() for each in addresses}
        return sorted(addresses, key=digests.__getitem__, reverse=True)
