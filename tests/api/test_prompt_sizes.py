"""Token counts and truncation, with a tokenizer that has one token for each word."""

import asyncio
import base64
import itertools
import json
import random
import struct
from unittest.mock import Mock

import openai
import pytest
from tokenizers import Tokenizer, models, pre_tokenizers

from hearthline.protocol.control_tokens import ESCAPE
from hearthline.protocol.errors import Failure
from hearthline.protocol.image_sizes import list_pixel_counts
from hearthline.registry.models import Model
from hearthline.router.api.responses.prompt_sizes import list_start_indexes, select_messages
from hearthline.router.requests.token_counter import TokenCounter
from tests.support.api import MODEL, USAGE
from tests.support.expected_failures import expect_failure
from tests.support.sdk import expect_error

CONTEXT_TOKENS = 1600
PROMPT_LIMIT = 1400
TEMPLATE = """{{ bos_token }} {% for tool in tools or [] %}{{ tool.function | tojson }} {% endfor %}
{% for message in messages %}{{ message.role }} {{ message.content }} end {% endfor %}
{% if messages[-1].content == "bad" %}{{ raise_exception("no bad words") }}{% endif %}
{% if add_generation_prompt %}assistant{% endif %}"""
TOOL = {"type": "function", "name": "get_time"}
IMAGE = {"type": "input_image", "image_url": "data:image/png;base64,iVBORw0KGgo="}


@pytest.fixture
def model_directory(tmp_path, catalogue):
    tokenizer = Tokenizer(models.WordLevel({"word": 0}, unk_token="word"))
    tokenizer.pre_tokenizer = pre_tokenizers.WhitespaceSplit()
    tokenizer.save(path := str(tmp_path / "tokenizer.json"))
    config = {"chat_template": TEMPLATE, "bos_token": {"content": "start"}}
    (tmp_path / "tokenizer_config.json").write_text(json.dumps(config))
    catalogue.set_entries({MODEL: Model(context_tokens=CONTEXT_TOKENS, tokenizer_path=path)})
    return tmp_path


async def count_tokens(sdk, items="one two", **fields):
    return (await sdk.responses.input_tokens.count(model=MODEL, input=items, **fields)).input_tokens


def build_chat(turn_count):
    roles = ["user", "assistant"] * turn_count
    return [{"role": role, "content": f"{i} " + "word " * 97} for i, role in enumerate(roles[:-1])]


async def send_truncated(sdk, service, items, **fields):
    """Return the messages of the engine's request."""
    response = await sdk.responses.create(model=MODEL, input=items, truncation="auto", **fields)
    assert response.truncation == "auto"
    return json.loads(service.submissions[-1].prompt.body)["messages"]


async def test_count_includes_the_template_and_submits_nothing(sdk, service, model_directory):
    assert await count_tokens(sdk) == 6
    assert await count_tokens(sdk, instructions="Be brief") == 10
    assert await count_tokens(sdk, tools=[TOOL]) == 12
    prefill = [{"role": "user", "content": "one two"}, {"role": "assistant", "content": "three"}]
    assert await count_tokens(sdk, prefill, extra_body={"continue_final_message": True}) == 7
    assert not service.submissions


async def test_template_file_takes_precedence(sdk, model_directory):
    (model_directory / "chat_template.jinja").write_text("\ufeff {{ messages[0].content }}\r\n")
    assert await count_tokens(sdk) == 2


@pytest.mark.parametrize(
    ("items", "cause"),
    [("bad", "no bad words"), ([{"role": "user", "content": [IMAGE]}], "image")],
)
async def test_input_without_an_exact_count_is_refused(sdk, model_directory, items, cause):
    with expect_error(400, "unsupported_parameter") as error:
        await count_tokens(sdk, items)
    assert cause in error.value.message
    assert await count_tokens(sdk) == 6


async def test_prompt_that_the_template_expands_is_refused(sdk, model_directory):
    (model_directory / "chat_template.jinja").write_text("{{ tools | tojson(indent=4) }}")
    value = [0] * 5000
    assert await count_tokens(sdk, tools=[TOOL | {"parameters": {"examples": value}}]) > 5000
    for _ in range(110):
        value = [value]
    with expect_error(400, "unsupported_parameter") as error:
        await count_tokens(sdk, tools=[TOOL | {"parameters": {"examples": value}}])
    assert "expands it beyond" in error.value.message


