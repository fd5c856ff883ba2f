"""Token estimates and prefix fingerprints."""

import json
import random

from hearthline.router.api.prompts import MIN_PREFIX_TOKENS, build_prompt

LONG_TEXT = "x" * (4 * MIN_PREFIX_TOKENS)


def build_message(role, content):
    return {"role": role, "content": content}


def describe_messages(*messages, tenant="tenant", **fields):
    return build_prompt(tenant, {"model": "model", "messages": list(messages), **fields}, b"body")


def test_token_count_is_a_quarter_of_the_utf8_content_bytes():
    parts = [{"type": "text", "text": "你好" * 10}, {"type": "image_url", "image_url": {}}]
    prompt = describe_messages(build_message("system", "a" * 40), build_message("user", parts))
    assert prompt.token_count == (40 + 60) // 4


def test_tools_and_tool_calls_count_as_tokens():
    message = build_message("assistant", None)
    assert describe_messages(message).token_count == 1
    assert describe_messages(message, tools=[{"description": LONG_TEXT}]).token_count > 128
    assert describe_messages(message | {"tool_calls": [LONG_TEXT]}).token_count > 128


def test_fingerprint_depends_on_tenant_role_and_message_boundaries():
    prompts = [
        describe_messages(build_message("user", "ab")),
        describe_messages(build_message("user", "ab"), tenant="other"),
        describe_messages(build_message("system", "ab")),
        describe_messages(build_message("user", "a"), build_message("user", "b")),
    ]
    assert len({prompt.prefixes[-1].fingerprint for prompt in prompts}) == len(prompts)


def test_only_a_long_system_message_is_a_shared_prefix():
    def find_shared_prefixes(system_text):
        first, second = (
            describe_messages(build_message("system", system_text), build_message("user", text))
            for text in ("one", "two")
        )
        return set(first.prefixes) & set(second.prefixes)

    assert len(find_shared_prefixes(LONG_TEXT)) == 1
    assert not find_shared_prefixes("Be brief.")


def test_every_turn_lists_the_previous_whole_prompt():
    rng = random.Random(1)
    for _ in range(50):
        messages = [build_message("system", LONG_TEXT)]
        previous = describe_messages(*messages)
        for _ in range(8):
            roles = ["assistant", *rng.choice([["user"], ["tool"], ["tool", "tool", "user"]])]
            messages += [build_message(role, "y" * rng.randrange(2000)) for role in roles]
            prompt = describe_messages(*messages)
            token_counts = [prefix.token_count for prefix in prompt.prefixes]
            assert previous.prefixes[-1] in prompt.prefixes
            assert len(token_counts) <= 4
            assert token_counts == sorted(token_counts)
            assert token_counts[-1] == prompt.token_count
            previous = prompt


def test_no_salt_of_one_tenant_reaches_the_engine_cache_of_another():
    def get_engine_salt(tenant, **fields):
        request = {"model": "m", "messages": [{"role": "user", "content": "hi"}], **fields}
        body = json.dumps(request).encode() + b"\r\n"
        return json.loads(build_prompt(tenant, request, body).body)["cache_salt"]

    victim_salt = get_engine_salt("acme")
    assert get_engine_salt("acme") == victim_salt
    assert get_engine_salt("globex") != victim_salt
    assert get_engine_salt("globex", cache_salt=victim_salt) != victim_salt
    assert get_engine_salt("acme", cache_salt="team-2") != victim_salt
