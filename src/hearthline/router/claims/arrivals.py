"""Tells the first of a key's concurrent calls in a metro from the others, without the journal.

The answer is only a hint for early grants. Routers that disagree on the members can both be first.
"""

import contextlib
import hashlib
import math
from collections import OrderedDict

from hearthline.journal.sessions import Membership
from hearthline.router.rpc.methods import Method, PeerUnavailableError
from hearthline.router.rpc.peers import Peers
from hearthline.runtime import Runtime

_MEMORY_S = 3.0
"""The time by which the first call has committed its claim, or has been refused."""
_MAX_KEY_COUNT = 20_000
_MAX_QUIET_S = 0.15
"""A failed router stays a member for seconds, in which its keys would get no early grant."""
_REGISTER_KEY = Method[bytes, float | None]("register_key", bytes, float | None, is_urgent=True)


class KeyArrivals:
    """The hash of a key ranks the routers, and the first that answers remembers its arrival."""

    def __init__(self, runtime: Runtime, membership: Membership, peers: Peers) -> None:
        self._get_time = runtime.get_time
        self._membership = membership
        self._peers = peers
        self._arrival_times = OrderedDict[bytes, float]()
        peers.register_handler(_REGISTER_KEY, self._register_locally)

    async def register_key(self, key_hash: bytes) -> float | None:
        """Return None for the key's first call, or else that call's age, infinite if unknown."""
        members, peers = self._membership.members, self._peers
        ranking = sorted(
            members.items(), key=lambda each: hashlib.blake2s(each[0].encode() + key_hash).digest()
        )
        for session_id, member in ranking:
            if session_id == self._membership.session_id:
                break
            address = member.link_address
            if not (peers.is_unreachable(address) or peers.measure_quiet_s(address) > _MAX_QUIET_S):
                with contextlib.suppress(PeerUnavailableError):
                    return await peers.call(address, _REGISTER_KEY, key_hash)
        return await self._register_locally(key_hash)

    async def _register_locally(self, key_hash: bytes) -> float | None:
        times, now = self._arrival_times, self._get_time()
        while times and next(iter(times.values())) < now - _MEMORY_S:
            times.popitem(last=False)
        if key_hash in times or len(times) >= _MAX_KEY_COUNT:
            return now - times.get(key_hash, -math.inf)
        times[key_hash] = now
        return None
