"""The limits that a tenant sets with the stock SDK, on two metros."""

import json
import time

import openai
import pytest
from msgspec.structs import replace

from hearthline.testbed.fake_engine.config import MODEL
from tests.support.cluster import start_cluster
from tests.support.operations import TWO_METROS, administer_cluster
from tests.support.waiting import wait_until

MONTHLY = {"currency": "USD", "interval": "month"}
MESSAGES = [{"role": "user", "content": "word " * 80}]
"""100 tokens. With 4 of output, a request costs 1.04 cents."""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory, scenario = tmp_path_factory.mktemp("limits"), replace(TWO_METROS, forwarding=True)
    with start_cluster(
        directory, scenario=scenario, router_count=2, has_accounts=True, tenant_count=3
    ) as cluster:
        administer_cluster(cluster, "model", "add", MODEL, "--price", "input=100,output=100")
        yield cluster


def create_project(cluster, tenant_index=0, **key_fields):
    """Return the admin calls, the project's ID, and a client with its key for each router."""
    organization = cluster.create_admin_client(tenant_index=tenant_index).admin.organization
    project_id = organization.projects.create(name="limited").id
    account = organization.projects.service_accounts.create(project_id, name="ci", **key_fields)
    clients = [
        cluster.create_client(n).with_options(api_key=account.api_key.value) for n in range(4)
    ]
    return organization, project_id, clients


def send_chat(client, messages=MESSAGES):
    """Return the error's code, or None, and the headers."""
    try:
        create = client.chat.completions.with_raw_response.create
        return None, create(model=MODEL, messages=messages, max_tokens=4).headers
    except openai.RateLimitError as error:
        return error.code, error.response.headers


def send_until_final_refusal(clients):
    """Return the number of accepted requests, and the refusal's code."""
    accepted_count = 0
    for client in clients * 20:
        code, headers = send_chat(client)
        accepted_count += code is None
        if headers.get("x-should-retry") == "false" and code:
            return accepted_count, code
        time.sleep(int(headers.get("retry-after-ms", 0)) / 1000)
    return accepted_count, None


def test_rate_limits_of_a_project_have_headers_and_spare_other_projects(cluster):
    organization, project_id, clients = create_project(cluster)
    rate_limits = organization.projects.rate_limits
    (limit,) = rate_limits.list_rate_limits(project_id)
    rates = {"max_requests_per_1_minute": 5, "max_tokens_per_1_minute": 2000}
    updated = rate_limits.update_rate_limit(limit.id, project_id=project_id, **rates)
    assert (updated.model, updated.max_requests_per_1_minute) == (MODEL, 5)
    code, headers = send_chat(clients[0])
    names = "limit-requests", "remaining-requests", "limit-tokens"
    assert (code, *(headers[f"x-ratelimit-{each}"] for each in names)) == (None, "5", "4", "2000")
    assert 1800 < int(headers["x-ratelimit-remaining-tokens"]) < 1950
    assert 59_000 <= int(headers["x-ratelimit-reset-tokens"].removesuffix("ms")) <= 61_000
    long_messages = [{"role": "user", "content": "word " * 3000}]
    assert send_chat(clients[0], long_messages)[0] == "request_too_large"
    retrying_clients = [each.with_options(max_retries=2) for each in clients[:2]]
    assert [send_chat(each)[0] for each in retrying_clients * 2] == [None] * 4
    code, headers = send_chat(clients[1])
    assert (code, headers["x-should-retry"]) == ("rate_limit_exceeded", "true")
    assert (headers["x-ratelimit-remaining-requests"], int(headers["retry-after"]) > 30) == (
        "0",
        True,
    )
    code, headers = send_chat(cluster.create_client())
    assert (code, "x-ratelimit-limit-requests" in headers) == (None, False)


def test_tenant_cannot_raise_a_limit_of_the_operator(cluster):
    organization, project_id, clients = create_project(cluster, tenant_index=1)
    limits = "--tokens-per-minute", 100_000, "--spend-limit-cents", 5
    administer_cluster(cluster, "tenant", "set", "tenant-2", *limits)
    with pytest.raises(openai.BadRequestError, match="above the organization's 100000"):
        organization.projects.rate_limits.update_rate_limit(
            f"rl-{MODEL}", project_id=project_id, max_tokens_per_1_minute=100_001
        )
    assert organization.spend_limit.update(**MONTHLY, threshold_amount=900).threshold_amount == 900
    assert send_until_final_refusal(clients[:2]) == (5, "organization_spend_limit_exceeded")
    assert organization.spend_limit.delete().deleted
    assert send_chat(clients[0])[0] == "organization_spend_limit_exceeded"


def test_spend_limit_of_a_key_fails_the_lines_of_a_batch(cluster):
    _, _, (client, *_) = create_project(cluster, spend_limit=MONTHLY | {"threshold_amount": 0})
    assert send_chat(client)[0] == "api_key_spend_limit_exceeded"
    body = {"model": MODEL, "messages": MESSAGES}
    line = {"custom_id": "1", "method": "POST", "url": "/v1/chat/completions", "body": body}
    file = client.files.create(file=("in.jsonl", json.dumps(line).encode()), purpose="batch")
    fields = {"input_file_id": file.id, "endpoint": line["url"], "completion_window": "24h"}
    batch_id = client.batches.create(**fields).id
    wait_until(lambda: client.batches.retrieve(batch_id).error_file_id)
    errors = client.files.content(client.batches.retrieve(batch_id).error_file_id).text
    assert "api_key_spend_limit_exceeded" in errors


def test_rotated_key_keeps_its_project_its_spend_limit_and_its_costs(cluster):
    """K1273."""
    organization = cluster.create_admin_client(tenant_index=2).admin.organization
    (old_key,) = organization.projects.api_keys.list(organization.projects.list().data[0].id).data
    administer_cluster(cluster, "key", "revoke", old_key.id)
    limit = MONTHLY | {"threshold_amount": 3}
    _, project_id, clients = create_project(cluster, tenant_index=2, spend_limit=limit)
    assert send_chat(clients[0])[0] is None
    wait_until(lambda: organization.usage.costs(start_time=int(time.time()) - 600).data[-1].results)
    api_key = administer_cluster(cluster, "key", "rotate", "tenant-3").stdout.split()[0]
    (key,) = organization.projects.api_keys.list(project_id).data
    assert key.spend_limit.threshold_amount == 3
    clients = [each.with_options(api_key=api_key) for each in clients[:2]]
    accepted_count, code = send_until_final_refusal(clients)
    assert (accepted_count, code) == (2, "api_key_spend_limit_exceeded")


def test_spend_limit_counts_earlier_costs_and_survives_a_restart_of_every_router(cluster):
    organization, project_id, clients = create_project(cluster)
    spend_limit = organization.projects.spend_limit
    assert [send_chat(each)[0] for each in clients] == [None] * 4
    spend_limit.update(project_id, **MONTHLY, threshold_amount=4)
    wait_until(lambda: spend_limit.retrieve(project_id).enforcement.status == "enforcing")
    for router in cluster.description.routers:
        cluster.kill_member("router", router.id)
    for router in cluster.description.routers:
        cluster.restart_member("router", router.id)
    cluster.wait_until_ready()
    assert [send_chat(each)[0] for each in clients] == ["project_spend_limit_exceeded"] * 4
    assert (
        spend_limit.update(project_id, **MONTHLY, threshold_amount=7).enforcement.status
        == "inactive"
    )
    assert send_until_final_refusal(clients[:2]) == (3, "project_spend_limit_exceeded")
