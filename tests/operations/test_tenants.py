"""Tenants and keys, changed while two metros run."""

import contextlib
import functools
import http.client
import json
import os
import re
import shutil
import signal

import openai
import pytest

from hearthline.protocol.pki.credentials import hash_secret
from hearthline.router.config import RouterConfig
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.cluster import override_config, start_cluster
from tests.support.operations import TWO_METROS, administer_cluster, call_url, invoke_command
from tests.support.sdk import build_chat_request, fetch_text
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("tenants")
    with start_cluster(directory, scenario=TWO_METROS, router_count=2) as cluster:
        yield cluster


def wait_for_key_status(cluster, api_key, status):
    for router in cluster.description.routers:
        wait_until(lambda url=router.url: call_url(f"{url}/v1/models", api_key)[0] == status)


def list_key_statuses(cluster, api_key):
    return {call_url(f"{each.url}/v1/models", api_key)[0] for each in cluster.description.routers}


def create_key(cluster, tenant, *options):
    administer_cluster(cluster, "tenant", "create", tenant, *options)
    api_key = administer_cluster(cluster, "key", "create", tenant).stdout.strip()
    assert list_key_statuses(cluster, api_key) == {200}
    return api_key


def test_one_key_works_in_every_metro_until_it_is_rotated_or_revoked(cluster):
    old_key = create_key(cluster, "acme")
    with cluster.create_client(0) as east, cluster.create_client(3) as west:
        east.api_key = old_key
        completion = east.chat.completions.create(**build_chat_request())
        west.api_key = administer_cluster(cluster, "key", "rotate", "acme").stdout.strip()
        wait_for_key_status(cluster, old_key, 401)
        assert fetch_text(west, completion.id) == completion.choices[0].message.content

    listing = administer_cluster(cluster, "tenant", "list").stdout
    (key_id,) = set(
        re.findall(
            r"acme +1 +unlimited +default +unlimited +unlimited +(\w+)$", listing, re.MULTILINE
        )
    )
    report = administer_cluster(cluster, "key", "revoke", key_id).stderr
    assert list_key_statuses(cluster, west.api_key) == {401}
    assert report.splitlines() == ["east: applied", "west: applied"]


def test_rate_limit_applies_and_is_lifted_without_a_restart(cluster):
    api_key = create_key(cluster, "limited", "--requests-per-s", 0.001)
    with cluster.create_client() as client:
        client.api_key = api_key

        def get_error_code():
            try:
                client.chat.completions.create(**build_chat_request(1))
            except openai.RateLimitError as error:
                return error.code

        assert [get_error_code() for _ in range(3)][-1] == "rate_limit_exceeded"
        administer_cluster(cluster, "tenant", "set", "limited", "--requests-per-s", 0)
        wait_until(lambda: get_error_code() is None)
    administer_cluster(cluster, "tenant", "set", "limited", "--weight", 2.5)
    listing = administer_cluster(cluster, "tenant", "list", "--metro", "west").stdout
    assert re.search(r"limited +2.5 +unlimited", listing)


def test_metro_gets_by_itself_the_keys_and_revocations_that_it_lacks(cluster):
    def change_east(*arguments):
        return administer_cluster(cluster, *arguments, "--metro", "east").stdout.strip()

    shared_key = create_key(cluster, "shared")
    change_east("key", "revoke", hash_secret(shared_key))
    change_east("home", "revoke", "stolen", "--force")
    change_east("tenant", "set", "shared", "--weight", 7)
    change_east("tenant", "create", "eastern")
    old_key, new_key = (change_east("key", "rotate", "eastern") for _ in range(2))
    wait_for_key_status(cluster, new_key, 200)
    for api_key in (shared_key, old_key):
        wait_for_key_status(cluster, api_key, 401)
    wait_until(lambda: administer_cluster(cluster, "home", "list").stdout.count("stolen") == 2)
    list_west = functools.partial(administer_cluster, cluster, "tenant", "list", "--metro", "west")
    wait_until(lambda: re.search(r"shared +7 ", list_west().stdout))


@pytest.mark.parametrize(
    ("arguments", "exit_code", "cause"),
    [
        ("tenant create bad/name", 2, "name"),
        ("tenant create x --weight nan", 2, "weight"),
        ("tenant set tenant-1 --requests-per-s inf", 2, "requests_per_s"),
        ("tenant create tenant-1 --weight 3", 1, "exists with other limits"),
        ("tenant list --metro north", 2, "expected one of"),
        ("key create nobody", 1, "there is no tenant nobody"),
        ("key revoke 000000000000", 1, "0 keys have the ID"),
        ("home token new-home", 2, "--metro"),
        ("home revoke mistyped", 1, "--force"),
        ("inspect ../registry", 2, "not a request ID"),
    ],
)
def test_bad_command_names_its_cause(cluster, arguments, exit_code, cause):
    assert cause in administer_cluster(cluster, *arguments.split(), exit_code=exit_code).stderr


