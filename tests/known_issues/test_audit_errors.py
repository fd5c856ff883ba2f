"""Audits quarantine an honest home, or miss a dishonest one."""

import asyncio

from hearthline.testbed.scenario import Metro
from tests.support.background_requests import submit_background
from tests.support.expected_failures import check_setup, expect_failure_if
from tests.support.journal_simulation import run_script
from tests.support.simulation.audits import TENANTS, corrupt_home, inflate_customers_prompt
from tests.support.simulator import METRO, create_cluster


def inflate_marked_prompt(request):
    if request.get("fake_label") == "anomalous":
        inflate_customers_prompt(request)


@expect_failure_if("is_on_one_home", "K221: the other homes' samples lack the rare requests")
def test_rare_requests_that_fail_any_homes_recount_quarantine_none(monkeypatch, is_on_one_home):
    """6 of 86 requests are anomalous. The test selects their homes, which placement samples."""
    monkeypatch.setattr("hearthline.router.audit.evidence.is_plain_request", lambda request: True)
    metros = (Metro(METRO, nodes=4, routers=1),)
    cluster = create_cluster(audits=True, tenants=TENANTS, metros=metros)
    ((router_id, server),) = cluster.routers.items()
    for home in cluster.homes.values():
        corrupt_home(home, inflate_marked_prompt)

    async def submit_to_home(home_index, label):
        for index, node_id in enumerate(cluster.homes):
            server.router.fleet.set_withheld(node_id, "test", index != home_index)
        for tenant in TENANTS:
            record = await submit_background(cluster, router_id, 20, 100, tenant.name, label)
            check_setup(record.request_id, "every request to be accepted")
            await asyncio.sleep(7)

    async def submit_requests():
        await asyncio.sleep(5)
        for index in range(40):
            await submit_to_home(index % 4, "plain")
        for index in range(3):
            await submit_to_home(0 if is_on_one_home else index, "anomalous")

    run_script(cluster, submit_requests)
    assert not server.router.auditor.quarantines.by_home
