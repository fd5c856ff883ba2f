"""Token estimates and prefix fingerprints."""

import json
import random

import pytest

from hearthline.router.placement.prompts import (
    MEDIA_TOKENS,
    MIN_PREFIX_TOKENS,
    build_prompt,
    extract_system_prompt,
)

LONG_TEXT = "x" * (4 * MIN_PREFIX_TOKENS)


def build_message(role, content):
    return {"role": role, "content": content}


def describe_messages(*messages, tenant="tenant", **fields):
    return build_prompt(tenant, {"model": "model", "messages": list(messages), **fields}, b"body")


def count_shared_tokens(first, second):
    shared = set(first.prefixes) & set(second.prefixes)
    return max((prefix.token_count for prefix in shared), default=0)


def test_prose_has_four_bytes_to_a_token_and_media_a_fixed_count():
    parts = [{"type": "text", "text": "word " * 12}, {"type": "image_url", "image_url": {}}]
    prompt = describe_messages(build_message("system", "a" * 40), build_message("user", parts))
    assert prompt.token_count == (40 + 60) // 4 + MEDIA_TOKENS


@pytest.mark.parametrize(
    ("line", "smollm2_token_count"),
    [
        ("for (int index = 0; index < row_count; index++) total += rows[index].size;\n", 2600),
        ('{"id": 48213, "name": "Widget", "price": 19.99, "tags": ["new", "sale"]},\n', 3700),
        ("2024-03-17,north,1843.20,77,0.412\n", 3000),
        ("| Denver | 400 | 99.7% | 12 ms |\n", 2100),
    ],
)
def test_estimate_holds_for_code_json_and_tables(line, smollm2_token_count):
    prompt = describe_messages(build_message("user", 100 * line))
    assert prompt.token_count == pytest.approx(smollm2_token_count, rel=0.2)


@pytest.mark.parametrize("role", ["user", "system"])
def test_messages_that_differ_only_at_their_end_share_most_of_their_tokens(role):
    rng, shared_fractions = random.Random(1), []
    for _ in range(300):
        document = "d" * rng.randrange(4000, 100_000)
        first, second = (
            describe_messages(
                build_message(role, document + letter * rng.randrange(10, 200)),
                *[build_message("user", "question")] * (role == "system"),
            )
            for letter in "ab"
        )
        shared_fractions.append(4 * count_shared_tokens(first, second) / len(document))
    assert 0.85 < min(shared_fractions) <= max(shared_fractions) <= 1


def test_fingerprints_depend_on_everything_in_the_engines_cache_key():
    def describe_request(url="data:image/png;base64,AA", name="ann", **fields):
        image = {"type": "image_url", "image_url": {"url": url}}
        message = build_message("user", [image, {"type": "text", "text": 8 * LONG_TEXT}])
        return describe_messages(message | {"name": name}, **fields)

    original = describe_request()
    assert describe_request(temperature=0.5).prefixes == original.prefixes
    for change in (
        {"cache_salt": "other"},
        {"url": "data:image/png;base64,AB"},
        {"name": "bob"},
        {"chat_template_kwargs": {"enable_thinking": True}},
        {"reasoning_effort": "low"},
        {"tools": [{"type": "function"}]},
    ):
        assert count_shared_tokens(original, describe_request(**change)) == 0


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
            assert len(token_counts) <= 8
            assert token_counts == sorted(token_counts)
            assert token_counts[-1] == prompt.token_count
            previous = prompt


def test_no_salt_of_one_tenant_reaches_the_engine_cache_of_another():
    def get_engine_salt(tenant, **fields):
        request = {"model": "m", "messages": [{"role": "user", "content": "hi"}], **fields}
        body = json.dumps(request).encode() + b"\r\n"
        return json.loads(build_prompt(tenant, request, body).body)["cache_salt"]

    acme_salt = get_engine_salt("acme")
    assert get_engine_salt("acme") == acme_salt
    assert get_engine_salt("globex") != acme_salt
    assert get_engine_salt("globex", cache_salt=acme_salt) != acme_salt
    assert get_engine_salt("acme", cache_salt="team-2") != acme_salt


def build_encoded_prompt(messages, **fields):
    request = {"model": "model", "messages": messages, **fields}
    return build_prompt("tenant", request, json.dumps(request).encode())


@pytest.mark.parametrize("seed", range(40))
def test_extracted_system_prompt_has_only_system_messages_of_the_common_prefixes(seed):
    rng = random.Random(seed)
    roles = ["system"] * rng.randint(0, 3) + ["user", "assistant", "system"] * rng.randint(0, 2)
    messages = [build_message(role, "x" * rng.randint(1, 9000)) for role in (*roles, "user")]
    fields = rng.choice([{}, {"tools": [{"type": "function", "function": {"name": "search"}}]}])
    prompt = build_encoded_prompt(messages, **fields, stop=["end"], prediction="private")
    for prefix_count in range(1, len(prompt.prefixes) + 1):
        if not (copy := extract_system_prompt(prompt, prefix_count)):
            continue
        body = json.loads(copy.body)
        *kept, last = body.pop("messages")
        assert kept == messages[: len(kept)]
        assert {message["role"] for message in kept} == {"system"}
        assert last == build_message("user", ".")
        salt = json.loads(prompt.body)["cache_salt"]
        assert body == {"model": "model", "cache_salt": salt, "max_tokens": 1, **fields}
        assert copy.prefixes == prompt.prefixes[: len(copy.prefixes)]
        assert len(copy.prefixes) <= prefix_count
        assert copy.prefixes[-1] == build_encoded_prompt(kept, **fields).prefixes[-1]


def test_system_message_is_extracted_only_if_its_end_is_common():
    first, second, other_user = (
        build_encoded_prompt(
            [build_message("system", 8 * LONG_TEXT + name), build_message("user", question)]
        )
        for name, question in (("Ann", "a"), ("Ann", "b"), ("Bob", "a"))
    )
    assert extract_system_prompt(first, len(set(first.prefixes) & set(second.prefixes)))
    common_count = len(set(first.prefixes) & set(other_user.prefixes))
    assert common_count
    assert extract_system_prompt(first, common_count) is None
