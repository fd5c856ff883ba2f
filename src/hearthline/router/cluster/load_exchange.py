"""Shares request counts among a metro's routers, so that a tenant is judged by all its traffic.

Counts are hints. A router that receives none judges by its own traffic.
"""

import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable

from hearthline.journal.sessions import Membership
from hearthline.protocol.messages import TenantCounts
from hearthline.router.admission.overload import Admission, OverloadControl
from hearthline.router.admission.tenants import Tenants
from hearthline.router.cluster.peers import Peers

MAX_SHARED_TENANT_COUNT = 1000
MAX_RECIPIENT_COUNT = 7
"""Keeps the number of links from growing with the square of the router count."""
MIN_REQUEST_COUNT = 12
"""A router with fewer in progress sends nothing, as its links would cost more than its load."""


class CountingOverloadControl(OverloadControl):
    """Buffers each tenant's requests and refusals at this router, until the next tick."""

    def __init__(self) -> None:
        super().__init__()
        self._unsent_request_counts: Counter[str] = Counter()
        self._unsent_refusal_counts: Counter[str] = Counter()

    def admit_request(
        self, tenant: str, weight: float, request_count: int, now: float
    ) -> Admission:
        admission = super().admit_request(tenant, weight, request_count, now)
        self._unsent_request_counts[tenant] += 1
        if admission is Admission.REFUSED:
            self._unsent_refusal_counts[tenant] += 1
        return admission

    def record_placement(self, tenant: str, *, is_placed: bool) -> None:
        super().record_placement(tenant, is_placed=is_placed)
        if not is_placed:
            self._unsent_refusal_counts[tenant] += 1
            self._unsent_request_counts.setdefault(tenant, 0)  # Its request may have been sent.

    def take_unsent_counts(self) -> list[tuple[str, int, int]]:
        """Return the largest tenants with their requests and refusals since the last call."""
        largest = self._unsent_request_counts.most_common(MAX_SHARED_TENANT_COUNT)
        counts = [(tenant, count, self._unsent_refusal_counts[tenant]) for tenant, count in largest]
        self._unsent_request_counts.clear()
        self._unsent_refusal_counts.clear()
        return counts


class LoadExchange:
    def __init__(self, membership: Membership, peers: Peers, tenants: Tenants) -> None:
        self.overload_by_model = defaultdict[str, CountingOverloadControl](CountingOverloadControl)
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
