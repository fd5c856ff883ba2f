"""A message's `name` reaches the model, also if the chat template ignores it."""

import json

import pytest

from tests.support.engine_calls import adapt_request, build_request
from tests.support.llama import inspect_template


@pytest.mark.parametrize("kind", ["llama-server", "ollama", "vllm"])
@pytest.mark.parametrize("content", ["Hi", [{"type": "text", "text": "Hi"}]])
def test_name_precedes_the_content_unless_it_repeats_the_role(kind, content):
    messages = [{"role": "user", "name": name, "content": content} for name in ("Ann", "user")]
    first, second = adapt_request(kind, messages=messages)[0]["messages"]
    assert '"Ann: Hi"' in json.dumps(first)
    assert '"Hi"' in json.dumps(second)


async def test_template_that_renders_names_gets_them_unchanged():
    adapter = await inspect_template("{{ message.name }}", json.dumps)
    message = {"role": "user", "name": "Ann", "content": "Hi"}
    assert adapter.adapt_request(build_request(messages=[dict(message)]))[0]["messages"] == [
        message
    ]
