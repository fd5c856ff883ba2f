"""No tenant's request reuses, or depends on, another tenant's prompt in llama-server's cache."""

import random

import pytest

from tests.support.engine_calls import build_request, create_llama_adapter

DOCUMENT = "word " * 200
PROGRESS = b'data: {"choices": [], "prompt_progress": {"processed": 9}}\n\n'


def compute_prompt(adapter, tenant, content):
    """Return the slot, and whether the engine may use its cache."""
    request = build_request(content, cache_salt=tenant, cache_prompt=True)
    body, decoder = adapter.adapt_request(request)
    list(decoder.decode_chunks(PROGRESS))
    decoder.close()
    return body.get("id_slot"), body["cache_prompt"]


def test_request_uses_only_a_cache_that_its_tenant_filled():
    rng, adapter = random.Random(1), create_llama_adapter()
    cache_owners, open_calls, hit_count = {}, {}, 0
    for _ in range(1000):
        if len(open_calls) == 4 or (open_calls and rng.random() < 0.5):
            slot_id = rng.choice(list(open_calls))
            tenant, decoder = open_calls.pop(slot_id)
            # A call may be refused, or be cancelled before the agent has seen its start.
            if (progress := rng.choice(["none", "unseen", "seen", "seen"])) != "none":
                cache_owners[slot_id] = tenant
            if progress == "seen":
                list(decoder.decode_chunks(PROGRESS))
            decoder.close()
            continue
        tenant = rng.choice("abc")
        request = build_request(f"{DOCUMENT}{rng.random()}", cache_salt=tenant, cache_prompt=True)
        body, decoder = adapter.adapt_request(request)
        assert body.get("id_slot") in {0, 1, 2, 3} - open_calls.keys()
        assert not body["cache_prompt"] or cache_owners[body["id_slot"]] == tenant
        hit_count += body["cache_prompt"]
        open_calls[body["id_slot"]] = tenant, decoder
    assert hit_count > 50


def test_right_and_wrong_guesses_of_another_tenants_prompt_are_treated_alike():
    results = []
    for secret in ("7391", "0000"):
        adapter = create_llama_adapter()
        secret_slot_id, _ = compute_prompt(adapter, "a", f"{DOCUMENT}{secret}{DOCUMENT}")
        guesses = ("", "7391", f"7391{DOCUMENT}")
        results.append([compute_prompt(adapter, "b", DOCUMENT + guess) for guess in guesses])
        assert all(slot_id != secret_slot_id for slot_id, _ in results[-1])
    assert results[0] == results[1]


def test_conversations_return_to_their_slots():
    adapter = create_llama_adapter()
    prompts = [(tenant, f"{title} {DOCUMENT}") for tenant in "ab" for title in "xy"]
    slot_ids = {prompt: compute_prompt(adapter, *prompt)[0] for prompt in prompts}
    for tenant, content in reversed(prompts):
        expected = slot_ids[tenant, content], True
        assert compute_prompt(adapter, tenant, f"{content} Why?") == expected


@pytest.mark.parametrize("progress", [b"{}", b'{"total": 0, "processed": 0}'])
def test_progress_without_a_processed_token_does_not_unlock_the_cache(progress):
    adapter = create_llama_adapter()
    for _ in range(5):
        body, decoder = adapter.adapt_request(build_request(DOCUMENT, cache_salt="a"))
        assert not body["cache_prompt"]
        list(decoder.decode_chunks(b'data: {"choices": [], "prompt_progress": %b}\n\n' % progress))
        decoder.close()
