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
"""By then the first call has committed its claim, or has been refused."""
_MAX_KEY_COUNT = 20_000
_REGISTER_KEY = Method[bytes, float | None]("register_key", bytes, float | None, is_urgent=True)


class KeyArrivals:
    """The hash of a key selects the router that remembers its arrival."""

    def __init__(self, runtime: Runtime, membership: Membership, peers: Peers) -> None:
        self._get_time = runtime.get_time
        self._membership = membership
        self._peers = peers
        self._arrival_times = OrderedDict[bytes, float]()
        peers.register_handler(_REGISTER_KEY, self._register_locally)

    async def register_key(self, key_hash: bytes) -> float | None:
        """Return None for the key's first call, or else that call's age, infinite if unknown."""
        members, own_id = self._membership.members, self._membership.session_id
        session_id = min(
            members,
            key=lambda each: hashlib.blake2s(each.encode() + key_hash).digest(),
            default=own_id,
        )
        if not session_id or session_id == own_id:
            return await self._register_locally(key_hash)
        if not self._peers.is_unreachable(address := members[session_id].link_address):
            with contextlib.suppress(PeerUnavailableError):
                return await self._peers.call(address, _REGISTER_KEY, key_hash)
        return math.inf

    async def _register_locally(self, key_hash: bytes) -> float | None:
        times, now = self._arrival_times, self._get_time()
        while times and next(iter(times.values())) < now - _MEMORY_S:
            times.popitem(last=False)
        if key_hash in times or len(times) >= _MAX_KEY_COUNT:
            return now - times.get(key_hash, -math.inf)
        times[key_hash] = now
        return None
