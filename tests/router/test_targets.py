"""Where a forwarded submission goes after each refusal, and what its client is told."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hearthline.router import failures
from hearthline.router.forwarding.forwarder import _compute_answer_timeout_s
from hearthline.router.forwarding.targets import Refusal, Target, decide_next_target, select_failure
from hearthline.router.metros.calls import GpuLimits
from hearthline.router.metros.metros import RemoteRouter

METROS = ("east", "north", "west")
ROUTERS = {metro: [RemoteRouter(metro, f"{metro}-{i}") for i in range(2)] for metro in METROS}
PROMPT = SimpleNamespace(token_count=1)
UNSUPPORTED = replace(failures.KEY_REUSED, status=400, code=failures.UNSUPPORTED_CODE)
UNAVAILABLE = failures.describe_unavailable_metro("east")


class Fleet:
    def __init__(self, down_metros=(), busy_metros=(), limits=None):
        self._limits = limits or {}
        self._down_metros, self._busy_metros = down_metros, busy_metros

    def select_target(self, metro, model, excluded, prompt_tokens=0):
        routers = (each for each in ROUTERS[metro] if each not in excluded)
        router = None if metro in self._down_metros else next(routers, None)
        return router and Target(metro, router)

    def select_less_busy_router(self, router, model):
        return ROUTERS[router.metro][1]

    def lacks_model(self, metro, model):
        return False

    def list_gpu_limits(self, metro, model):
        return self._limits.get(metro, [])

    def is_busy(self, metro, model):
        return metro in self._busy_metros


def try_targets(replies, key=None, fleet=None, reply_s=0.01):
    """Return the addresses that get `replies` in turn, and the client's failure. None is lost."""
    submission = SimpleNamespace(received_at=0.0, model="model", prompt=PROMPT, idempotency_key=key)
    refusals, fleet = [], fleet or Fleet()
    while target := decide_next_target(
        submission, METROS, refusals, fleet, len(refusals) * reply_s
    ):
        failure = replies[min(len(refusals), len(replies) - 1)]
        refusals.append(Refusal(target, failure or UNAVAILABLE, is_reply_lost=failure is None))
    return [each.target.router.address for each in refusals], select_failure(METROS, refusals)


@pytest.mark.parametrize("key", [None, "key"])
@pytest.mark.parametrize(
    ("replies", "expected_addresses", "expected_code"),
    [
        ([failures.FLEET_BUSY], ["east-0", "north-0"], "fleet_busy"),
        (
            [failures.ROUTER_BUSY, failures.FLEET_BUSY],
            ["east-0", "east-1", "north-0"],
            "fleet_busy",
        ),
        ([failures.NOT_READY], ["east-0", "east-1", "north-0"], "metro_unavailable"),
        (
            [failures.JOURNAL_FULL, failures.FLEET_BUSY],
            ["east-0", "north-0"],
            "journal_unavailable",
        ),
        ([failures.FLEET_BUSY, UNSUPPORTED], ["east-0", "north-0", "west-0"], "fleet_busy"),
        ([failures.CREATION_UNCONFIRMED], ["east-0"], "journal_unavailable"),
        ([failures.KEY_UNAVAILABLE], ["east-0"], "metro_unavailable"),
        ([failures.RATE_LIMITED], ["east-0"], "rate_limit_exceeded"),
        ([failures.KEY_REUSED], ["east-0"], "idempotency_key_reused"),
    ],
)
def test_keyed_and_unkeyed_submissions_go_the_same_way(
    key, replies, expected_addresses, expected_code
):
    addresses, failure = try_targets(replies, key)
    assert (addresses, failure.code) == (expected_addresses, expected_code)


def test_lost_reply_allows_only_a_keyed_try_in_the_same_metro():
    assert try_targets([None]) == (["east-0"], UNAVAILABLE)
    assert try_targets([None, failures.FLEET_BUSY], "key") == (["east-0", "east-1"], UNAVAILABLE)


def test_second_metro_is_skipped_if_it_is_busy_or_the_time_is_over():
    for options in ({"fleet": Fleet(busy_metros=["north"])}, {"reply_s": 0.8}):
        assert try_targets([failures.FLEET_BUSY], **options) == (["east-0"], failures.FLEET_BUSY)


def test_metro_that_is_down_is_skipped():
    assert try_targets([failures.FLEET_BUSY], fleet=Fleet(["east"]))[0] == ["north-0", "west-0"]
    assert try_targets([failures.FLEET_BUSY], fleet=Fleet(METROS)) == ([], UNAVAILABLE)


@pytest.mark.parametrize(
    ("byte_count", "deadline_ms", "expected_s"),
    [(400_000, None, 0.79), (1000, 60_000, 0.79), (400_000, 2000, 2), (400_000, 60_000, 8)],
)
def test_large_prompt_gets_time_for_its_hop_within_its_deadline(
    byte_count, deadline_ms, expected_s
):
    """K1506."""
    submission = SimpleNamespace(byte_count=byte_count, deadline_ms=deadline_ms)
    assert _compute_answer_timeout_s(submission) == pytest.approx(expected_s)


@pytest.mark.parametrize(
    ("limits", "expected_metros"),
    [
        ([([], 8)] * 6 + [(["vision"], 4)], [0, 6]),
        ([([], size) for size in (2, 1, 3, 4, 4, 5, 6)], [0, 2, 3, 5, 6]),
        ([(["vision"], 8)] * 7, [0, 1]),
    ],
)
def test_unsupported_request_goes_to_each_metro_whose_gpus_can_do_more(limits, expected_metros):
    metros = [str(index) for index in range(len(limits))]
    fleet = Fleet(limits={str(i): [GpuLimits(frozenset(c), n)] for i, (c, n) in enumerate(limits)})
    fleet.select_target = lambda metro, *_: Target(metro, RemoteRouter(metro, metro))
    submission, refusals = SimpleNamespace(received_at=0.0, model="model", prompt=PROMPT), []
    while target := decide_next_target(submission, metros, refusals, fleet, 0.0):
        refusals.append(Refusal(target, UNSUPPORTED))
    assert [int(each.target.metro) for each in refusals] == expected_metros
