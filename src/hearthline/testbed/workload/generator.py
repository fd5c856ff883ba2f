"""Seeded traces: Poisson arrivals, Zipf tenants, bursts and multi-turn conversations."""

import functools
import itertools
import random
import statistics
from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from hearthline.testbed.scenario import Burst, Scenario, Tenant, Workload
from hearthline.testbed.workload import mooncake
from hearthline.testbed.workload.lengths import (
    LengthSampler,
    load_length_sampler,
    sample_assistant_lengths,
    sample_default_lengths,
)
from hearthline.testbed.workload.trace import TraceRow

_MAX_CONTEXT_TOKENS = 16_384
_READING_TOKENS_PER_S = 50
_MEAN_QUESTION_TOKENS = 80
_LEAD_IN_TURNS = 4
_SYSTEM_PROMPT_TOKENS = 1000, 8000
_PREFIX_NAME = "system"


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
    if workload.profile == "assistants":
        rows = list(map(_add_system_prompt, rows))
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
    mean_turns = statistics.mean(tenant.turns) if isinstance(tenant.turns, tuple) else tenant.turns
    rate = tenant.requests_per_s * load_factor / mean_turns
    end_s = min(tenant.end_s, scenario.duration_s)

    def draw_count(setting: int | tuple[int, ...] | None, default: int = 0) -> int:
        return rng.randint(*setting) if isinstance(setting, tuple) else setting or default

    def generate_later_turns(row: TraceRow, turn_count: int) -> Iterator[TraceRow]:
        for _ in range(turn_count - 1):
            pause_s = row.output_tokens / _READING_TOKENS_PER_S
            pause_s += rng.expovariate(1 / tenant.think_time_s)
            row = replace(
                row,
                arrival_ms=row.arrival_ms + round(1000 * pause_s),
                prompt_tokens=row.prompt_tokens
                + row.output_tokens
                + draw_count(tenant.added_tokens),
                output_tokens=draw_count(tenant.output_tokens, sample_lengths(rng)[1]),
            )
            total_tokens = row.prompt_tokens + row.output_tokens
            if row.arrival_ms >= 1000 * end_s or total_tokens > scenario.engines.context_tokens:
                return
            yield row

    arrival_s, conversation_numbers = tenant.start_s, itertools.count()
    while rate and (arrival_s := arrival_s + rng.expovariate(rate)) < end_s:
        prompt_tokens, output_tokens = sample_lengths(rng)
        turn_count = draw_count(tenant.turns)
        first_turn = TraceRow(
            int(arrival_s * 1000),
            rng.choices(metros, weights)[0],
            tenant.name,
            f"{tenant.name}/{next(conversation_numbers)}" if turn_count > 1 else "",
            tenant.prefix_tokens + draw_count(tenant.prompt_tokens, prompt_tokens),
            draw_count(tenant.output_tokens, output_tokens),
            rng.random() < tenant.stream_share,
            _PREFIX_NAME if tenant.prefix_tokens else "",
            tenant.prefix_tokens,
        )
        yield first_turn
        yield from generate_later_turns(first_turn, turn_count)


def _add_system_prompt(row: TraceRow) -> TraceRow:
    prefix_tokens = _draw_system_prompt_tokens(row.tenant)
    return replace(
        row,
        prompt_tokens=prefix_tokens + row.prompt_tokens,
        prefix=_PREFIX_NAME,
        prefix_tokens=prefix_tokens,
    )


@functools.cache
def _draw_system_prompt_tokens(tenant: str) -> int:
    """Return the size of the tenant's system prompt.

    The size does not depend on the seed, because the largest tenants' sizes set the capacity.
    """
    return random.Random(f"{tenant}/0").randint(*_SYSTEM_PROMPT_TOKENS)


def _select_length_sampler(workload: Workload) -> LengthSampler:
    if workload.profile == "mooncake":
        return lambda rng: mooncake.sample_conversation(rng)[0][1:]
    if workload.profile == "assistants":
        return sample_assistant_lengths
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
