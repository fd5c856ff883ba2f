"""Prices, usage and a tenant's own keys, with the stock SDKs on two metros."""

import collections
import json
import subprocess
import time

import openai
import pytest
from msgspec.structs import replace

from hearthline.registry.account_changes import format_project_id
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.api import MESSAGES
from tests.support.cluster import start_cluster
from tests.support.node_sdk import SDK_DIRECTORY, requires_node_sdk
from tests.support.operations import TWO_METROS, administer_cluster, call_url
from tests.support.waiting import wait_until

PRICE = "input=2,cached_input=1,output=8,batch_multiplier=0.5"
COUNT_NAMES = {
    "input_tokens": "prompt_tokens",
    "input_cached_tokens": "cached_tokens",
    "output_tokens": "completion_tokens",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory, scenario = tmp_path_factory.mktemp("accounts"), replace(TWO_METROS, forwarding=True)
    with start_cluster(directory, scenario=scenario, router_count=2, has_accounts=True) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def organization(cluster):
    """The SDK validates each reply against its types."""
    client = cluster.create_admin_client()
    client._strict_response_validation = True
    return client.admin.organization


def create_key(cluster, organization, project_id, **fields):
    """Return a new service account, and a client with its key in the other metro."""
    account = organization.projects.service_accounts.create(project_id, name="ci", **fields)
    return account, cluster.create_client(-1).with_options(api_key=account.api_key.value)


def create_chat(client, text="Hello", **fields):
    fields = {"model": MODEL, "messages": [{"role": "user", "content": text}]} | fields
    return client.chat.completions.create(max_tokens=4, **fields)


def list_results(page):
    return [result for bucket in page.data for result in bucket.results]


def export_rows(cluster, request_ids):
    path = cluster.state_directory / "usage.jsonl"

    def read_rows():
        administer_cluster(cluster, "usage", "export", path)
        rows = map(json.loads, path.read_text().splitlines())
        return [row for row in rows if row["request_id"] in request_ids]

    wait_until(lambda: len(read_rows()) == len(request_ids))
    return read_rows()


def test_usage_and_costs_equal_the_exported_records(cluster, organization):
    start_time, project = int(time.time()), organization.projects.create(name="usage")
    clients = [create_key(cluster, organization, project.id)[1] for _ in range(2)]
    replies = [
        create_chat(clients[n % 2], f"{n // 2} {'wörd ' * 100}", service_tier=tier)
        for n, tier in enumerate(["default", "default", "flex"] * 8)
    ]
    rows, usage = export_rows(cluster, [each.id for each in replies]), organization.usage
    assert {row["metro"] for row in rows} == {"east", "west"}
    assert sum(row["prompt_tokens"] for row in rows) == sum(r.usage.prompt_tokens for r in replies)
    expected, expected_costs = collections.Counter(), collections.Counter()
    for row in rows:
        cost = 2000 * row["prompt_tokens"] - 1000 * row["cached_tokens"] + 8000 * 4
        assert row["cost_nano_usd"] == cost // (2 if row["is_flex"] else 1)
        group = row["key_id"], "flex" if row["is_flex"] else "default"
        expected.update({(*group, name): row[field] for name, field in COUNT_NAMES.items()})
        expected_costs[row["key_id"], row["project_id"]] += row["cost_nano_usd"]
    query = {"start_time": start_time, "project_ids": [project.id]}
    wait_until(
        lambda: sum(r.num_model_requests for r in list_results(usage.completions(**query))) == 24
    )
    for width in ("1m", "1h", "1d"):
        page = usage.completions(
            **query, bucket_width=width, group_by=["api_key_id", "service_tier"]
        )
        observed = collections.Counter()
        for r in list_results(page):
            observed.update({(r.api_key_id, r.service_tier, n): getattr(r, n) for n in COUNT_NAMES})
        assert observed == expected
    costs = collections.Counter()
    for each in list_results(usage.costs(**query, group_by=["api_key_id", "project_id"])):
        costs[each.api_key_id, each.project_id] += round(each.amount.value * 1e9)
    assert costs == expected_costs
    assert list_results(usage.completions(**query, batch=True)) == []


def test_pages_of_buckets_cover_the_period_once(organization):
    query, bounds, page = {"start_time": 1_700_000_000, "end_time": 1_700_030_000}, [], openai.omit
    while page is not None:
        reply = organization.usage.completions(**query, bucket_width="1h", limit=4, page=page)
        bounds += [(each.start_time, each.end_time) for each in reply.data]
        page = reply.next_page
    starts, ends = zip(*bounds, strict=True)
    assert (starts[0], ends[-1], starts[1:]) == (1_699_999_980, 1_700_030_040, ends[:-1])
    assert {each % 3600 for each in starts[1:]} == {0}


def test_request_keeps_the_price_of_its_acceptance(cluster):
    client = cluster.create_client()
    stream = client.chat.completions.create(
        model=MODEL, messages=MESSAGES, stream=True, extra_body={"fake_output_tokens": 300}
    )
    request_id = next(stream).id
    administer_cluster(cluster, "model", "add", MODEL, "--price", "input=0,output=100")
    later_id = create_chat(client).id
    administer_cluster(cluster, "model", "add", MODEL, "--price", PRICE)
    list(stream)
    rows = {row["request_id"]: row for row in export_rows(cluster, [request_id, later_id])}
    assert (
        rows[request_id]["cost_nano_usd"] == 2000 * rows[request_id]["prompt_tokens"] + 8000 * 300
    )
    assert rows[later_id]["cost_nano_usd"] == 4 * 100_000


def test_catalogue_has_prices_and_aliases(cluster):
    client, alias = cluster.create_client(), "vendor/Fake-8B"
    administer_cluster(cluster, "model", "add", MODEL, "--alias", alias, "--quantization", "fp8")
    assert create_chat(client, model=alias).model == MODEL
    response = client.responses.create(model=alias, input="Hello, wörld", max_output_tokens=16)
    count = client.responses.input_tokens.count(model=alias, input="Hello, wörld")
    assert (response.model, response.usage.input_tokens) == (MODEL, count.input_tokens)
    assert [each.id for each in client.models.list()] == [MODEL, alias]
    costs = cluster.create_admin_client().admin.organization.usage.costs
    start_time = int(time.time()) - 60
    wait_until(
        lambda: any(e.results for e in costs(start_time=start_time, line_items=[alias]).data)
    )
    model = client.models.retrieve(alias)
    assert (model.pricing["prompt"], model.pricing["completion"]) == ("0.000002", "0.000008")
    assert (model.quantization, "tools" in model.supported_features) == ("fp8", True)
    url = f"{cluster.description.routers[0].url}/v1/models?format=openrouter"
    (document,) = json.loads(call_url(url, client.api_key)[1])["data"]
    prices = {each["type"]: each["cost_usd"] for each in document["input_modalities"][0]["pricing"]}
    assert prices == {"prompt": "0.000002", "cached_prompt": "0.000001"}
    for arguments, exit_code, cause in (
        ([alias], 1, "already a model's name or alias"),
        (["other", "--price", PRICE], 2, "needs a `tokenizer_path`"),
        ([MODEL, "--price", "input=1,cached_input=2,output=1"], 2, "at most `input`"),
    ):
        result = administer_cluster(cluster, "model", "add", *arguments, exit_code=exit_code)
        assert cause in result.output


def test_key_works_in_every_metro_until_it_is_revoked_or_expires(cluster, organization):
    projects, project_id = organization.projects, organization.projects.create(name="keys").id
    assert projects.update(project_id, name="Zürich 007").name == "Zürich 007"
    (first, second, third, fourth), clients = zip(
        *(create_key(cluster, organization, project_id) for _ in range(4)), strict=True
    )
    extra = projects.service_accounts.api_keys.create(second.id, project_id=project_id, name="2nd")
    keys = {key.id: key for key in projects.api_keys.list(project_id, limit=2)}
    assert len(keys) == 5
    assert (keys[extra.id].name, keys[extra.id].owner.service_account.id) == ("2nd", second.id)
    assert keys[extra.id].redacted_value == f"hl-...{extra.value[-4:]}"

    def list_statuses():
        url = f"{clients[0].base_url}models"
        return [call_url(url, each.api_key)[0] for each in clients]

    assert list_statuses() == [200] * 4
    assert projects.api_keys.delete(first.api_key.id, project_id=project_id).deleted
    assert projects.service_accounts.delete(second.id, project_id=project_id).deleted
    assert list_statuses() == [401, 401, 200, 200]
    projects.api_keys.update(third.api_key.id, project_id=project_id, expires_in_seconds=1)
    wait_until(lambda: list_statuses() == [401, 401, 401, 200])
    active_keys = projects.api_keys.list(project_id, status="active")
    assert [key.id for key in active_keys] == [fourth.api_key.id]
    assert projects.archive(project_id).status == "archived"
    assert list_statuses() == [401] * 4
    assert project_id not in [each.id for each in projects.list()]
    with pytest.raises(openai.BadRequestError, match="archived"):
        create_key(cluster, organization, project_id)


def test_objects_of_another_tenant_are_not_found(cluster, organization):
    other = cluster.create_admin_client(tenant_index=1).admin.organization
    own_id, default_id = other.projects.list().data[0].id, organization.projects.list().data[0].id
    account, _ = create_key(cluster, organization, default_id)
    key_id, projects = account.api_key.id, other.projects
    for call in (
        lambda: projects.retrieve(default_id),
        lambda: projects.archive(organization.projects.create(name="private").id),
        lambda: projects.api_keys.list(default_id),
        lambda: projects.service_accounts.create(default_id, name="intruder"),
        lambda: projects.api_keys.retrieve(key_id, project_id=own_id),
        lambda: projects.api_keys.delete(key_id, project_id=own_id),
        lambda: projects.service_accounts.delete(account.id, project_id=own_id),
        lambda: other.usage.completions(start_time=0, api_key_ids=[key_id]),
        lambda: other.usage.costs(start_time=0, project_ids=[default_id]),
    ):
        with pytest.raises(openai.NotFoundError):
            call()


def test_each_kind_of_key_opens_only_its_own_calls(cluster):
    description = cluster.description
    admin_key = administer_cluster(cluster, "key", "create", "tenant-1", "--admin").stdout.strip()
    statuses = [
        call_url(f"{description.routers[0].url}/v1/{path}", key)[0]
        for path in ("organization/projects", "models")
        for key in (admin_key, description.api_keys[0])
    ]
    assert statuses == [200, 403, 403, 200]


@pytest.mark.parametrize(
    ("path", "body", "param"),
    [
        ("usage/completions", None, "start_time"),
        ("usage/completions?start_time=1&bucket_width=1h&limit=169", None, "limit"),
        ("costs?start_time=5&end_time=5", None, "end_time"),
        ("costs?start_time=1&group_by[]=colour", None, "group_by[0]"),
        ("projects", {"name": " "}, "name"),
        (
            "projects/DEFAULT/api_keys/000000000000",
            {"expires_in_seconds": None},
            "expires_in_seconds",
        ),
        ("projects", {"name": "eu", "geography": "EU"}, "geography"),
    ],
)
def test_bad_input_is_refused_with_its_field(cluster, path, body, param):
    description = cluster.description
    path = path.replace("DEFAULT", format_project_id("tenant-1", ""))
    url = f"{description.routers[0].url}/v1/organization/{path}"
    status, text = call_url(url, description.tenant_admin_keys[0], body)
    assert (status, json.loads(text)["error"]["param"]) == (400, param)


@requires_node_sdk
def test_node_sdk(cluster):
    command = ["node", SDK_DIRECTORY / "account.mjs", cluster.state_directory]
    observed = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    (result,), (cost,), tokens = observed["results"], observed["costs"], observed["tokens"]
    assert (result["api_key_id"], result["output_tokens"]) == (observed["keyId"], 64)
    assert cost["cost_nano_usd"] == 2000 * tokens["input_tokens"] + 8000 * tokens["output_tokens"]
    assert (observed["revokedStatus"], observed["names"]) == (401, ["Default project", "node"])


def test_batch_is_billed_at_its_own_price_and_group(cluster, organization):
    project_id, start_time = organization.projects.create(name="batch").id, int(time.time())
    _, client = create_key(cluster, organization, project_id)
    body = {"model": MODEL, "messages": [{"role": "user", "content": "Summary."}], "max_tokens": 4}
    line = {"custom_id": "1", "method": "POST", "url": "/v1/chat/completions", "body": body}
    file = client.files.create(file=("in.jsonl", json.dumps(line).encode()), purpose="batch")
    client.batches.create(input_file_id=file.id, endpoint=line["url"], completion_window="24h")
    query = {"start_time": start_time, "project_ids": [project_id]}
    wait_until(lambda: list_results(organization.usage.costs(**query)))
    (usage,) = list_results(organization.usage.completions(**query, group_by=["batch"]))
    (cost,) = list_results(organization.usage.costs(**query))
    assert (usage.batch, cost.cost_nano_usd) == (True, (2 * 2000 + 4 * 8000) // 2)


def test_usage_is_refused_without_a_metro_and_keys_can_still_be_revoked(cluster, organization):
    project_id = organization.projects.list().data[0].id
    account, client = create_key(cluster, organization, project_id)
    west_ids = [each.id for each in cluster.description.routers if each.metro == "west"]
    for router_id in west_ids:
        cluster.kill_member("router", router_id)
    try:
        with pytest.raises(openai.InternalServerError, match="The metro west"):
            organization.usage.costs(start_time=int(time.time()))
        organization.projects.api_keys.delete(account.api_key.id, project_id=project_id)
    finally:
        for router_id in west_ids:
            cluster.restart_member("router", router_id)
        cluster.wait_until_ready()
    wait_until(lambda: call_url(f"{client.base_url}models", client.api_key)[0] == 401)
