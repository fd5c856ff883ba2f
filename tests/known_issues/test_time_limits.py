"""Open bugs of deadlines, refusals and the isolation of tenants, in virtual time."""

from msgspec.structs import replace

from hearthline.journal.records import Mode
from hearthline.protocol.errors import Failure
from hearthline.router.placement.prompts import build_prompt
from hearthline.router.policy import build_policy
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.outcomes import get_ttft_ms
from hearthline.testbed.scenario import Event, Links, Tenant
from tests.support.simulation.bills import ENTRY_ROUTER, create_fleet, submit
from tests.support.simulation.limits import LIGHT, is_refused_or_on_time, simulate_tenants
from tests.support.simulation.requests import expect_failure
from tests.support.simulator import (
    METRO,
    create_cluster,
    create_request,
    make_call,
    run_requests,
    submit_request,
)

ROUTER_ID = f"{METRO}-router-0"


def list_late_starts_ms(records):
    accepted = [each for each in records if each.calls[0].first_token_at]
    return [get_ttft_ms(each) for each in accepted if get_ttft_ms(each) > each.deadline_ms]


@expect_failure("K43: the stall begins after the pull")
def test_request_behind_a_stalled_engine_is_refused_or_starts_in_time():
    assert is_refused_or_on_time(stalls_after_pull=True)


@expect_failure("K58: a lost segment delays the grant of an accepted request")
def test_accepted_requests_start_in_time_on_lossy_links():
    event = Event(0, "degrade_link", share=1, rtt_ms=30, loss=0.2)
    cluster = create_cluster(links=Links(rtt_ms=30), events=(event,))
    run = run_requests(cluster, [create_request(i, 200 * i, 2) for i in range(40)])
    assert list_late_starts_ms(run.history.requests) == []


@expect_failure("K49: a refusal waits for the timeout of the record's commit")
def test_refusal_without_a_journal_takes_at_most_800_ms():
    cluster = create_cluster()

    async def submit_without_journal():
        await cluster.wait_until_ready()
        for replica_id in cluster.plan.metros[METRO].replica_ids:
            await cluster.pause("journal", replica_id)
        return await submit_request(cluster, ROUTER_ID, 2)

    (call,) = cluster.scheduler.run(submit_without_journal()).calls
    assert call.ended_at - call.started_at <= 0.8


@expect_failure("K51: long prompts take the fast GPUs that are not reserved")
def test_flood_of_long_prompts_leaves_a_fast_gpu_of_a_small_fleet():
    light = replace(LIGHT, prompt_tokens=(300, 4000))
    heavy = Tenant("heavy", requests_per_s=25, prompt_tokens=4000, output_tokens=20)
    if simulate_tenants(light)["light"]["refused_share"]:
        raise RuntimeError("the light tenant is refused without the flood")
    assert simulate_tenants(light, heavy)["light"]["refused_share"] == 0


@expect_failure("K24: the budgets for waiting prompts are outside the router's bound")
def test_admitted_prompts_fit_in_1_gib():
    """Only the sizes are submitted, so that the test needs no such memory."""
    cluster, byte_count = create_cluster(), 4 << 20
    admission = cluster.routers[ROUTER_ID].router.requests._dependencies.admission
    body = b'{"messages":[{"role":"user","content":"a"}]}'
    prompt = build_prompt("tenant", {"messages": [{"role": "user", "content": "a"}]}, body)

    async def admit_requests():
        await cluster.wait_until_ready()
        now = cluster.routers[ROUTER_ID].router.runtime.get_time()
        options = {"byte_count": byte_count, "deadline_ms": None, "waited_s": 0}
        arguments = (
            MODEL,
            prompt,
            build_policy(Mode.BACKGROUND, is_flex=True),
            now,
        )
        return [
            admission.admit_request(f"t{index % 8}", *arguments, **options) for index in range(300)
        ]

    results = cluster.scheduler.run(admit_requests())
    admitted_count = sum(not isinstance(result, Failure) for result in results)
    assert 1.4 * admitted_count * byte_count < 1 << 30


@expect_failure("K129: a fetch waits for the timeouts of another metro's silent routers")
def test_fetch_from_a_silent_metro_returns_within_its_wait():
    cluster, wait_s = create_fleet(), 0.2

    async def fetch_from_silent_metro():
        await cluster.wait_until_ready()
        record = await submit(cluster, ENTRY_ROUTER, is_background=True)
        for router_id in cluster.plan.metros[METRO].router_ids:
            cluster.hosts[router_id].is_partitioned = True
        return await make_call(cluster, record, "fetch", ENTRY_ROUTER, wait_s)

    call = cluster.scheduler.run(fetch_from_silent_metro())
    assert call.ended_at - call.started_at <= wait_s + 0.5
