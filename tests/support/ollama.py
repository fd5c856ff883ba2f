"""Drives the Ollama adapter without an engine."""

import base64
import io
import json
import random

from PIL import Image

from hearthline.node.engines.adapters import create_adapter
from tests.support.engine_calls import build_request, encode_response, serve_script
from tests.support.node import build_engine_config
from tests.support.schemas import build_format, build_tool
from tests.support.scripted_ollama import (
    build_end,
    build_line,
    join_content,
    list_deltas,
    serve_ollama,
)


def encode_image(image_format, mode="RGB", **options):
    output, image = io.BytesIO(), Image.frombytes("RGB", (8, 8), random.Random(1).randbytes(192))
    image.convert(mode).save(output, image_format, **options)
    return output.getvalue()


PNG = encode_image("PNG")


async def create_vision_adapter(has_projector=True):
    reply = {"version": "0.24.0", "capabilities": ["vision"], "model_info": {}}
    if has_projector:
        reply["projector_info"] = {"general.architecture": "clip"}

    async def respond(body, writer):
        writer.write(encode_response(200, json.dumps(reply).encode()))

    async with serve_script(respond) as url:
        adapter = create_adapter(build_engine_config(kind="ollama", url=url))
        await adapter.fetch_limits()
    return adapter


def adapt_image(adapter, image, text="Hi", **fields):
    url = f"data:image/png;base64,{base64.b64encode(image).decode()}"
    parts = [{"type": "text", "text": text}, {"type": "image_url", "image_url": {"url": url}}]
    body, _ = adapter.adapt_request(build_request(parts, **fields))
    return base64.b64decode(body["messages"][0]["images"][0])


PATTERN_FORMAT = build_format({"type": "string", "pattern": "^[A-Z]{2}[a-z]+$"}, strict=True)
CONVERSATION = [{"role": role, "content": "Text"} for role in ("user", "assistant", "user")]


def generate_without_reasoning(request):
    return [build_line('"Paris"' if "messages" in request else '"PAris"'), build_end()]


async def fetch_answer(lines, parser=None, **fields):
    async with serve_ollama(lambda _: [*lines, build_end()], parser) as run_request:
        recorder = await run_request(tools=[build_tool({})], **fields)
    calls = [
        call["function"] for delta in list_deltas(recorder) for call in delta.get("tool_calls", ())
    ]
    return join_content(recorder), [
        (call["name"], json.loads(call["arguments"])["a"]) for call in calls
    ]
