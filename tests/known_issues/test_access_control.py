"""Access that needs no admin token or operator's setting."""

from tests.support.operations import call_url
from tests.support.sdk import build_chat_request
from tests.support.simulation.requests import expect_failure


@expect_failure("K42: `/metrics` needs no token")
def test_admin_port_names_no_tenant_without_a_token(create_cluster):
    cluster = create_cluster(node_count=1, router_count=1)
    with cluster.create_client() as client:
        headers = {"Hearthline-Deadline-Ms": "60000"}
        client.chat.completions.create(**build_chat_request(2), extra_headers=headers)
    _, text = call_url(f"{cluster.description.routers[0].admin_url}/metrics")
    assert [line for line in text.splitlines() if 'tenant="tenant-' in line] == []
