"""Images for Ollama, whose runner caches each one's embeddings by the hash of its bytes."""

import base64
import hashlib
import re
import secrets

import msgspec

from hearthline.node.engines.generic import create_refusal
from hearthline.node.engines.image_containers import has_intact_container
from hearthline.node.interfaces import JsonObject

_INDEXED_MARKER = re.compile(rb"\[img-[0-9]+\]")


def adapt_images(body: JsonObject, cache_salt: str | None, has_projector: bool) -> None:
    """For a vision model. Raise `EngineError` for an image or text that Ollama would mishandle."""
    messages = [message for message in body["messages"] if "images" in message]
    has_marker = _INDEXED_MARKER.search(msgspec.json.encode((body["messages"], body.get("tools"))))
    if has_marker or any("[img]" in message["content"] for message in messages):
        raise create_refusal("Ollama takes the text `[img]` or `[img-N]` for an image")
    # Decoders ignore what follows an image. Its fixed length keeps two tenants' bytes different.
    suffix = hashlib.sha256(cache_salt.encode() if cache_salt else secrets.token_bytes()).digest()
    for message in messages:
        images = [_decode_image(text, has_projector) for text in message["images"]]
        message["images"] = [base64.b64encode(image + suffix).decode() for image in images]


def _decode_image(text: str, has_projector: bool) -> bytes:
    try:
        image = base64.b64decode(text.replace("\n", "").replace("\r", ""), validate=True)
    except ValueError as error:
        raise create_refusal(f"an `image_url` is not base64: {error}") from error
    # The runner of a model with a separate projector crashes on an image that it cannot decode.
    if has_projector and not has_intact_container(image):
        raise create_refusal(
            "an `image_url` is no complete PNG, JPEG, GIF or BMP image, or is damaged"
        )
    return image
