"""A Responses stream of journal format 1 keeps the event order of release 0.6.0."""

import pytest

from hearthline.router.api.responses.items import OutputBuilder
from tests.support.api import REQUEST_ID, build_chunk


def build_call(index, **function):
    return build_chunk({"tool_calls": [{"index": index, "function": function}]})


@pytest.mark.parametrize(
    ("events", "expected_indexes"),
    [
        ([build_call(0, name="f"), build_call(1, name="g", arguments="{}")], "0110011"),
        ([build_call(0, name="f"), "text"], "011100111"),
        (["text", build_call(0, name="f")], "000100011"),
        ([build_call(0, name="f"), build_call(0, arguments="{}")], "0000"),
    ],
)
def test_call_without_arguments_is_announced_before_later_events(events, expected_indexes):
    builder = OutputBuilder(REQUEST_ID, 1, {}, is_sequential=False)
    output = builder.add_events(events) + builder.close_items("completed")
    assert "".join(str(fields["output_index"]) for _, fields in output) == expected_indexes
