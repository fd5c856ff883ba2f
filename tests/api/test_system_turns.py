"""A turn without a user's message is no prefill."""

import pytest

from hearthline.router.api.responses.input_items import merge_messages

ROLES = {"s": "system", "u": "user", "a": "assistant"}


@pytest.mark.parametrize(
    ("roles", "expected"),
    [
        ("uas", "u0 a1 u2"),
        ("uass", "u0 a1 u2\n\n3"),
        ("suasau", "s0 u1 a2 u3 a4 u5"),
        ("uasu", "s2 u0 a1 u3"),
        ("usa", "s1 u0 a2"),
    ],
)
def test_system_messages_that_form_a_turn_keep_their_position(roles, expected):
    messages = [{"role": ROLES[key], "content": str(index)} for index, key in enumerate(roles)]
    assert " ".join(m["role"][0] + m["content"] for m in merge_messages(messages)) == expected
