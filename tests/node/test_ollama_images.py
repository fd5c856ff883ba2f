"""No image reaches Ollama as another tenant's bytes, or in a format that crashes its runner."""

import pytest

from hearthline.node.engines.chunks import EngineError
from tests.support.ollama import PNG, adapt_image, create_vision_adapter, encode_image

CORRUPT_PNG = b"\x89PNG\r\n\x1a\n\0\0\0\rIHDR\0\0\0\0IEND\xaeB`\x82"
WEBP = b"RIFF\0\0\0\0WEBPVP8 "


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
