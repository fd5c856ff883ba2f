"""A metro's catalogue applies to the requests that an entry with an older one forwards."""

import asyncio

import pytest

from hearthline.protocol import capabilities
from hearthline.registry.models import Model
from hearthline.router.submission.key_lookup import LookupBudget
from tests.support.simulation.forwarding import (
    ENTRY_ROUTER,
    create_fleet,
    create_requests,
    submit_keyed,
)


@pytest.mark.parametrize("has_lookup_budget", [False, True])
@pytest.mark.parametrize(
    ("model", "expected_status"),
    [
        (Model(is_removed=True), 404),
        (Model(capabilities=(), allowed_fields=("fake_*",)), 400),
        (Model(context_tokens=8, allowed_fields=("fake_*",)), 400),
        (Model(allowed_fields=("other_*",)), 400),
        (Model(allowed_fields=("fake_*",)), 200),
    ],
)
def test_owner_refuses_a_new_request_and_attaches_a_repeat(
    monkeypatch, model, expected_status, has_lookup_budget
):
    required = [(capabilities.Capability.TOOLS, "tools")]
    monkeypatch.setattr(capabilities, "list_required_capabilities", lambda _: required)
    monkeypatch.setattr(LookupBudget, "take_budget", lambda _: has_lookup_budget)
    cluster, requests = create_fleet(), create_requests(2, output_tokens=2)

    async def change_catalogues():
        await cluster.wait_until_ready()
        (first,) = await submit_keyed(cluster, requests[:1])
        entry_catalogue = cluster.routers[ENTRY_ROUTER].router.catalogue
        (name,) = entry_catalogue.list_names()
        for router_id, server in cluster.routers.items():
            server.router.catalogue.set_entries({} if router_id == ENTRY_ROUTER else {name: model})
        await asyncio.sleep(3)
        assert list(entry_catalogue.list_remote_models()) == [name] * (not model.is_removed)
        return first, *await submit_keyed(cluster, requests)

    first, repeat, new = cluster.scheduler.run(change_catalogues())
    assert repeat.request_id == first.request_id is not None
    assert new.calls[0].http_status == expected_status
