"""Each offered stream counts once, as clean or under the cause of its miss."""

import contextlib

import openai
import pytest

from hearthline.budget import SharedBudget
from hearthline.journal.records import FirstTokenTiming, Outcome
from hearthline.router import failures
from hearthline.router.api.server import ApiServer
from hearthline.router.api.stream_results import StreamProgress, StreamResults, classify_stream
from hearthline.router.metrics import Metrics
from hearthline.runtime import Runtime
from tests.support.api import MESSAGES, REQUEST_ID
from tests.support.api_calls import wait_for_handlers
from tests.support.api_fixtures import catalogue, port, sdk, service  # noqa: F401


@pytest.fixture
def counts():
    return Metrics().stream_results.counts


@pytest.fixture
async def api_server(service, catalogue, counts):
    server = ApiServer(
        service, catalogue, Runtime(), 100, SharedBudget(1 << 26), None, StreamResults(counts)
    )
    await server.start()
    yield server
    await server.stop()


async def run_call(sdk, stream=True, **fields):
    with contextlib.suppress(openai.APIError):
        reply = await sdk.chat.completions.create(
            model="model", messages=MESSAGES, stream=stream, **fields
        )
        if stream:
            async for _ in reply:
                pass


@pytest.mark.parametrize(
    ("attribute", "failure", "expected"),
    [
        ("failure", None, "clean"),
        ("refusal", failures.FLEET_BUSY, "busy"),
        ("header_refusal", failures.FLEET_BUSY, "busy"),
        ("refusal", failures.RATE_LIMITED, "tenant_limit"),
        ("refusal", failures.JOURNAL_UNAVAILABLE, "unavailable"),
        ("refusal", failures.describe_context_overflow("too long"), None),
        ("failure", failures.NO_CAPACITY, "failed"),
        ("failure", failures.CANCELLED, "cancelled"),
        ("interruption", failures.RequestError(failures.describe_abandonment("id", 1, 2)), "cut"),
    ],
)
async def test_only_a_first_try_of_an_interactive_stream_counts(
    sdk, service, api_server, counts, attribute, failure, expected
):
    setattr(service, attribute, failure)
    await run_call(sdk)
    await run_call(sdk, extra_headers={"x-stainless-retry-count": "1"})
    if attribute != "header_refusal":
        await run_call(sdk, stream=False)
        await run_call(sdk, service_tier="flex")
    with contextlib.suppress(openai.APIError):
        await sdk.chat.completions.retrieve(REQUEST_ID)
    await wait_for_handlers(api_server)
    assert {name: n for name, n in counts.items() if n} == ({expected: 1} if expected else {})


async def test_refusal_from_the_headers_counts_by_the_tenants_share_of_streams(
    sdk, service, counts
):
    for index in range(200):
        await run_call(sdk, stream=index % 4 == 0)
    service.header_refusal = failures.FLEET_BUSY
    for _ in range(20):
        await run_call(sdk)
    assert counts["busy"] == pytest.approx(5, abs=0.5)


@pytest.mark.parametrize(
    ("first_token_s", "deadline_ms", "parts_ms", "expected"),
    [
        (0.8, 800, (0, 0, 0, 800, 0), "clean"),
        (0.9, 2000, (0, 0, 0, 900, 0), "long_deadline"),
        (0.9, 800, (0, 100, 50, 750, 0), "late_home"),
        (0.9, 800, (0, 100, 50, 200, 550), "late_journal"),
        (0.9, 800, (0, 100, 50, 200, 0), "late_router"),
        (0.9, 800, None, "late_other"),
    ],
)
def test_late_stream_counts_under_its_largest_delay(first_token_s, deadline_ms, parts_ms, expected):
    outcome = Outcome(None, 1, "home", 0.0, False, timing=parts_ms and FirstTokenTiming(*parts_ms))
    progress = StreamProgress(True, 0.0, deadline_ms, first_token_s, outcome)
    assert classify_stream(progress, now=60) == expected


def test_client_that_leaves_hides_no_miss():
    assert classify_stream(StreamProgress(True, 0.0, 800), now=0.5) == "cancelled"
    assert classify_stream(StreamProgress(True, 0.0, 800, 0.2), now=5) == "cancelled"
    assert classify_stream(StreamProgress(True, 0.0, 800), now=5) == "late_other"