def build_call(index, value):
    call = {"type": "function_call", "name": "f", "arguments": f'{{"a":{value}}}'}
    output = {"type": "function_call_output", "output": "ok"}
    return [each | {"call_id": f"call_{index}"} for each in (call, output)]


async def test_calls_are_counted_unless_their_arguments_cannot_be_decoded(sdk, model_directory):
    template = "{% for each in messages %}{{ each.tool_calls }} {% endfor %}"
    (model_directory / "chat_template.jinja").write_text(template)
    assert await count_tokens(sdk, build_call(0, f'"{"word " * 50}"')) > 50
    with expect_error(400, "unsupported_parameter") as error:
        await count_tokens(sdk, build_call(0, "1" * 5000))
    assert "cannot be decoded" in error.value.message


async def test_calls_that_the_template_omits_are_estimated(sdk, service, model_directory):
    calls = (build_call(index, f'"{"word " * 150}"') for index in range(14))
    items = [{"role": "user", "content": "question"}, *itertools.chain(*calls)]
    with expect_error(400, "unsupported_parameter") as error:
        await count_tokens(sdk, items)
    assert "omits tool calls" in error.value.message
    messages = await send_truncated(sdk, service, items)
    assert 0 < json.dumps(messages).count("word") < PROMPT_LIMIT


async def test_tenants_take_turns_and_pay_for_each_started_count(model_directory):
    counter, path, charges = TokenCounter(), str(model_directory / "tokenizer.json"), []
    request = json.dumps({"messages": [{"role": "user", "content": "one two"}]}).encode()

    def start_count(tenant):
        def charge_time(cpu_s):
            charges.append((tenant, cpu_s > 0))

        return asyncio.create_task(counter.count_prompt(path, request, tenant, charge_time))

    abandoned = [start_count("gone") for _ in range(5)]
    tasks = [start_count(tenant) for tenant in ["large"] * 3 + ["small"]]
    await asyncio.sleep(0)
    for task in abandoned:
        task.cancel()
    assert await asyncio.gather(*tasks) == [6] * 4
    counter.close()
    assert charges == [(name, True) for name in ("gone", "large", "small", "large", "large")]


async def test_count_names_what_the_catalogue_lacks(sdk, catalogue, model_directory):
    (model_directory / "tokenizer_config.json").write_text("{}")
    with expect_error(400, "unsupported_parameter") as error:
        await count_tokens(sdk)
    assert "no chat template" in error.value.message
    catalogue.set_entries({MODEL: Model()})
    with expect_error(400, "unsupported_parameter") as error:
        await count_tokens(sdk)
    assert "no tokenizer" in error.value.message


async def test_count_recovers_with_its_tokenizer_file(sdk, model_directory):
    moved = (model_directory / "tokenizer.json").rename(model_directory / "moved")
    with expect_error(503, "tokenizer_unavailable"):
        await count_tokens(sdk)
    moved.rename(model_directory / "tokenizer.json")
    assert await count_tokens(sdk) == 6


@pytest.mark.parametrize(("word_count", "message_count"), [(1196, 3), (1197, 1)])
async def test_only_a_prompt_above_the_limit_is_truncated(
    sdk, service, model_directory, word_count, message_count
):
    items = [*build_chat(2)[:2], {"role": "user", "content": "word " * word_count}]
    assert await count_tokens(sdk, items) == PROMPT_LIMIT + word_count - 1196
    assert len(await send_truncated(sdk, service, items)) == message_count


async def test_growing_chat_fits_and_rarely_changes_its_prefix(sdk, service, model_directory):
    first_messages = set()
    for turn_count in range(8, 32):
        items = build_chat(turn_count)
        system, *messages = await send_truncated(sdk, service, items, instructions="Be brief")
        assert system == {"role": "system", "content": "Be brief"}
        assert messages == items[-len(messages) :]
        assert messages[0]["role"] == "user"
        assert PROMPT_LIMIT / 2 < await count_tokens(sdk, [system, *messages]) <= PROMPT_LIMIT
        first_messages.add(messages[0]["content"])
    assert len(first_messages) <= 17


async def test_truncation_leaves_space_for_the_answer(sdk, service, model_directory):
    messages = await send_truncated(sdk, service, build_chat(20), max_output_tokens=700)
    assert await count_tokens(sdk, messages) <= CONTEXT_TOKENS - 700


async def test_truncation_without_a_tokenizer_leaves_a_margin(sdk, service, catalogue):
    catalogue.set_entries({MODEL: Model(context_tokens=CONTEXT_TOKENS)})
    assert 3 <= len(await send_truncated(sdk, service, build_chat(20))) <= 7


