"""Drives the llama-server adapter without an engine."""

import json

from hearthline.node.engines.adapters import create_adapter
from tests.support.engine_calls import (
    build_request,
    encode_response,
    serve_script,
)
from tests.support.node import build_engine_config
from tests.support.schemas import build_tool


async def adapt_json_mode(template="{{ content }}", marker="", **fields):
    def render_prompt(request):
        return marker.join(message["content"] for message in request["messages"])

    adapter = await inspect_template(template, render_prompt)
    fields.setdefault("response_format", {"type": "json_object"})
    return adapter.adapt_request(build_request(**fields))


def create_llama_adapter():
    return create_adapter(build_engine_config(kind="llama-server"))


async def inspect_template(
    template,
    render_prompt=lambda _: "",
    grammar_fields=("response_format", "tools"),
    extra_request_fields=(),
    **capabilities,
):
    """Return the adapter. `render_prompt` returns None if the template raises an error.

    The engine builds a grammar for `grammar_fields`, and then refuses a dangling `$ref`. If they
    include `items`, it also refuses a nested `pattern`.
    """
    reply = {"total_slots": 1, "default_generation_settings": {"n_ctx": 9}}
    reply |= {"chat_template": template, "data": [{"id": "test-model"}]}
    reply["chat_template_caps"] = capabilities

    async def respond(body, writer):
        request = json.loads(body or "{}")
        if "response_format" in request or "tool_choice" in request:
            is_invalid = b"$ref" in body or (b"pattern" in body and "items" in grammar_fields)
            prompt = None if is_invalid and request.keys() & grammar_fields else ""
        else:
            prompt = render_prompt(request) if body else ""
        status = 500 if prompt is None else 200
        writer.write(encode_response(status, json.dumps(reply | {"prompt": prompt}).encode()))

    async with serve_script(respond) as url:
        settings = {"url": url, "extra_request_fields": dict(extra_request_fields)}
        adapter = create_adapter(build_engine_config(kind="llama-server", **settings))
        await adapter.fetch_limits()
    return adapter


def render_prompt(request):
    call = '<tool_call><parameter=a>\nfirst"second'
    return "".join(message["content"] or call for message in request["messages"])


def build_step(token_count, token, content=None, arguments=None, own_text=None, **timings):
    """`own_text` is the last token's, if `token` includes earlier ones."""
    entry = {"id": 1, "token": token, "bytes": list(token.encode()), "logprob": -1}
    entry["top_logprobs"] = [entry | {"bytes": list(own_text or token.encode())}]
    call = {"index": 0, "function": {"arguments": arguments}}
    delta = {"tool_calls": [call]} if arguments else {"content": content}
    choice = {"delta": delta, "logprobs": {"content": [entry]}, "finish_reason": None}
    return {"choices": [choice], "timings": {"predicted_n": token_count} | timings}


async def decode_steps(steps, last_token_count=1, **fields):
    adapter = await inspect_template("{{ tools }}", render_prompt)
    body, decoder = adapter.adapt_request(build_request(tools=[build_tool({})], **fields))
    timings = {"predicted_n": steps[-1]["timings"]["predicted_n"] + last_token_count}
    end = {"choices": [{"delta": {}, "finish_reason": "stop"}]}, {"choices": [], "timings": timings}
    for step in steps:
        if not body.get("n_probs"):
            del step["choices"][0]["logprobs"]
        if not body.get("timings_per_token"):
            del step["timings"]
    stream = "".join(f"data: {json.dumps(chunk)}\n\n" for chunk in (*steps, *end))
    return [one for chunk in decoder.decode_chunks(stream.encode()) for one in chunk["choices"]]


async def decode_argument(*rows, **timings):
    """Each row has a token count, a token, and a fragment of the arguments."""
    rows = [(1, "\n", "{"), *rows, (50, "\n", '"'), (54, "\n", "}")]
    steps = [build_step(count, token, arguments=text, **timings) for count, token, text in rows]
    for step, (_, token, _) in zip(steps, rows, strict=True):
        if not token:  # It is from a draft.
            step["choices"][0]["logprobs"] = None
    choices = await decode_steps(steps)
    assert not any("logprobs" in choice for choice in choices)
    calls = [call for choice in choices for call in choice["delta"].get("tool_calls", ())]
    return json.loads("".join(call["function"]["arguments"] for call in calls))["a"]
