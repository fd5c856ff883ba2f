"""Request bodies with exact token counts, made from a fixed pool of pseudo-prose."""

import functools
import hashlib
import itertools
import random
from collections.abc import Iterable

import msgspec

from hearthline.testbed.fake_engine.prefix_cache import BYTES_PER_TOKEN
from hearthline.testbed.scenario import Clients, Tenant
from hearthline.testbed.workload.trace import MAX_OUTPUT_TOKENS, TraceRow

_POOL_BYTES = 1 << 20
_VOCABULARY_SIZE = 5000
_TAG_LENGTH = 12
_SDK_MAX_RETRIES = 2
_DEFAULT_TENANT = Tenant("default")
_DEFAULT_CLIENTS = Clients()


class Request(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A trace row and what its body needs to know of the rows before it."""

    label: str
    row: TraceRow
    text_key: str
    """Determines the text after the system message. Only the turns of one conversation share it."""
    earlier_turns: tuple[tuple[int, int], ...] = ()
    """Prompt and output tokens of each earlier turn that this prompt contains."""
    idempotency_key: str | None = None
    deadline_ms: int | None = None
    is_flex: bool = False
    is_background: bool = False
    max_retries: int = 0
    retry_count: int = 0
    """The retries of this submission so far. OpenAI's SDKs send it as `x-stainless-retry-count`."""
    is_stock_sdk: bool = False


def plan_requests(
    rows: Iterable[TraceRow],
    seed: int,
    tenants: Iterable[Tenant] = (),
    clients: Clients = _DEFAULT_CLIENTS,
) -> list[Request]:
    """Label `rows`, which are in order of arrival, and link each turn to the ones before it."""
    turns_by_key: dict[str, tuple[tuple[int, int], ...]] = {}
    tenants_by_name = {tenant.name: tenant for tenant in tenants}
    rng = random.Random(f"{seed}/clients")
    default_retries = _SDK_MAX_RETRIES if clients.stock_sdk else 0
    max_retries = default_retries if clients.max_retries is None else clients.max_retries
    requests = []
    for index, row in enumerate(rows):
        key = f"{seed}/row/{index}"
        earlier: tuple[tuple[int, int], ...] = ()
        if row.conversation:
            key = f"{seed}/conversation/{row.conversation}"
            if row.prefix:
                key += f"/{row.tenant}/{row.prefix}/{row.prefix_tokens}"
            earlier = tuple(t for t in turns_by_key.get(key, ()) if t[0] < row.prompt_tokens)
            turns_by_key[key] = (*earlier, (row.prompt_tokens, row.output_tokens))
        tenant = tenants_by_name.get(row.tenant, _DEFAULT_TENANT)
        has_key = rng.random() < clients.idempotency_key_share
        request = Request(
            f"r{index}",
            msgspec.structs.replace(row, is_streaming=False) if tenant.background else row,
            key,
            earlier,
            idempotency_key=f"{seed}-{index}" if has_key else None,
            deadline_ms=tenant.deadline_ms,
            is_flex=tenant.service_tier == "flex",
            is_background=tenant.background,
            max_retries=max_retries,
            is_stock_sdk=clients.stock_sdk,
        )
        requests.append(request)
    return requests


def build_body(request: Request, model: str, label: str) -> bytes:
    """Return the Chat Completions body, with `label` as its `fake_label`."""
    return msgspec.json.encode(
        {
            "model": model,
            "messages": build_messages(request),
            "stream": request.row.is_streaming,
            "max_tokens": MAX_OUTPUT_TOKENS,
            **_build_common_fields(request, label),
            # sglang-router drops the `fake_` fields, but forwards `metadata`.
            "metadata": {"user": label, "fake_output_tokens": str(request.row.output_tokens)},
        }
    )


def build_background_body(request: Request, model: str, label: str) -> bytes:
    """Return the body for the Responses API, which alone has a background mode."""
    return msgspec.json.encode(
        {
            "model": model,
            "input": build_messages(request),
            "background": True,
            "max_output_tokens": MAX_OUTPUT_TOKENS,
            **_build_common_fields(request, label),
        }
    )


def _build_common_fields(request: Request, label: str) -> dict[str, object]:
    fields = {"fake_output_tokens": request.row.output_tokens, "fake_label": label}
    return {**fields, "service_tier": "flex"} if request.is_flex else fields


def build_messages(request: Request) -> list[dict[str, str]]:
    row = request.row
    text = build_text(f"prefix/{row.tenant!r}/{row.prefix}", row.prefix_tokens * BYTES_PER_TOKEN)
    text += build_text(request.text_key, row.prompt_tokens * BYTES_PER_TOKEN - len(text))
    # A later turn repeats the earlier messages, then adds an answer and a question.
    ends = [("system", row.prefix_tokens)]
    turns = (*request.earlier_turns, (row.prompt_tokens, 0))
    for (prompt_tokens, output_tokens), (next_prompt_tokens, _) in itertools.pairwise(turns):
        answer_end = min(prompt_tokens + output_tokens, next_prompt_tokens - 1)
        ends += [("user", prompt_tokens), ("assistant", answer_end)]
    ends.append(("user", row.prompt_tokens))
    starts = [0, *(end for _, end in ends)]
    return [
        {"role": role, "content": text[start * BYTES_PER_TOKEN : end * BYTES_PER_TOKEN]}
        for start, (role, end) in zip(starts, ends, strict=False)
        if end > start
    ]


def build_text(key: str, length: int) -> str:
    """Return `length` ASCII bytes. For one `key`, a shorter text is a prefix of a longer one."""
    digest = hashlib.blake2b(key.encode(), digest_size=16).digest()
    offset = int.from_bytes(digest[8:]) % _POOL_BYTES
    pool = _build_pool()
    text = digest.hex()[:_TAG_LENGTH] + pool[offset : offset + length]
    while len(text) < length:
        text += pool
    return text[:length]


@functools.cache
def _build_pool() -> str:
    """Return words with Zipf frequencies, which zstd compresses about as well as English."""
    rng = random.Random(0)
    letters = "eeeeeetttttaaaaooooiiiinnnnssshhhrrrddllccuummwfgypbvk"
    words = [
        "".join(rng.choices(letters, k=rng.randint(2, 3 + len(str(rank)) * 2)))
        + rng.choice("            ,.").rstrip()
        for rank in range(_VOCABULARY_SIZE)
    ]
    weights = [1 / (rank + 2) ** 1.15 for rank in range(_VOCABULARY_SIZE)]
    return " ".join(rng.choices(words, weights, k=_POOL_BYTES // 4))[:_POOL_BYTES]
