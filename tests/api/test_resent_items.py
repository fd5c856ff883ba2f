"""Which items of a turn's input its conversation already has."""

import json
import random

import pytest

from hearthline.router.api.conversations.document import Item
from hearthline.router.api.conversations.resent_items import find_new_indexes


def encode_item(name, is_listed_form=False):
    """`name` is a kind and a text, such as `user:yes`, `call:1` or `result:1=80`."""
    kind, _, text = name.partition("#")[0].partition(":")
    call_id, _, output = text.partition("=")
    item = {"role": kind, "content": text}
    if kind == "call":
        item = {"type": "function_call", "call_id": call_id, "name": "read", "arguments": "{}"}
    elif kind == "result":
        item = {"type": "function_call_output", "call_id": call_id, "output": output}
    elif is_listed_form:
        item = {"type": "message", "content": [{"type": "input_text", "text": text}], "role": kind}
    return json.dumps(item | ({"status": "completed"} if is_listed_form else {})).encode()


def list_new_names(stored_names, sent_names):
    """A name that ends in `#N` has the ID of the stored item with the index N."""
    stored = [Item(str(i), encode_item(each, True)) for i, each in enumerate(stored_names)]
    sent_ids = [each.partition("#")[2] or None for each in sent_names]
    indexes = find_new_indexes(stored, list(map(encode_item, sent_names)), sent_ids)
    return [sent_names[index] for index in indexes]


@pytest.mark.parametrize(
    ("stored", "sent", "resent_count"),
    [
        ("system:1 user:1 call:1", "system:1 user:1 result:1", 2),
        ("user:1 call:1 result:1 call:2", "user:1 result:1 result:2", 2),
        ("system:1 user:1", "system:1 user:1", 1),
        ("user:1", "user:1", 0),
        ("user:1 call:1", "user:1 user:2 result:1", 0),
        ("system:1 user:1", "system:1", 0),
        ("system:1 user:1 system:2 user:2", "system:1 user:3", 0),
        ("system:1 user:1 assistant:1 user:2 call:1", "system:1 user:2 result:1", 2),
        ("user:1 call:1", "user:1 call:1#1 result:1", 2),
        ("user:1 call:1", "user:1 call:1 user:note result:1", 2),
        ("user:1 assistant:1", "user:1 assistant:1 user:1", 2),
        ("user:1 assistant:1 user:2 assistant:2", "assistant:1#1 user:3", 1),
        ("user:1 assistant:1 user:2 assistant:2", "assistant:edited#1 user:3", 0),
        ("user:yes assistant:1 user:2 call:1", "user:yes result:1", 0),
        ("user:1 call:1 result:1=80 assistant:1", "call:1 result:1=80", 0),
        ("call:1 call:2 result:1=a result:2=b call:1 call:2", "result:2=b result:1=a", 0),
        ("user:1 call:1 user:note", "user:1 call:1#1 result:1", 2),
        ("user:1 call:1 user:note", "user:1 result:1", 1),
        ("system:1 user:1 system:2 call:1", "system:1 user:1 system:2 result:1", 3),
        ("user:1 call:1 result:1", "user:1 call:1#1 result:1", 3),
        ("user:1 assistant:1 user:yes assistant:2", "user:1 assistant:1#1 user:yes", 2),
    ],
)
def test_only_a_clients_resent_items_are_dropped(stored, sent, resent_count):
    assert list_new_names(stored.split(), sent.split()) == sent.split()[resent_count:]


@pytest.mark.parametrize("output", [[], ["call:1"], ["call:1#2"]])
def test_changed_system_message_is_new_and_the_resent_items_after_it_are_not(output):
    sent = ["system:2", "user:1", *output, "result:1"]
    assert list_new_names(["system:1", "user:1", "call:1"], sent) == ["system:2", "result:1"]


def test_system_message_that_returns_after_another_is_new():
    stored = "system:a user:1 assistant:1 system:b user:2 assistant:2"
    sent = "system:a user:1 assistant:1 user:2 assistant:2 user:3"
    assert list_new_names(stored.split(), sent.split()) == ["system:a", "user:3"]


@pytest.mark.parametrize("style", ["only_new_items", "whole_history", "input_of_the_loop"])
def test_engine_gets_the_history_that_the_client_meant_despite_repeated_texts_and_ids(style):
    for seed in range(200):
        rng, stored, loop_input, new_names = random.Random(seed), [], [], ["user:yes"]
        for _ in range(8):
            if new_names[0].startswith("user"):
                loop_input = []
            resent = {"whole_history": stored, "input_of_the_loop": loop_input}.get(style, [])
            assert list_new_names(stored, [*resent, *new_names]) == new_names, seed
            call_ids = range(rng.randrange(3))
            stored += new_names + ([f"call:{each}" for each in call_ids] or ["assistant:ok"])
            loop_input += new_names
            results = [f"result:{each}={rng.randrange(2)}" for each in call_ids]
            new_names = rng.sample(results, len(results)) or [rng.choice(["user:yes", "user:no"])]
