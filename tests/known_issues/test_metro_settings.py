"""Two metros of real processes have different settings."""

from msgspec.structs import replace

from hearthline.router.config import RouterConfig
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.scenario import Metro
from tests.support.cluster import override_config, start_cluster
from tests.support.expected_failures import check_setup, expect_failure_if
from tests.support.operations import TWO_METROS, administer_cluster, call_url

MESSAGES = [{"role": "user", "content": "Hello"}]
EAST, WEST = (Metro(name, nodes=1, routers=1) for name in ("east", "west"))


@expect_failure_if("has_other_metro", "K206: only one of two routings with one version applies")
def test_commands_that_precede_the_replication_both_take_effect(tmp_path, has_other_metro):
    scenario = replace(TWO_METROS, metros=(EAST, WEST))
    disable_replication = override_config(RouterConfig, metros=())
    with start_cluster(tmp_path, scenario=scenario, adjust_config=disable_replication) as cluster:
        administer_cluster(cluster, "forwarding", "set", "east=1", "west=1")
        for tenant, metro in (("first", "east"), ("second", "west" if has_other_metro else "east")):
            options = "--tenant", f"{tenant}=east", "--metro", metro
            administer_cluster(cluster, "forwarding", "set", *options)
        output = administer_cluster(cluster, "forwarding", "show").stdout  # It merges the tables.
    assert {"first", "second"} <= set(output.split())


def allow_field_at_entry(member_id, config):
    if not member_id.startswith("entry") or not isinstance(config, RouterConfig):
        return config
    model = replace(config.models[MODEL], allowed_fields=("fake_*", "dry_*"))
    return replace(config, models={MODEL: model})


@expect_failure_if("is_forwarded", "K463: the owner does not check a forwarded request's fields")
def test_metro_refuses_a_field_that_only_the_entry_allows(tmp_path, is_forwarded):
    metros = Metro("entry", nodes=0, routers=1), EAST
    scenario = replace(TWO_METROS, metros=metros, forwarding=True)
    with start_cluster(tmp_path, scenario=scenario, adjust_config=allow_field_at_entry) as cluster:
        entry, owner = cluster.description.routers
        status, text = call_url(
            f"{(entry if is_forwarded else owner).url}/v1/chat/completions",
            cluster.description.api_keys[0],
            {"model": MODEL, "messages": MESSAGES, "max_tokens": 2, "dry_base": 2},
            **{"Content-Type": "application/json", "Hearthline-Deadline-Ms": "60000"},
        )
    check_setup(status == 200 or "dry_base" in text, f"no unrelated error, got {text}")
    assert status == 400
