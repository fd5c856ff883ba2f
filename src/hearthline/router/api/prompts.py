"""What placement needs to know about a prompt: its size, and the prefixes that may be cached."""

import hashlib
from typing import Any

import msgspec

from hearthline.journal.records import Prompt
from hearthline.protocol.messages import BYTES_PER_TOKEN, MIN_PREFIX_TOKENS, Prefix

_EARLIER_TURN_COUNT = 2


def build_prompt(tenant: str, request: dict[str, Any], body: bytes) -> Prompt:
    """Describe `request`, a validated Chat Completions request that `body` encodes.

    There are at most four prefixes, shortest first: the first that is long enough (usually a
    shared system message or document), the prompts of the two previous turns, and always the whole
    prompt. Fingerprints are salted with `tenant`, so no tenant can probe another's cache.
    """
    messages = request["messages"]
    tools = msgspec.json.encode(request["tools"]) if request.get("tools") else b""
    digest = hashlib.sha256(msgspec.json.encode((tenant, request["model"])) + tools)
    byte_count = len(tools)
    turn_ends = _find_turn_ends(messages)
    prefixes: list[Prefix] = []
    for index, message in enumerate(messages):
        content = _encode_content(message)
        byte_count += len(content)
        digest.update(b"%b:%d:" % (message["role"].encode(), len(content)))
        digest.update(content)
        token_count = max(1, byte_count // BYTES_PER_TOKEN)
        is_reusable = token_count >= MIN_PREFIX_TOKENS and (not prefixes or index in turn_ends)
        if is_reusable or index == len(messages) - 1:
            prefixes.append(Prefix(int.from_bytes(digest.digest()[:8]) >> 1, token_count))
    return Prompt(_add_cache_salt(tenant, request, body), prefixes[-1].token_count, prefixes)


def _add_cache_salt(tenant: str, request: dict[str, Any], body: bytes) -> bytes:
    """Scope the engine's own prefix cache to the tenant, and to the client's salt within that."""
    salt = hashlib.sha256(msgspec.json.encode((tenant, request.get("cache_salt")))).hexdigest()
    if "cache_salt" in request:
        return msgspec.json.encode(request | {"cache_salt": salt})
    return b'%b,"cache_salt":"%b"}' % (body.rstrip()[:-1], salt.encode())


def _find_turn_ends(messages: list[dict[str, Any]]) -> list[int]:
    """Return the indexes of the messages with which the latest earlier prompts ended."""
    indexes = range(len(messages) - 1)
    answered = [index for index in indexes if messages[index + 1]["role"] == "assistant"]
    return (answered or list(indexes))[-_EARLIER_TURN_COUNT:]


def _encode_content(message: dict[str, Any]) -> bytes:
    content = message.get("content") or ""
    if not isinstance(content, str):
        content = "".join(part.get("text") or "" for part in content)
    if tool_calls := message.get("tool_calls"):
        return content.encode() + msgspec.json.encode(tool_calls)
    return content.encode()