def test_partial_failure_is_reported_and_a_revoked_seed_key_stays_revoked(cluster):
    seed_key, routers = cluster.description.api_keys[1], cluster.description.routers
    for router in (routers[0], *routers[2:]):
        cluster.kill_member("router", router.id)
    result = administer_cluster(cluster, "key", "rotate", "tenant-2", exit_code=1)
    assert "east: applied" in result.stderr
    assert "not confirmed in west" in result.stderr
    new_key = result.stdout.strip()
    assert f"--key-hash {hash_secret(new_key)}" in result.stderr
    assert "no answer" in administer_cluster(cluster, "status", exit_code=1).stdout

    for router in (routers[0], *routers[2:]):
        cluster.restart_member("router", router.id)
    cluster.wait_until_ready()
    assert call_url(f"{routers[0].url}/v1/models", seed_key)[0] == 401
    os.kill(routers[1].pid, signal.SIGHUP)
    administer_cluster(cluster, "key", "rotate", "tenant-2", "--key-hash", hash_secret(new_key))
    wait_for_key_status(cluster, new_key, 200)
    create_key(cluster, "later")
    assert {call_url(f"{router.url}/v1/models", seed_key)[0] for router in routers} == {401}


def test_repeated_rotation_spares_a_key_that_was_created_since(cluster):
    earlier_key, rotated_hash = create_key(cluster, "repeated"), hash_secret("rotated")
    rotation = "key", "rotate", "repeated", "--key-hash", rotated_hash, "--issued-at", 2000
    administer_cluster(cluster, *rotation, "--metro", "east")
    later_key = create_key(cluster, "repeated")
    administer_cluster(cluster, *rotation, "--metro", "west")
    statuses = [list_key_statuses(cluster, each) for each in (earlier_key, "rotated", later_key)]
    assert statuses == [{401}, {200}, {200}]


def test_deleted_tenant_loses_its_keys_and_its_name(cluster):
    api_key = create_key(cluster, "departed")
    for _ in range(2):
        administer_cluster(cluster, "tenant", "delete", "departed")
    assert list_key_statuses(cluster, api_key) == {401}
    assert "departed" not in administer_cluster(cluster, "tenant", "list").stdout
    result = administer_cluster(cluster, "tenant", "create", "departed", exit_code=1)
    assert "never reused" in result.stderr


def test_admin_port_takes_many_changes_at_once_and_the_list_pages_through_them(cluster):
    names = [f"paged-{index:04}" for index in range(1500)]
    url, token = cluster.description.routers[0].admin_url, cluster.description.admin_token
    for part in (names[:1000], names[1000:]):
        body = [{"type": "CreateTenant", "name": name} for name in part]
        assert call_url(f"{url}/registry", token, body)[0] == 200
    assert len(json.loads(call_url(f"{url}/registry", token)[1])["tenants"]) == 1000
    # The command may ask the other metro, which the calls above have not waited for.
    administer_cluster(cluster, "tenant", "create", "confirmed-in-each-metro")
    options = "--after", names[99], "--limit", 1200
    rows = administer_cluster(cluster, "tenant", "list", *options).stdout.splitlines()
    assert [row.split()[0] for row in rows[1:]] == names[100:1300]


def test_forwarding_commands_through_different_metros_both_take_effect(cluster):
    administer_cluster(cluster, "forwarding", "set", "east=1", "west=1")
    for tenant, metro in (("first", "east"), ("second", "west")):
        options = "--tenant", f"{tenant}=east", "--metro", metro
        administer_cluster(cluster, "forwarding", "set", *options)
    output = administer_cluster(cluster, "forwarding", "show", "--metro", "west").stdout
    assert {"first", "second"} <= set(output.split())


def test_router_without_the_root_key_takes_changes_only_from_the_signer_list(tmp_path):
    paths = {name: tmp_path / f"{name}-token" for name in ("admin", "other")}
    adjust_config = override_config(RouterConfig, enrolment=None)
    with start_cluster(
        tmp_path / "state", node_count=1, router_count=1, adjust_config=adjust_config
    ) as cluster:
        directory, (router,) = cluster.state_directory, cluster.description.routers
        token = cluster.description.admin_token
        paths["admin"].write_text(f"\ufeff{token}\r\n")
        invoke_command("credentials", "create-admin-token", paths["other"])

        def sign_tokens(name):
            options = f"{paths[name]}=all", "--authority-directory", directory
            invoke_command("credentials", "sign-tokens", *options)
            shutil.copy(directory / "signers.json", directory / router.id / "credentials")
            os.kill(router.pid, signal.SIGHUP)
            url = f"{router.admin_url}/registry/tables/signer_lists"
            wait_until(lambda: paths[name].name in call_url(url, token)[1])

        result = administer_cluster(cluster, "tenant", "create", "unsigned", exit_code=1)
        assert "credentials sign-tokens" in result.stderr
        sign_tokens("admin")
        create_key(cluster, "signed")
        sign_tokens("other")
        result = administer_cluster(cluster, "tenant", "delete", "signed", exit_code=1)
        assert "not in the signer list" in result.stderr


def test_key_that_is_revoked_while_its_body_arrives_starts_nothing(cluster):
    """K1400."""
    administer_cluster(cluster, "tenant", "create", "late")
    api_key = administer_cluster(cluster, "key", "create", "late").stdout.strip()
    with cluster.create_client() as client:
        connection = http.client.HTTPConnection(client.base_url.host, client.base_url.port)
    with contextlib.closing(connection):
        body = json.dumps({"model": MODEL, "messages": [{"role": "user", "content": "a"}]}).encode()
        headers = {"Authorization": f"Bearer {api_key}", "Content-Length": str(len(body))}
        connection.request("POST", "/v1/chat/completions", body[:-1], headers)
        administer_cluster(cluster, "key", "rotate", "late")
        connection.send(body[-1:])
        assert connection.getresponse().status == 401


def test_no_key_is_printed_for_an_unknown_tenant(cluster):
    """K1602."""
    assert not administer_cluster(cluster, "key", "create", "unknown", exit_code=1).stdout
