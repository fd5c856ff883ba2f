"""Access that needs no admin token or operator's setting."""

import asyncio

from hearthline.registry.changes import AddKey
from hearthline.testbed.scenario import Metro
from tests.support.expected_failures import check_setup
from tests.support.operations import call_url
from tests.support.sdk import build_chat_request
from tests.support.simulation.requests import expect_failure
from tests.support.simulation.restores import KEY_HASH, check_key, commit_change
from tests.support.simulator import create_cluster


@expect_failure("K38: a change of the registry has no operator's signature")
def test_key_that_a_router_adds_without_an_operator_is_refused_in_another_metro():
    cluster = create_cluster(metros=tuple(Metro(n, nodes=1, routers=1) for n in ("east", "west")))
    stolen_id, other_id = cluster.routers

    async def add_key():
        await cluster.wait_until_ready()
        check_setup(check_key(cluster, other_id) == 401, "the key to be unknown at first")
        await commit_change(cluster, stolen_id, AddKey("tenant", KEY_HASH))
        await asyncio.sleep(30)
        return check_key(cluster, other_id)

    assert cluster.scheduler.run(add_key()) == 401


@expect_failure("K42: `/metrics` needs no token")
def test_admin_port_names_no_tenant_without_a_token(create_cluster):
    cluster = create_cluster(node_count=1, router_count=1)
    with cluster.create_client() as client:
        headers = {"Hearthline-Deadline-Ms": "60000"}
        client.chat.completions.create(**build_chat_request(2), extra_headers=headers)
    _, text = call_url(f"{cluster.description.routers[0].admin_url}/metrics")
    assert [line for line in text.splitlines() if 'tenant="tenant-' in line] == []
