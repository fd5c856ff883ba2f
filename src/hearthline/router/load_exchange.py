"""Shares request counts among a metro's routers, so that a tenant is judged by all its traffic.

Counts are hints. A router that receives none judges by its own traffic.
"""

import bisect
from collections import defaultdict
from collections.abc import Iterable

from hearthline.journal.sessions import Membership
from hearthline.protocol.messages import TenantCounts
from hearthline.router.overload import OverloadControl
from hearthline.router.peers import Peers
from hearthline.router.tenants import Tenants

MAX_RECIPIENT_COUNT = 7
"""Keeps the number of links from growing with the square of the router count."""
MIN_REQUEST_COUNT = 12
"""A router with fewer in progress sends nothing, as its links would cost more than its load."""


class LoadExchange:
    def __init__(self, membership: Membership, peers: Peers, tenants: Tenants) -> None:
        self.overload_by_model: defaultdict[str, OverloadControl] = defaultdict(OverloadControl)
        self._membership = membership
        self._peers = peers
        self._tenants = tenants

    def send_counts(self, request_count: int) -> None:
        """Send what this router has counted since the last call, or else discard it."""
        counts = [
            TenantCounts(model, *tenant_counts)
            for model, overload in self.overload_by_model.items()
            for tenant_counts in overload.take_unsent_counts()
        ]
        if counts and request_count >= MIN_REQUEST_COUNT:
            for address in self._list_recipients():
                self._peers.send_counts(address, counts)

    def record_counts(self, counts: Iterable[TenantCounts]) -> None:
        for each in counts:
            if overload := self.overload_by_model.get(each.model):
                weight = self._tenants.get_weight(each.tenant)
                overload.record_peer_counts(
                    each.tenant, weight, each.request_count, each.refusal_count
                )

    def _list_recipients(self) -> list[str]:
        """Return the addresses of this router's successors in the ring of sessions."""
        members, own_id = self._membership.members, self._membership.session_id or ""
        other_ids = [session_id for session_id in members if session_id != own_id]
        index = bisect.bisect(other_ids, own_id)
        successor_ids = (other_ids[index:] + other_ids[:index])[:MAX_RECIPIENT_COUNT]
        return [members[session_id].link_address for session_id in successor_ids]
