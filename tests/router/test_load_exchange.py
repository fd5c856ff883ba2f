"""The request counts that routers share."""

from collections import Counter
from types import SimpleNamespace

import pytest

from hearthline.journal.sessions import Member
from hearthline.protocol.messages import TenantCounts
from hearthline.router.admission.overload import Admission, Load
from hearthline.router.admission.tenants import Tenants
from hearthline.router.cluster.load_exchange import (
    MAX_RECIPIENT_COUNT,
    MAX_SHARED_TENANT_COUNT,
    MIN_REQUEST_COUNT,
    LoadExchange,
)


def create_exchange(router_count=2, index=0):
    """Return one router's exchange, and the list of (address, counts) that it has sent."""
    names = [f"r{number:03}" for number in range(router_count)]
    members = {name: Member(name, name) for name in names}
    membership = SimpleNamespace(members=members, session_id=names[index])
    sent = []
    peers = SimpleNamespace(send_counts=lambda *arguments: sent.append(arguments))
    return LoadExchange(membership, peers, Tenants()), sent


@pytest.mark.parametrize("router_count", [2, 5, 8, 9, 150])
def test_each_router_hears_from_the_same_bounded_number_of_others(router_count):
    links = set()
    for index in range(router_count):
        exchange, sent = create_exchange(router_count, index)
        exchange.overload_by_model["model"].admit_request("a", 1.0, 0, 0.0)
        exchange.send_counts(MIN_REQUEST_COUNT)
        links |= {(f"r{index:03}", address) for address, _ in sent}
    assert all(sender != recipient for sender, recipient in links)
    expected = min(router_count - 1, MAX_RECIPIENT_COUNT)
    assert list(Counter(recipient for _, recipient in links).values()) == [expected] * router_count


def test_each_request_and_refusal_is_sent_once_and_received_counts_are_not_sent_on():
    exchange, sent = create_exchange()
    overload = exchange.overload_by_model["model"]
    overload.admit_request("a", 1.0, 0, 0.0)
    exchange.send_counts(MIN_REQUEST_COUNT)
    overload.record_placement("a", is_placed=False)
    exchange.send_counts(MIN_REQUEST_COUNT)
    exchange.record_counts([TenantCounts("model", "a", 5, 1), TenantCounts("other", "a", 5, 1)])
    exchange.send_counts(MIN_REQUEST_COUNT)
    expected = [[TenantCounts("model", "a", 1, 0)], [TenantCounts("model", "a", 0, 1)]]
    assert [counts for _, counts in sent] == expected
    assert list(exchange.overload_by_model) == ["model"]


def test_shed_requests_are_sent_as_refusals():
    exchange, sent = create_exchange()
    overload, refusal_count = exchange.overload_by_model["model"], 0
    for index in range(20):
        now = 0.05 * index
        overload.update_load(Load(0.5, 400, 200, lag_shed_share=0.5), now)
        refusal_count += overload.admit_request("a", 1.0, 200, now) is Admission.REFUSED
    exchange.send_counts(MIN_REQUEST_COUNT)
    assert refusal_count > 0
    assert sent == [("r001", [TenantCounts("model", "a", 20, refusal_count)])]


def test_nearly_idle_router_discards_its_counts():
    exchange, sent = create_exchange()
    exchange.overload_by_model["model"].admit_request("a", 1.0, 0, 0.0)
    exchange.send_counts(MIN_REQUEST_COUNT - 1)
    exchange.send_counts(MIN_REQUEST_COUNT)
    assert sent == []


def test_only_the_largest_tenants_are_sent():
    exchange, sent = create_exchange()
    for tenant in [*map(str, range(MAX_SHARED_TENANT_COUNT + 10)), "hot", "hot"]:
        exchange.overload_by_model["model"].admit_request(tenant, 1.0, 0, 0.0)
    exchange.send_counts(MIN_REQUEST_COUNT)
    ((_, counts),) = sent
    assert (counts[0].tenant, len(counts)) == ("hot", MAX_SHARED_TENANT_COUNT)
