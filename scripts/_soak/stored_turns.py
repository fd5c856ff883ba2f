"""Customers who continue stored responses with the stock SDK, and check what they get."""

import asyncio
import json
import random
import time
from collections import Counter
from dataclasses import dataclass

import click
import httpx2
import openai

from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.outcomes import TTFT_TARGET_MS
from hearthline.testbed.workload.bodies import build_text

TURN_COUNT = 4
FIRST_PROMPT_TOKENS, LATER_PROMPT_TOKENS, OUTPUT_TOKENS = 1240, 100, 60
"""A fake token's text counts as four tokens of the next prompt."""
MEAN_THINK_TIME_S = 60
"""One turn in seven then continues a response that has left the journal."""
FETCHED_COUNT, FETCH_CONCURRENCY = 2000, 16


@dataclass(slots=True)
class Turn:
    client: openai.AsyncOpenAI
    result: str = "cut"
    is_clean: bool = False
    response_id: str = ""
    text: str = ""
    input_tokens: int = 0
    ended_at: float = 0.0


class StoredTurns:
    def __init__(self, clients, seed):
        self.turns = []
        self._clients, self._rng = clients, random.Random(seed)
        self._lost_context_count = 0

    async def run(self, turns_per_s, duration_s):
        end_at = time.monotonic() + duration_s
        async with asyncio.TaskGroup() as group:
            while turns_per_s and time.monotonic() < end_at:
                group.create_task(self._run_conversation(end_at))
                await asyncio.sleep(self._rng.expovariate(turns_per_s / TURN_COUNT))

    async def check_turns(self):
        """Return whether each turn had its context, and a sample of fetches has the same text."""
        completed = [turn for turn in self.turns if turn.result == "completed"]
        sample = self._rng.sample(completed, min(FETCHED_COUNT, len(completed)))
        slots = asyncio.Semaphore(FETCH_CONCURRENCY)

        async def has_same_text(turn):
            async with slots:
                try:
                    response = await turn.client.responses.retrieve(turn.response_id)
                except openai.APIError:
                    return False
            return response.output_text == turn.text

        wrong_count = (await asyncio.gather(*map(has_same_text, sample))).count(False)
        results = Counter(turn.result for turn in self.turns)
        click.echo(
            f"{sum(turn.is_clean for turn in self.turns)} of {len(self.turns)} stored turns were "
            f"clean: {dict(results)}. {self._lost_context_count} lacked their context, and "
            f"{wrong_count} of {len(sample)} fetches failed or differ from their streams"
        )
        return not (wrong_count or self._lost_context_count or results["NotFoundError"])

    async def _run_conversation(self, end_at):
        client, parent = self._rng.choice(self._clients), None
        for _ in range(TURN_COUNT):
            self.turns.append(turn := Turn(client))
            try:
                await self._run_turn(turn, parent)
            except (openai.APIError, httpx2.HTTPError) as error:
                turn.result = getattr(error, "code", None) or type(error).__name__
            turn.ended_at = time.time()
            if turn.result == "completed":
                least_tokens = parent.input_tokens + LATER_PROMPT_TOKENS if parent else 0
                self._lost_context_count += turn.input_tokens < least_tokens
                parent = turn
            think_time_s = self._rng.expovariate(1 / MEAN_THINK_TIME_S)
            if time.monotonic() + think_time_s > end_at:
                return
            await asyncio.sleep(think_time_s)

    async def _run_turn(self, turn, parent):
        prompt_tokens = LATER_PROMPT_TOKENS if parent else FIRST_PROMPT_TOKENS
        label = f"turn-{len(self.turns)}"
        started_at, first_token_s = time.monotonic(), None
        async with turn.client.responses.with_streaming_response.create(
            model=MODEL,
            input=build_text(label, 4 * prompt_tokens),
            previous_response_id=parent.response_id if parent else openai.omit,
            stream=True,
            extra_body={"fake_output_tokens": OUTPUT_TOKENS, "fake_label": label},
        ) as response:
            async for line in response.iter_lines():
                event = json.loads(line[6:]) if line.startswith("data: {") else {}
                if event.get("type") == "response.output_text.delta":
                    first_token_s = first_token_s or time.monotonic() - started_at
                    turn.text += event["delta"]
                elif event.get("type") == "response.completed":
                    turn.result, turn.response_id = "completed", event["response"]["id"]
                    turn.input_tokens = event["response"]["usage"]["input_tokens"]
                    turn.is_clean = 1000 * first_token_s <= TTFT_TARGET_MS
