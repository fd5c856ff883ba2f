"""What vLLM needs for a request with media: cache keys for each tenant, and a bound on its work."""

import hashlib
from collections.abc import Awaitable, Callable
from typing import TypeAlias

import msgspec

from hearthline.node.engines.chunks import EngineError
from hearthline.node.engines.structured.adapter import list_media_parts
from hearthline.node.interfaces import JsonObject
from hearthline.protocol.image_sizes import read_image_size
from hearthline.protocol.messages import StopReason

MAX_UNCOUNTED_IMAGES = 4
_MAX_CACHED_SIZES = 1024
_COUNT_TOLERANCE = 1.1
"""An image alone may have a few more tokens than beside others."""

TokenCounter: TypeAlias = Callable[[list[JsonObject]], Awaitable[int]]
"""Returns the tokens of a prompt with one message of these parts."""


def add_media_ids(request: JsonObject) -> None:
    """Give each media part a `uuid`, which replaces its content's hash in vLLM's caches.

    `cache_salt` alone covers neither the processor's cache nor the encoder's.
    """
    for part in list_media_parts(request):
        if "uuid" not in part:  # A rebuilt request has none of its tenant's.
            content = msgspec.json.encode((request.get("cache_salt"), part))
            part["uuid"] = hashlib.sha256(content).hexdigest()


def list_images(request: JsonObject) -> list[JsonObject]:
    return [part for part in list_media_parts(request) if part["type"] == "image_url"]


class ImageTokens:
    """Refuses images that exceed the context, before vLLM has processed them all.

    It compares the length only afterwards, and a processor may scale each image up to 250 MB.
    """

    def __init__(self, count_tokens: TokenCounter) -> None:
        self._count_tokens = count_tokens
        self._counts: dict[tuple[str | None, tuple[int, ...]], int] = {}
        """By `cache_salt` and size. A shared entry would show that another tenant sent the size."""

    async def check_images(self, request: JsonObject, context_tokens: int) -> None:
        """Raise `EngineError` or `OSError`. The engine processes one image of each new size."""
        images, total_tokens, text_tokens = list_images(request), 0, None
        for index, part in enumerate(images if len(images) > MAX_UNCOUNTED_IMAGES else ()):
            key = request.get("cache_salt"), read_image_size(part["image_url"]["url"])
            if (token_count := self._counts.get(key)) is None:
                text_part = {"type": "text", "text": "."}
                text_tokens = text_tokens or await self._count_tokens([text_part])
                token_count = await self._count_tokens([part, text_part]) - text_tokens
                self._counts[key] = token_count
                if len(self._counts) > _MAX_CACHED_SIZES:
                    del self._counts[next(iter(self._counts))]
            total_tokens += token_count
            if total_tokens > _COUNT_TOLERANCE * context_tokens:
                raise EngineError(
                    f"the first {index + 1} of {len(images)} images have about {total_tokens} "
                    f"tokens, and the context has {context_tokens}",
                    StopReason.CONTEXT_OVERFLOW,
                )
