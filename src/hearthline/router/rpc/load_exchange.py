"""Sends this router's counters to the other routers of its metro."""

import bisect

from hearthline.journal.sessions import Membership
from hearthline.router.admission.counters import MAX_RECIPIENT_COUNT, MetroCounters
from hearthline.router.rpc.peers import Peers


def send_counters(
    metro_counters: MetroCounters, membership: Membership, peers: Peers, now: float
) -> None:
    """Send to this router's successors in the ring of sessions.

    Crashes go to all, since no sample can stand for them.
    """
    members, own_id = membership.members, membership.session_id or ""
    if not (counters := metro_counters.take_local_counters(len(members), now)):
        return
    other_ids = [session_id for session_id in members if session_id != own_id]
    index = bisect.bisect(other_ids, own_id)
    successor_ids = other_ids[index:] + other_ids[:index]
    own_member = members.get(own_id)
    is_broadcast = counters.crash_counts
    for session_id in successor_ids[: None if is_broadcast else MAX_RECIPIENT_COUNT]:
        # An earlier session of this router may still be listed.
        if own_member and (address := members[session_id].link_address) != own_member.link_address:
            peers.send_counters(address, counters)
