"""The router's own count of a request's tokens, which limits the bill whatever a home claims.

It counts the texts with the model's tokenizer, or else estimates them. See journal/recounts.md.
"""

import asyncio
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec
from msgspec.structs import replace

from hearthline.billing.usage import OutcomeSummary, PayableWork
from hearthline.journal.records import Prompt, Work
from hearthline.protocol.events import Event, TokenCounts, get_message_text
from hearthline.router.catalogue import Catalogue
from hearthline.router.placement.prompts import MEDIA_TOKENS, estimate_text_tokens
from hearthline.router.requests.outcomes import Progress, set_prompt_tokens
from hearthline.router.requests.token_counter import TokenCounter
from hearthline.router.requests.token_estimates import (
    estimate_billed_tokens,
    estimate_output_tokens,
    extract_rendered_text,
)
from hearthline.runtime import Runtime

RECOUNT_TIMEOUT_S = 0.25
"""The longest that an outcome waits for the tokenizer, before the estimate applies."""
PRICED_RECOUNT_TIMEOUT_S = 3.0
"""The timeout for a request with a price. A later count still corrects its bill."""
MAX_PENDING_BYTES = 256 << 20
"""The limit on the prompts and outputs that wait for the tokenizer. Others keep their estimate."""

_LOAD_INTERVAL_S = 1.0
# Tokens without text in the request or the reply, which only the chat template knows.
_PROMPT_TOKENS = 48
_MESSAGE_TOKENS = 5
_TOOLS_TOKENS = 128
_CALL_TOKENS = 16
_REASONING_TOKENS = 4
_END_TOKENS = 1
_ESTIMATE_MARGIN_TOKENS = 16
"""The estimate of a short text is often too low by a few tokens."""


class _Output(msgspec.Struct):
    text: str
    marker_tokens: int


class Recount(msgspec.Struct, frozen=True, gc=False):
    texts: TokenCounts
    """The counts of the texts alone, for the home's pay.

    Without a tokenizer, the output's errs low.
    """
    limits: TokenCounts
    """The counts with the allowances for the chat template and for an estimate's error."""
    rendered_tokens: int = 0
    """For a stopped attempt: the tokenizer's count of the texts that the template renders."""


class ClaimedBill(msgspec.Struct, frozen=True):
    """A bill by the home's counts, and what the router counts instead."""

    work: Work
    summary: OutcomeSummary
    progress: Progress
    events: Sequence[Event]
    home: tuple[str, int] | None
    """The metro and the GPU's index of the home that is paid."""


class Recounter:
    def __init__(self, catalogue: Catalogue, counter: TokenCounter, runtime: Runtime) -> None:
        self.pending_bytes = 0
        self._catalogue = catalogue
        self._counter = counter
        self._runtime = runtime

    def get_tokenizer_path(self, model_name: str) -> str | None:
        model = self._catalogue.entries.get(model_name)
        return model.tokenizer_path if model else None

    def list_failed_models(self) -> list[str]:
        """Return the models with a price whose tokenizer this router cannot use."""
        models, failed_paths = self._catalogue.entries.items(), self._counter.failed_paths
        return [name for name, e in models if e.price and e.tokenizer_path in failed_paths]

    async def load_tokenizers(self) -> None:
        """Keep the tokenizers of priced models loaded, so that a failure shows before any bill."""
        loaded_paths: dict[str, None] = {}
        while True:
            entries = self._catalogue.entries.values()
            for path in [e.tokenizer_path for e in entries if e.price and e.tokenizer_path]:
                if path not in loaded_paths or path in self._counter.failed_paths:
                    loaded_paths[path] = None
                    await self._counter.count_texts(path, [], None)
            await asyncio.sleep(_LOAD_INTERVAL_S)

    def start_count(self, bill: ClaimedBill) -> asyncio.Task[OutcomeSummary] | None:
        """Return None if no tokenizer can count `bill`."""
        path = bill.work.tokenizer_path or self.get_tokenizer_path(bill.work.info.model)
        size_bytes = len(bill.work.prompt.body) + bill.progress.output_bytes
        if not path or self.pending_bytes + size_bytes > MAX_PENDING_BYTES:
            return None

        def release_bytes(_: object) -> None:
            self.pending_bytes -= size_bytes

        self.pending_bytes += size_bytes
        task = self._runtime.spawn_task(self._count_bill(path, bill))
        task.add_done_callback(release_bytes)
        return task

    async def wait_for_count(
        self, bill: ClaimedBill, count: asyncio.Task[OutcomeSummary]
    ) -> OutcomeSummary:
        """Return the result of `count`, or after a timeout an estimate.

        If that has a `claimed_cost`, `count` continues.
        """
        timeout_s = PRICED_RECOUNT_TIMEOUT_S if bill.summary.is_priced else RECOUNT_TIMEOUT_S
        await asyncio.wait([count], timeout=timeout_s)
        if count.done():
            return count.result()
        if not bill.summary.is_priced:
            count.cancel()
            return self.estimate_bill(bill)
        return replace(self.estimate_bill(bill), claimed_cost=bill.summary.compute_max_cost())

    def estimate_bill(self, bill: ClaimedBill) -> OutcomeSummary:
        is_priced = bill.summary.is_priced
        return self._apply_recount(bill, estimate_tokens(bill.work.prompt, bill.events, is_priced))

    def limit_pay(self, texts: TokenCounts, work: Work) -> TokenCounts:
        """Return the most tokens to pay. An output is paid only up to the model's context."""
        model = self._catalogue.entries.get(work.info.model)
        context_tokens = (model and model.context_tokens) or work.context_tokens
        if 0 < context_tokens < texts.completion_tokens:
            return TokenCounts(texts.prompt_tokens, context_tokens)
        return texts

    async def count_tokens(
        self, tokenizer_path: str, prompt: Prompt, events: Sequence[Event], is_stopped: bool = False
    ) -> Recount | None:
        """Return None if the tokenizer fails."""
        # The texts are a copy, so they are extracted only once the worker has room for them.
        await self._counter.wait_for_space()
        request, output = msgspec.json.decode(prompt.body), _extract_output(events)
        texts: list[str | msgspec.Raw] = ["\n".join(_list_prompt_texts(request)), output.text]
        if is_stopped:  # The first is for a template that is missing, or cannot render the prompt.
            texts += [extract_rendered_text(prompt)]
            texts += [] if prompt.features.media_count else [msgspec.Raw(prompt.body)]
        if not (counts := await self._counter.count_texts(tokenizer_path, texts, None)):
            return None
        prompt_tokens = counts[0] + MEDIA_TOKENS * prompt.features.media_count
        recount = _build_recount(prompt, prompt_tokens, counts[1], counts[1] + output.marker_tokens)
        if not is_stopped:
            return recount
        rendered_counts = [each for each in counts[2:] if isinstance(each, int)]
        # The engine may have another template, so the tokens that this one adds are not billed.
        return replace(recount, rendered_tokens=min(rendered_counts[-1], max(1, counts[0])))

    async def _count_bill(self, tokenizer_path: str, bill: ClaimedBill) -> OutcomeSummary:
        is_stopped = not bill.summary.is_completion
        recount = await self.count_tokens(tokenizer_path, bill.work.prompt, bill.events, is_stopped)
        return self._apply_recount(bill, recount) if recount else self.estimate_bill(bill)

    def _apply_recount(self, bill: ClaimedBill, recount: Recount) -> OutcomeSummary:
        summary, prompt = bill.summary, bill.work.prompt
        if token_count := recount.rendered_tokens:
            total = set_prompt_tokens(summary.total, token_count, prompt, bill.progress)
            summary = replace(summary, total=total)
        summary = limit_bill(summary, recount.limits)
        if not bill.home:
            return summary
        counts = self.limit_pay(recount.texts, bill.work)
        work = PayableWork(*bill.home, counts.prompt_tokens, counts.completion_tokens)
        return replace(summary, work=work)