@pytest.mark.parametrize("seed", range(50))
def test_truncated_messages_keep_the_question_and_each_results_call(seed):
    generator = random.Random(seed)
    roles = ["system"]
    for _ in range(generator.randint(1, 5)):
        roles.append("user")
        for _ in range(generator.randint(0, 6)):
            roles += ["assistant", *["tool"] * generator.randint(1, 3)]
    messages = [{"role": role, "content": "a" * generator.randint(1, 400)} for role in roles]
    starts = list(list_start_indexes(messages, 200))
    earlier_starts = list(list_start_indexes(messages[:-1], 200))[:-1]
    assert starts[: len(earlier_starts)] == earlier_starts
    last_question = [each for each in messages if each["role"] == "user"][-1]
    for start in starts:
        selected = select_messages(messages, start)
        assert [each["role"] for each in selected[:2]] == ["system", "user"]
        assert all(each["role"] != "tool" for each in selected[:3])
        assert last_question in selected
        assert selected[-1] is messages[-1]


def test_truncation_does_not_start_between_a_call_and_its_result():
    call = {"role": "assistant", "tool_calls": [{"id": "a"}]}
    question, result = {"role": "user", "content": "a"}, {"role": "tool", "tool_call_id": "a"}
    messages = [question, call, question, result, question]
    assert set(list_start_indexes(messages, 1)) == {1, 4}


async def test_count_is_that_of_the_prompt_which_a_home_builds(sdk, model_directory):
    """It spells out control tokens, and joins the system messages that a template would drop."""
    tokenizer = Tokenizer(models.WordLevel({"word": 0}, unk_token="word"))
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence(
        [pre_tokenizers.Split(ESCAPE, "isolated"), pre_tokenizers.BertPreTokenizer()]
    )
    tokenizer.add_special_tokens(["<end>"])
    tokenizer.save(str(model_directory / "tokenizer.json"))
    loop = "{% for each in messages if each.role != 'system' or each == messages[0] %}"
    (model_directory / "chat_template.jinja").write_text(
        loop + "{{ each.content }}<end>{% endfor %}"
    )
    assert await count_tokens(sdk, "cat <end>") == 5
    roles = "system", "user", "system", "user"
    assert await count_tokens(sdk, [{"role": role, "content": role} for role in roles]) == 7


@pytest.mark.parametrize(
    "evidence",
    [
        "completion",
        "overflow",
        pytest.param(None, marks=expect_failure("K2123: no engine has counted such an image yet")),
    ],
)
async def test_truncation_allows_for_large_images(sdk, service, catalogue, evidence):
    image_tokens, context_tokens = 1130, 8192
    catalogue.set_entries({MODEL: Model(context_tokens=context_tokens)})
    turn = [{"role": "user", "content": [IMAGE]}, {"role": "assistant", "content": "It is dark."}]
    items = [*turn * 8, {"role": "user", "content": "Thanks."}]
    await send_truncated(sdk, service, turn[:1] if evidence == "completion" else items)
    submission = service.submissions[-1]
    work = Mock(info=Mock(tenant=submission.tenant, model=MODEL), prompt=submission.prompt)
    if evidence == "completion":
        catalogue.media_sizes.record_count(work, image_tokens + 10)
    elif evidence == "overflow":
        catalogue.media_sizes.record_overflow(work, context_tokens)
    await send_truncated(sdk, service, items, max_output_tokens=16)
    image_count = service.submissions[-1].prompt.features.media_count
    assert context_tokens / 4 < image_count * image_tokens < context_tokens


def build_image_turn(side):
    header = b"\x89PNG\r\n\x1a\n\0\0\0\rIHDR" + struct.pack(">II", side, side)
    image = IMAGE | {"image_url": f"data:image/png;base64,{base64.b64encode(header).decode()}"}
    return [{"role": "user", "content": [image]}, {"role": "assistant", "content": "It is dark."}]


