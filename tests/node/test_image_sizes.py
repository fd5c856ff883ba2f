"""Images that would crash an engine or exhaust its memory are refused."""

import base64
import io
import json
import random
import struct
from asyncio import sleep
from unittest.mock import Mock

import pytest
from PIL import Image

from hearthline.node.engine_record import EngineRecord
from hearthline.node.engines.client import HttpEngine
from tests.support.node import build_engine_config, with_home


def encode_image(image_format, **options):
    output, image = io.BytesIO(), Image.frombytes("RGB", (8, 8), random.Random(1).randbytes(192))
    image.save(output, image_format, **options)
    return output.getvalue()


PNG = encode_image("PNG")


async def is_refused(runtime, images, suffix=""):
    urls = [f"data:image/png;base64,{base64.b64encode(each).decode()}{suffix}" for each in images]
    parts = [{"type": "image_url", "image_url": {"url": url}} for url in urls]
    body = {"model": "m", "messages": [{"role": "user", "content": parts}]}
    engine, listener = HttpEngine(build_engine_config(), EngineRecord(), runtime), Mock()
    engine._open_connection = Mock()
    engine.start_call(json.dumps(body).encode(), listener)
    await sleep(0.01)
    return (
        not engine._open_connection.called and "pixels" in listener.handle_failure.call_args[0][1]
    )


@pytest.mark.parametrize("suffix", ["", "A", "!é"])
@with_home()
async def test_small_file_with_many_pixels_is_refused(home, suffix):
    image = PNG[:16] + struct.pack(">II", 18_000, 18_000) + PNG[24:]
    assert await is_refused(home.runtime, [image], suffix)
    assert not await is_refused(home.runtime, [PNG, PNG[:18], b"BM", b"\xff\xd8"], suffix)


@pytest.mark.parametrize(
    ("image_format", "options"),
    [
        *((name, {}) for name in ("PNG", "JPEG", "GIF", "BMP", "WEBP")),
        ("JPEG", {"progressive": True}),
        ("WEBP", {"lossless": True}),
        ("WEBP", {"xmp": b"metadata"}),
    ],
)
@with_home()
async def test_pixels_of_all_images_are_added(home, monkeypatch, image_format, options):
    monkeypatch.setattr("hearthline.protocol.image_sizes.MAX_PIXEL_COUNT", 10 * 64)
    image = encode_image(image_format, **options)
    assert not await is_refused(home.runtime, [image] * 10)
    assert await is_refused(home.runtime, [image] * 11)


@pytest.mark.parametrize(
    "image",
    [b"P5 18000 18000 255 ", b"P5 #    WEBP\n18000 18000 255 ", b"\xff\xd8" + b"\xff" * 20_000],
    ids=["pnm", "comment", "padding"],
)
@with_home()
async def test_image_whose_pixels_cannot_be_counted_is_refused(home, image):
    assert await is_refused(home.runtime, [image])
