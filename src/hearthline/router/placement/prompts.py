"""What placement needs to know about a prompt: its size, and the prefixes that may be cached.

The messages are joined into one byte string, with markers that cannot occur in UTF-8.
"""

import hashlib
import itertools
import string
import zlib
from collections.abc import Mapping
from typing import Any

import msgspec

from hearthline.journal.records import Prompt
from hearthline.protocol.capabilities import extract_features
from hearthline.protocol.messages import BYTES_PER_TOKEN, MIN_PREFIX_TOKENS, Prefix

MEDIA_TOKENS = 600
"""The estimate for one image, video or audio clip."""

_EARLIER_TURN_COUNT = 2
_MIN_PREFIX_BYTES = MIN_PREFIX_TOKENS * BYTES_PER_TOKEN
_MIN_INNER_PREFIX_BYTES = 4 * _MIN_PREFIX_BYTES
_CACHE_KEY_FIELDS = (
    *("model", "cache_salt", "lora", "mm_processor_kwargs"),
    *("chat_template_kwargs", "documents", "reasoning_effort"),
)
"""The fields, besides messages and tools, that change the engine's cache key or its prompt."""
_PLACEHOLDER_MESSAGE = {"role": "user", "content": "."}
"""Many chat templates refuse a prompt without a user message."""
_TEXT_FIELDS = ("name", "tool_call_id", "reasoning", "reasoning_content", "refusal")

_MEDIA_MARKER = b"\xf7"
_MARKER_DIGITS = bytes(range(0xF8, 0x100))
_ROLES = ("system", "developer", "user", "assistant", "tool", "function")
_ROLE_MARKERS = {role: _MARKER_DIGITS[index : index + 1] for index, role in enumerate(_ROLES)}
_OCTAL_TO_MARKERS = bytes.maketrans(string.octdigits.encode(), _MARKER_DIGITS)

# Hundredths of a token for each byte. journal/prompt-estimates.md has the fit and its errors.
_WORD_BYTES, _WORD_WEIGHT = f"{string.ascii_lowercase} ".encode(), 18
_OTHER_WEIGHTS = {
    string.digits.encode(): 115,
    string.ascii_uppercase.encode(): 50,
    bytes(range(0x80, 0xF7)): 40,
    _MEDIA_MARKER + _MARKER_DIGITS: 0,
}
_PUNCTUATION_WEIGHT = 70
_WEIGHT_TABLE = bytes(
    next((w for members, w in _OTHER_WEIGHTS.items() if byte in members), _PUNCTUATION_WEIGHT)
    for byte in range(256)
)
_WEIGHTS = sorted(set(_WEIGHT_TABLE) - {0})


def build_prompt(
    tenant: str, request: dict[str, Any], body: bytes, defaults: Mapping[str, Any] = {}
) -> Prompt:
    """Describe `request`, a validated Chat Completions request that `body` encodes.

    There are at most eight prefixes, shortest first, and the last is the whole prompt. Fingerprints
    are salted with `tenant`, so no tenant can probe another's cache.
    """
    messages = request["messages"]
    pieces = _encode_messages(request)
    text = b"".join(pieces)
    digest = hashlib.sha256(msgspec.json.encode([tenant, *map(request.get, _CACHE_KEY_FIELDS)]))
    prefixes = []
    byte_count = weight = media_count = 0
    for start, end in itertools.pairwise([0, *_select_offsets(messages, pieces)]):
        digest.update(segment := text[start:end])
        segment_bytes, segment_weight = _weigh_text(segment)
        byte_count, weight = byte_count + segment_bytes, weight + segment_weight
        media_count += segment.count(_MEDIA_MARKER)
        text_tokens = _convert_to_tokens(byte_count, weight)
        fingerprint = int.from_bytes(digest.digest()[:8]) >> 1
        prefixes.append(Prefix(fingerprint, text_tokens + MEDIA_TOKENS * media_count))
    salted_body = _add_cache_salt(tenant, request, body)
    return Prompt(
        salted_body, prefixes[-1].token_count, prefixes, extract_features(request, defaults)
    )


