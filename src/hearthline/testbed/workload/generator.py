"""Seeded traces: Poisson arrivals, Zipf tenants, bursts and multi-turn conversations."""

import itertools
import random
from collections.abc import Iterator, Mapping

from hearthline.testbed.scenario import Burst, Scenario, Tenant, Workload
from hearthline.testbed.workload import mooncake
from hearthline.testbed.workload.lengths import (
    LengthSampler,
    load_length_sampler,
    sample_default_lengths,
)
from hearthline.testbed.workload.trace import TraceRow

_MAX_CONTEXT_TOKENS = 16_384
_READING_TOKENS_PER_S = 50
_MEAN_QUESTION_TOKENS = 80
_LEAD_IN_TURNS = 4


def generate_trace(
    workload: Workload,
    metro_weights: Mapping[str, float],
    duration_s: float,
    seed: int,
    load_factor: float = 1.0,
) -> list[TraceRow]:
    """Return rows in order of arrival. `metro_weights` gives each metro's share of the load."""
    generator = _Generator(workload, metro_weights, seed)
    rows = [
        row
        for metro in metro_weights
        for row in generator.generate_steady_rows(metro, duration_s, load_factor)
    ]
    for burst in workload.bursts:
        rows += generator.generate_burst_rows(burst, load_factor)
    return sorted(
        (row for row in rows if 0 <= row.arrival_ms < duration_s * 1000),
        key=lambda row: row.arrival_ms,
    )


def list_workload_tenants(workload: Workload) -> list[str]:
    """Return the names in the order of their Zipf rank."""
    return [f"tenant-{rank}" for rank in range(1, workload.tenants + 1)]


def generate_tenant_rows(
    scenario: Scenario, tenant: Tenant, load_factor: float
) -> Iterator[TraceRow]:
    """Yield the tenant's own load. It has its own random stream, so it changes no other row."""
    rng = random.Random(f"{scenario.seed}/tenant/{tenant.name}")
    sample_lengths = _select_length_sampler(scenario.workload or Workload(0))
    metros, weights = zip(*scenario.get_traffic_weights().items(), strict=True)
    rate, end_s = tenant.requests_per_s * load_factor, min(tenant.end_s, scenario.duration_s)

    def draw_tokens(setting: int | tuple[int, ...] | None, default: int) -> int:
        return rng.randint(*setting) if isinstance(setting, tuple) else setting or default

    arrival_s = tenant.start_s
    while rate and (arrival_s := arrival_s + rng.expovariate(rate)) < end_s:
        prompt_tokens, output_tokens = sample_lengths(rng)
        yield TraceRow(
            int(arrival_s * 1000),
            rng.choices(metros, weights)[0],
            tenant.name,
            "",
            draw_tokens(tenant.prompt_tokens, prompt_tokens),
            draw_tokens(tenant.output_tokens, output_tokens),
            rng.random() < tenant.stream_share,
        )


def _select_length_sampler(workload: Workload) -> LengthSampler:
    if workload.profile == "mooncake":
        return lambda rng: mooncake.sample_conversation(rng)[0][1:]
    return load_length_sampler(workload.lengths) if workload.lengths else sample_default_lengths


class _Generator:
    def __init__(self, workload: Workload, metro_weights: Mapping[str, float], seed: int) -> None:
        self._workload = workload
        self._metro_weights = metro_weights
        self._rng = random.Random(f"{seed}/workload")
        self._sample_lengths = _select_length_sampler(workload)
        ranks = range(1, workload.tenants + 1)
        self._tenants = list_workload_tenants(workload)
        self._cumulative_weights = list(
            itertools.accumulate(rank**-workload.zipf_exponent for rank in ranks)
        )
        self._conversation_numbers = itertools.count()

    def generate_steady_rows(
        self, metro: str, duration_s: float, load_factor: float
    ) -> Iterator[TraceRow]:
        workload = self._workload
        conversations_per_s = (
            workload.requests_per_s
            * (self._metro_weights[metro] / sum(self._metro_weights.values()))
            * workload.metro_load_factors.get(metro, 1.0)
            * load_factor
            * (1 - workload.follow_up_share)
        )
        if not conversations_per_s:
            return
        # Conversations that start before time 0 make the rate steady from the first second.
        if workload.profile == "mooncake":
            conversations_per_s /= mooncake.MEAN_TURN_COUNT
            arrival_s, generate_turns = -mooncake.LEAD_IN_S, self._generate_mooncake_conversation
        else:
            mean_follow_up_count = workload.follow_up_share / (1 - workload.follow_up_share)
            arrival_s = -_LEAD_IN_TURNS * mean_follow_up_count * (workload.think_time_s + 10)
            generate_turns = self._generate_conversation
        while (arrival_s := arrival_s + self._rng.expovariate(conversations_per_s)) < duration_s:
            yield from generate_turns(arrival_s, metro)

    def generate_burst_rows(self, burst: Burst, load_factor: float) -> Iterator[TraceRow]:
        row_count = round(burst.count * load_factor)
        metros = self._rng.choices(
            list(self._metro_weights), list(self._metro_weights.values()), k=row_count
        )
        for index, metro in enumerate(metros):
            yield TraceRow(
                round((burst.at_s + burst.over_s * index / row_count) * 1000),
                burst.metro or metro,
                burst.tenant or self._draw_tenant(),
                "",
                *self._sample_lengths(self._rng),
                self._rng.random() < self._workload.stream_share,
            )

    def _generate_conversation(self, arrival_s: float, metro: str) -> Iterator[TraceRow]:
        rng, workload = self._rng, self._workload
        tenant = self._draw_tenant()
        is_streaming = rng.random() < workload.stream_share
        turn_count = 1
        while rng.random() < workload.follow_up_share:
            turn_count += 1
        name = f"c{next(self._conversation_numbers)}" if turn_count > 1 else ""
        prompt_tokens, output_tokens = self._sample_lengths(rng)
        for _ in range(turn_count):
            arrival_ms = round(arrival_s * 1000)
            yield TraceRow(
                arrival_ms, metro, tenant, name, prompt_tokens, output_tokens, is_streaming
            )
            arrival_s += output_tokens / _READING_TOKENS_PER_S
            arrival_s += rng.expovariate(1 / workload.think_time_s)
            prompt_tokens += output_tokens + 1 + round(rng.expovariate(1 / _MEAN_QUESTION_TOKENS))
            _, output_tokens = self._sample_lengths(rng)
            if prompt_tokens + output_tokens > _MAX_CONTEXT_TOKENS:
                return

    def _generate_mooncake_conversation(self, arrival_s: float, metro: str) -> Iterator[TraceRow]:
        tenant, turns = self._draw_tenant(), mooncake.sample_conversation(self._rng)
        is_streaming = self._rng.random() < self._workload.stream_share
        name = f"c{next(self._conversation_numbers)}" if len(turns) > 1 else ""
        for offset_s, prompt_tokens, output_tokens in turns:
            arrival_ms = round((arrival_s + offset_s) * 1000)
            yield TraceRow(
                arrival_ms, metro, tenant, name, prompt_tokens, output_tokens, is_streaming
            )

    def _draw_tenant(self) -> str:
        return self._rng.choices(self._tenants, cum_weights=self._cumulative_weights)[0]
