"""No image reaches Ollama as another tenant's bytes, or in a format that crashes its runner."""

import base64
import io
import json
import random

import pytest
from PIL import Image

from hearthline.node.engines.adapters import create_adapter
from hearthline.node.engines.chunks import EngineError
from tests.support.engine_calls import build_request, encode_response, serve_script
from tests.support.node import build_engine_config


def encode_image(image_format, mode="RGB", **options):
    output, image = io.BytesIO(), Image.frombytes("RGB", (8, 8), random.Random(1).randbytes(192))
    image.convert(mode).save(output, image_format, **options)
    return output.getvalue()


PNG = encode_image("PNG")
CORRUPT_PNG = b"\x89PNG\r\n\x1a\n\0\0\0\rIHDR\0\0\0\0IEND\xaeB`\x82"
WEBP = b"RIFF\0\0\0\0WEBPVP8 "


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


async def test_only_one_tenants_copies_of_an_image_are_equal():
    adapter = await create_vision_adapter()
    images = [adapt_image(adapter, PNG, cache_salt=salt) for salt in ("a", "a", "b", None, None)]
    assert images[0] == images[1]
    assert len(set(images)) == 4
    assert all(image.startswith(PNG) for image in images)


@pytest.mark.parametrize("image", [WEBP, PNG[:-8], b"\0\0\0"], ids=["WebP", "truncated", "zeros"])
async def test_image_that_a_projector_cannot_decode_is_refused(image):
    with pytest.raises(EngineError, match="no complete PNG"):
        adapt_image(await create_vision_adapter(), image)
    assert adapt_image(await create_vision_adapter(has_projector=False), image).startswith(image)


@pytest.mark.parametrize("text", ["See [img-0]", "See [img]"])
async def test_text_is_not_taken_for_an_image(text):
    with pytest.raises(EngineError, match="for an image"):
        adapt_image(await create_vision_adapter(), PNG, text)


async def test_image_with_a_valid_signature_and_corrupt_data_is_refused():
    adapter, offset = await create_vision_adapter(), PNG.index(b"IDAT") + 10
    damaged_png = PNG[:offset] + bytes([PNG[offset] ^ 1]) + PNG[offset + 1 :]
    arithmetic_jpeg = encode_image("JPEG").replace(b"\xff\xc0", b"\xff\xc9", 1)
    for image in (CORRUPT_PNG, damaged_png, arithmetic_jpeg):
        with pytest.raises(EngineError):
            adapt_image(adapter, image)


@pytest.mark.parametrize(
    ("image_format", "mode", "options"),
    [
        ("PNG", "P", {}),
        ("JPEG", "CMYK", {"comment": b"\xff\xd9"}),
        ("JPEG", "RGB", {"progressive": True}),
        ("GIF", "P", {}),
    ],
)
async def test_only_a_whole_image_is_accepted(image_format, mode, options):
    adapter, image = await create_vision_adapter(), encode_image(image_format, mode, **options)
    assert adapt_image(adapter, image).startswith(image)
    for length in range(1, len(image) - 4):
        with pytest.raises(EngineError, match="no complete PNG"):
            adapt_image(adapter, image[:length])