def extract_system_prompt(prompt: Prompt, prefix_count: int) -> Prompt | None:
    """Return a request for one token, which caches the leading system messages of `prompt`.

    Only messages within its first `prefix_count` prefixes are kept, and the result is None without
    any. The tools and the cache salt stay.
    """
    request = msgspec.json.decode(prompt.body)
    messages, pieces = request["messages"], _encode_messages(request)
    offsets = _select_offsets(messages, pieces)[:prefix_count]
    kept_count = 0
    for index, end in enumerate(itertools.accumulate(map(len, pieces))):
        if messages[index]["role"] != "system":
            break
        if end in offsets:
            kept_count, prefix_count = index + 1, offsets.index(end) + 1
    if not kept_count:
        return None
    fields = {name: request[name] for name in (*_CACHE_KEY_FIELDS, "tools") if name in request}
    if request.get("tool_choice") == "none":
        fields["tool_choice"] = "none"
    fields |= {"messages": [*messages[:kept_count], _PLACEHOLDER_MESSAGE], "max_tokens": 1}
    prefixes = prompt.prefixes[:prefix_count]
    return Prompt(msgspec.json.encode(fields), prefixes[-1].token_count, prefixes)


def estimate_text_tokens(text: str) -> int:
    return _convert_to_tokens(*_weigh_text(text.encode()))


def _weigh_text(text: bytes) -> tuple[int, int]:
    """Return the size of `text` without markers, and the sum of its bytes' weights."""
    other_weights = text.translate(_WEIGHT_TABLE, _WORD_BYTES)
    weight = _WORD_WEIGHT * (len(text) - len(other_weights))
    for other_weight in _WEIGHTS:
        weight += other_weight * other_weights.count(other_weight)
    return len(text) - other_weights.count(0), weight


def _convert_to_tokens(byte_count: int, weight: int) -> int:
    return max(1, byte_count // BYTES_PER_TOKEN, weight // 100)


def _add_cache_salt(tenant: str, request: dict[str, Any], body: bytes) -> bytes:
    """Scope the engine's own prefix cache to the tenant, and to the client's salt within that."""
    salt = hashlib.sha256(msgspec.json.encode((tenant, request.get("cache_salt")))).hexdigest()
    if "cache_salt" in request:
        return msgspec.json.encode(request | {"cache_salt": salt})
    return b'%b,"cache_salt":"%b"}' % (body.rstrip()[:-1], salt.encode())


def _select_offsets(messages: list[dict[str, Any]], pieces: list[bytes]) -> list[int]:
    """Return the ends of the prefixes that another prompt is most likely to share.

    They are the two previous turns' prompts, the first long message (usually a system message), and
    points near the ends of that message and the longest one, whose last lines may change.
    """
    lengths = list(map(len, pieces))
    ends = list(itertools.accumulate(lengths))
    indexes = range(len(messages) - 1)
    answered = [index for index in indexes if messages[index + 1]["role"] == "assistant"]
    offsets = [ends[index] for index in (answered or indexes)[-_EARLIER_TURN_COUNT:]]
    first_end = next((end for end in ends if end > _MIN_PREFIX_BYTES), 0)
    offsets += first_end, *_list_inner_offsets(first_end)[1:2]
    offsets += _list_inner_offsets(ends[lengths.index(max(lengths))])
    return sorted({offset for offset in offsets if offset > _MIN_PREFIX_BYTES} | {ends[-1]})


def _list_inner_offsets(end: int) -> list[int]:
    """Return round offsets below `end`, so that prompts of similar lengths choose the same ones."""
    if end < _MIN_INNER_PREFIX_BYTES:
        return []
    step = 1 << (end.bit_length() - 4)
    nearest = end - end % step
    return [nearest, nearest - step, 1 << ((nearest - 2 * step).bit_length() - 1)]


def _encode_messages(request: dict[str, Any]) -> list[bytes]:
    pieces = list(map(_encode_message, request["messages"]))
    if request.get("tools"):
        pieces[0] = msgspec.json.encode(request["tools"]) + pieces[0]
    return pieces


def _encode_message(message: dict[str, Any]) -> bytes:
    content, marker = message.get("content") or "", _ROLE_MARKERS[message["role"]]
    encoded = content.encode() if isinstance(content, str) else b"".join(map(_encode_part, content))
    if len(message) == 2 and content:
        return marker + encoded
    # Replayed reasoning may stand under both of its names, and the engine reads only one.
    details = "".join(dict.fromkeys(message.get(field) or "" for field in _TEXT_FIELDS)).encode()
    calls = msgspec.json.encode(message["tool_calls"]) if message.get("tool_calls") else b""
    return marker + details + encoded + calls


def _encode_part(part: dict[str, Any]) -> bytes:
    value = part[part["type"]]
    if isinstance(value, str):
        return value.encode()
    checksum = b"%o" % zlib.crc32(msgspec.json.encode(value))
    return _MEDIA_MARKER + checksum.translate(_OCTAL_TO_MARKERS)
