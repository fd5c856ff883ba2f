"""Validation of a request's body, headers and query string."""

import gc
import zlib
from collections.abc import Mapping
from typing import Annotated, Any, TypeVar
from urllib.parse import parse_qsl

import msgspec

from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.validation import (
    create_invalid_request_error,
    decode_object,
    validate_fields,
)

MAX_BODY_BYTES = 1 << 20
"""Applies before and after decompression."""
MAX_NESTING_DEPTH = 128
"""The limit on a body's arrays and objects.

It is far below the recursion limit, wherever the body is decoded again.
"""
MAX_DEADLINE_MS = 600_000
MAX_WAIT_S = 600
MAX_CLIENT_ID_BYTES = 512

_DETECT_ZLIB_OR_GZIP = 32 + zlib.MAX_WBITS
BODY_TOO_LARGE = Failure(
    413, "request_too_large", f"The request body exceeds the limit of {MAX_BODY_BYTES} bytes."
)
_UNSUPPORTED_ENCODING = Failure(
    415, "unsupported_encoding", "Content-Encoding must be `gzip`, `deflate` or `identity`."
)
_MISSING_API_KEY = Failure(
    401, "invalid_api_key", "Send an ASCII API key in the header `Authorization: Bearer KEY`."
)
_T = TypeVar("_T")


class CreateHeaders(
    msgspec.Struct,
    rename={
        "deadline_ms": "Hearthline-Deadline-Ms",
        "idempotency_key": "Idempotency-Key",
        "client_request_id": "X-Client-Request-Id",
    },
):
    deadline_ms: Annotated[int, msgspec.Meta(ge=1, le=MAX_DEADLINE_MS)] | None = None
    idempotency_key: Annotated[str, msgspec.Meta(min_length=1, max_length=255)] | None = None
    client_request_id: Annotated[str, msgspec.Meta(max_length=MAX_CLIENT_ID_BYTES)] | None = None


_CREATE_HEADER_NAMES = [
    (name.lower().encode(), name) for name in CreateHeaders.__struct_encode_fields__
]


class RetrieveQuery(msgspec.Struct):
    stream: bool = False
    attempt: Annotated[int, msgspec.Meta(ge=1, lt=1 << 31)] | None = None
    starting_after: Annotated[int, msgspec.Meta(ge=-1, lt=1 << 31)] = -1
    wait: Annotated[float, msgspec.Meta(ge=0, le=MAX_WAIT_S)] | None = None


def get_api_key(headers: Mapping[bytes, bytes]) -> str:
    scheme, _, api_key = headers.get(b"authorization", b"").decode("latin-1").partition(" ")
    if scheme.lower() != "bearer" or not api_key or not api_key.isascii():
        raise RequestError(_MISSING_API_KEY)
    return api_key.strip()


def parse_create_headers(headers: Mapping[bytes, bytes]) -> CreateHeaders:
    values = {}
    for lower_name, name in _CREATE_HEADER_NAMES:
        if (value := headers.get(lower_name)) is not None:
            if not value.isascii():
                raise create_invalid_request_error(f"The header `{name}` must be ASCII.", name)
            values[name] = value.decode().strip()
    return validate_fields(values, CreateHeaders, strict=False) if values else CreateHeaders()


def parse_query(query: bytes, query_type: type[_T]) -> _T:
    pairs = parse_qsl(query.decode("latin-1"), keep_blank_values=True)
    return validate_fields(dict(reversed(pairs)), query_type, strict=False)


def decode_body(body: bytes) -> dict[str, Any]:
    """Decode a JSON object that is within `MAX_NESTING_DEPTH`."""
    fields = decode_object(body)
    values: list[Any] = [fields]
    for _ in range(MAX_NESTING_DEPTH):
        # The members of one level's arrays and objects. A loop in Python takes far longer.
        if not (values := gc.get_referents(*values)):
            return fields
    if {dict, list}.isdisjoint(map(type, values)):
        return fields
    message = f"The request body is nested more than {MAX_NESTING_DEPTH} levels deep."
    raise create_invalid_request_error(message, code="invalid_json")


def decompress_body(body: bytes, encoding: str) -> bytes:
    if encoding not in ("gzip", "deflate"):
        raise RequestError(_UNSUPPORTED_ENCODING)
    try:
        body = zlib.decompressobj(_DETECT_ZLIB_OR_GZIP).decompress(body, MAX_BODY_BYTES + 1)
    except zlib.error as error:
        message = f"The request body does not match its Content-Encoding: {error}"
        raise create_invalid_request_error(message) from None
    if len(body) > MAX_BODY_BYTES:
        raise RequestError(BODY_TOO_LARGE)
    return body
