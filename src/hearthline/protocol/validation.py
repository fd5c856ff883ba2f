"""Decoding and validation of a client's JSON, with errors that name the field."""

import re
from typing import Any, TypeVar

import msgspec

from hearthline.protocol.errors import Failure, RequestError

_MAX_MESSAGE_LENGTH = 300
_VALIDATION_MESSAGE = re.compile(
    r"(?P<cause>Object (?:missing required|contains unknown) field `(?P<field>\w{1,100})`|.*?)"
    r"(?: - at (?:`key` in )?`\$(?P<path>[^`]{0,200})`)?",
    re.DOTALL,
)
_HIGH_SURROGATE = rb"\\u[dD][89abAB][0-9a-fA-F]{2}"
_LOW_SURROGATE = rb"\\u[dD][c-fC-F][0-9a-fA-F]{2}"
_UNPAIRED_SURROGATES = (
    re.compile(rb"%b(?!%b)" % (_HIGH_SURROGATE, _LOW_SURROGATE)),
    re.compile(rb"%b(?<!%b.{6})" % (_LOW_SURROGATE, _HIGH_SURROGATE)),
)
_decode_object = msgspec.json.Decoder(dict[str, Any]).decode
_T = TypeVar("_T")


def create_invalid_request_error(
    message: str, param: str | None = None, code: str = "invalid_request"
) -> RequestError:
    return RequestError(Failure(400, code, message, param))


def create_unsupported_error(param: str, advice: str) -> RequestError:
    message = f"This value of `{param}` is not supported. {advice}"
    return create_invalid_request_error(message, param, "unsupported_parameter")


def decode_object(body: bytes) -> dict[str, Any]:
    """Decode a JSON object. An unpaired surrogate escape becomes U+FFFD.

    JavaScript clients send those after they truncate a string inside an emoji.
    """
    try:
        try:
            return _decode_object(body)
        except msgspec.DecodeError:
            return _decode_object(replace_unpaired_surrogates(body))
    except (ValueError, RecursionError) as error:
        raise create_invalid_request_error(
            f"The request body is not a valid JSON object: {error}", code="invalid_json"
        ) from None


def replace_unpaired_surrogates(body: bytes) -> bytes:
    if b"\0" in body:
        return body
    # Valid JSON has no NUL, so it can mask the escaped backslashes, which start no `\u` escape.
    body = body.replace(b"\\\\", b"\0")
    for pattern in _UNPAIRED_SURROGATES:
        body = pattern.sub("\ufffd".encode(), body)
    return body.replace(b"\0", b"\\\\")


def validate_fields(value: object, schema: type[_T], *, path: str = "", strict: bool = True) -> _T:
    """Convert `value`, found at `path` in the request, or raise a 400 that names the field."""
    try:
        return msgspec.convert(value, schema, strict=strict)
    except msgspec.ValidationError as error:
        raise convert_validation_error(error, path) from None


def convert_validation_error(error: msgspec.ValidationError, path: str = "") -> RequestError:
    text = str(error)
    if len(text) > 2 * _MAX_MESSAGE_LENGTH:  # It quotes a long value.
        text = text[:_MAX_MESSAGE_LENGTH] + text[-_MAX_MESSAGE_LENGTH:]
    match = _VALIDATION_MESSAGE.fullmatch(text)
    assert match is not None
    param = f"{path}{match['path'] or ''}.{match['field'] or ''}".strip(".")
    message = f"Invalid `{param}`: {match['cause'][:_MAX_MESSAGE_LENGTH]}."
    return create_invalid_request_error(message, param)