@pytest.mark.parametrize("seed", range(5))
async def test_images_of_mixed_sizes_below_the_default_never_overflow(
    sdk, service, catalogue, monkeypatch, seed
):
    """K2511. The engine has a token for each 28 by 28 pixels."""
    catalogue.set_entries({MODEL: Model(context_tokens=8192)})
    rng, submit = random.Random(seed), service.submit

    async def submit_to_engine(submission):
        messages = json.loads(submission.prompt.body)["messages"]
        prompt_tokens = sum(list_pixel_counts(messages, 100)) // 28**2 + 4 * len(messages)
        monkeypatch.setitem(USAGE, "prompt_tokens", prompt_tokens)
        return await submit(submission)

    service.submit = submit_to_engine
    for _ in range(20):
        sides = rng.choices(rng.sample([64, 64, 128, 400, 760], 2), k=rng.choice([1, 1, 40]))
        items = [item for side in sides for item in build_image_turn(side)]
        await send_truncated(sdk, service, items[:-1])
        assert USAGE["prompt_tokens"] < 8192


async def send_single_images(sdk, service, monkeypatch, *sizes):
    """Each of `sizes` has an image's side in pixels, and its tokens."""
    for side, prompt_tokens in sizes:
        monkeypatch.setitem(USAGE, "prompt_tokens", prompt_tokens)
        await send_truncated(sdk, service, build_image_turn(side)[:1])


@expect_failure("K2578: each request with an image lowers the one size above the default")
async def test_thumbnails_do_not_lower_the_size_of_photos(sdk, service, catalogue, monkeypatch):
    catalogue.set_entries({MODEL: Model(context_tokens=8192)})
    await send_single_images(sdk, service, monkeypatch, (1000, 1600), *8 * [(64, 20)])
    await send_truncated(sdk, service, (8 * build_image_turn(1000))[:-1])
    assert service.submissions[-1].prompt.features.media_count * 1600 < 8192


async def test_photos_do_not_truncate_later_thumbnails(sdk, service, catalogue, monkeypatch):
    """K2580, K2600."""
    catalogue.set_entries({MODEL: Model(context_tokens=8192)})
    await send_single_images(sdk, service, monkeypatch, (1600, 3500), (1400, 2600), (64, 20))
    items = (60 * build_image_turn(64))[:-1]
    assert len(await send_truncated(sdk, service, items)) == len(items)


@pytest.mark.parametrize(
    "has_evidence",
    [True, pytest.param(False, marks=expect_failure("K2421: no engine has counted such an image"))],
)
async def test_truncation_keeps_small_images_that_fit(
    sdk, service, catalogue, monkeypatch, has_evidence
):
    catalogue.set_entries({MODEL: Model(context_tokens=8192)})
    turn = build_image_turn(64)
    if has_evidence:
        monkeypatch.setitem(USAGE, "prompt_tokens", 30)
        await send_truncated(sdk, service, turn[:1])
        monkeypatch.setitem(USAGE, "prompt_tokens", 2030)  # Mostly text, which proves nothing.
        await send_truncated(sdk, service, [*turn, {"role": "user", "content": "word " * 2000}])
    items = [*turn * 60, {"role": "user", "content": "Thanks."}]
    assert len(await send_truncated(sdk, service, items)) == len(items)


@pytest.mark.parametrize("evidence", ["completion", "stream", "retry"])
async def test_router_that_forwards_learns_the_size_of_images(
    sdk, service, catalogue, monkeypatch, evidence
):
    """K2480. Only outcomes reach this router. After an overflow, the SDK retries by itself."""
    image_tokens, context_tokens = 1130, 8192
    catalogue.set_entries({MODEL: Model(context_tokens=context_tokens)})
    turn = [{"role": "user", "content": [IMAGE]}, {"role": "assistant", "content": "It is dark."}]
    items, submit = [*turn * 8, {"role": "user", "content": "Thanks."}], service.submit

    async def submit_to_engine(submission):
        prompt_tokens = submission.prompt.features.media_count * image_tokens
        monkeypatch.setitem(USAGE, "prompt_tokens", prompt_tokens)
        overflow = Failure(400, "context_length_exceeded", "The prompt is too long.")
        service.failure = overflow if prompt_tokens > context_tokens else None
        return await submit(submission)

    service.submit = submit_to_engine
    if evidence == "completion":
        await send_truncated(sdk, service, turn[:1])
    elif evidence == "stream":
        fields = {"model": MODEL, "input": items, "truncation": "auto", "max_output_tokens": 16}
        with pytest.raises(openai.APIError, match="too long"):
            async for _ in await sdk.responses.create(**fields, stream=True):
                pass
    client = sdk.with_options(max_retries=int(evidence == "retry"))
    await send_truncated(client, service, items, max_output_tokens=16)
    assert len(service.submissions) == 2
    assert service.submissions[-1].prompt.features.media_count * image_tokens > context_tokens / 4