def estimate_tokens(prompt: Prompt, events: Sequence[Event], is_priced: bool = False) -> Recount:
    """Estimate a request's tokens without a tokenizer.

    With `is_priced` the estimate errs low, so that no claim of a home can raise a cost.
    """
    output = _extract_output(events)
    word_count = estimate_output_tokens([output.text])
    if is_priced:
        limit = word_count + output.marker_tokens
        return _build_recount(prompt, estimate_billed_tokens(prompt), word_count, limit)
    limit = estimate_text_tokens(output.text) + output.marker_tokens + _ESTIMATE_MARGIN_TOKENS
    return _build_recount(prompt, prompt.token_count, word_count, limit)


def _build_recount(
    prompt: Prompt, prompt_tokens: int, output_tokens: int, output_limit: int
) -> Recount:
    return Recount(
        TokenCounts(prompt_tokens, prompt.features.limit_tokens(output_tokens)),
        TokenCounts(prompt_tokens + count_marker_tokens(prompt), output_limit),
    )


def limit_bill(summary: OutcomeSummary, limits: TokenCounts) -> OutcomeSummary:
    """Return `summary` with no count above `limits`."""
    total, max_tokens = summary.total, limits.completion_tokens
    prompt_tokens = min(total.prompt_tokens, limits.prompt_tokens)
    if prompt_tokens < total.prompt_tokens or max_tokens < total.completion_tokens:
        total = replace(
            total,
            prompt_tokens=prompt_tokens,
            cached_tokens=min(total.cached_tokens, prompt_tokens),
            completion_tokens=min(total.completion_tokens, max_tokens),
            is_estimated=True,
        )
    return replace(
        summary,
        total=total,
        ordered_tokens=min(summary.ordered_tokens, max_tokens),
        max_tokens=min(summary.max_tokens, max_tokens),
    )


def count_marker_tokens(prompt: Prompt) -> int:
    features = prompt.features
    tools_tokens = _TOOLS_TOKENS if features.has_tools else 0
    return _PROMPT_TOKENS + _MESSAGE_TOKENS * features.message_count + tools_tokens


def _list_prompt_texts(request: dict[str, Any]) -> Iterator[str]:
    """Yield the texts of a prompt. JSON has spaces, as templates write it."""
    values = [request.get("tools")]
    for message in request["messages"]:
        content = message.get("content") or ""
        parts = [{"text": content}] if isinstance(content, str) else content
        yield from (part["text"] for part in parts if "text" in part)
        yield from (message[name] for name in ("name", "reasoning") if name in message)
        values.append(message.get("tool_calls"))
    for value in filter(None, values):
        yield msgspec.json.format(msgspec.json.encode(value), indent=0).decode()


def _extract_output(events: Sequence[Event]) -> _Output:
    """Return the generated text in `events`.

    Only text counts. The number of events, their IDs and their other fields are the home's.
    """
    texts, call_count, has_reasoning = [], 0, False
    for event in events:
        if isinstance(event, str):
            texts.append(event)
            continue
        for choice in msgspec.json.decode(event.json)["choices"]:
            delta = choice["delta"]
            texts.append(get_message_text(delta))
            has_reasoning |= bool(delta.get("reasoning") or delta.get("reasoning_content"))
            for call in delta.get("tool_calls", ()):
                texts += call["function"].values()
                call_count += "type" in call and "name" in call["function"]
    marker_tokens = _END_TOKENS + _CALL_TOKENS * call_count + _REASONING_TOKENS * has_reasoning
    return _Output("".join(texts), marker_tokens)
