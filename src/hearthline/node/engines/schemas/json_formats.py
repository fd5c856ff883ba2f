"""The values of `format` that a schema enforces. Any other is an annotation."""

import datetime
import ipaddress
import re
from collections.abc import Callable

_DOMAIN = r"[A-Za-z0-9]+((\.|-+)[A-Za-z0-9]+)*"
_ATOM = r"[\w!#$%&'*+/=?^`{|}~-]+"
_QUOTED_CHARACTER = r"([ !#-\[\]-~]|\\[ -~])"
_OCTET = r"(25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)"
_YEAR = r"([1-9]\d\d\d|0[1-9]\d\d|00[1-9]\d|000[1-9])"
_MULTIPLE_OF_FOUR = "(0[48]|[2468][048]|[13579][26])"
_MONTH_AND_DAY = (
    r"((0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31)"
)
_DATE = rf"({_YEAR}-{_MONTH_AND_DAY}|(\d\d{_MULTIPLE_OF_FOUR}|{_MULTIPLE_OF_FOUR}00)-02-29)"
_HOUR_AND_MINUTE = r"([01]\d|2[0-3]):[0-5]\d"
_FRACTION = r"(\.\d{1,9})?"
"""A model that would omit the offset repeats zeros up to this limit."""
_FULL_TIME = (
    rf"({_HOUR_AND_MINUTE}:[0-5]\d{_FRACTION}(Z|[+-]{_HOUR_AND_MINUTE})"
    rf"|23:59:60{_FRACTION}(Z|[+-]00:00))"
)
_IPV4 = rf"({_OCTET}\.){{3}}{_OCTET}"
_IPV6 = (  # From RFC 3986.
    "(((G:){6}|::(G:){5}|(G)?::(G:){4}|(G(:G)?)?::(G:){3}|(G(:G){0,2})?::(G:){2}"
    "|(G(:G){0,3})?::G:|(G(:G){0,4})?::)(G:G|" + _IPV4 + ")|(G(:G){0,5})?::G|(G(:G){0,6})?::)"
).replace("G", "[0-9A-Fa-f]{1,4}")

GRAMMAR_PATTERNS = {
    "date": f"^{_DATE}$",
    "time": f"^{_FULL_TIME}$",
    "date-time": f"^{_DATE}T{_FULL_TIME}$",
    "email": (
        rf'^({_ATOM}(\.{_ATOM})*|"{_QUOTED_CHARACTER}*")'
        rf"@({_DOMAIN}|\[({_IPV4}|IPv6:[0-9A-Fa-f:.]+)\])$"
    ),
    "hostname": f"^{_DOMAIN}$",
    "ipv4": f"^{_IPV4}$",
    "ipv6": f"^{_IPV6}$",
    "duration": r"^P(\d+W|(\d+Y(\d+M)?(\d+D)?|\d+M(\d+D)?|\d+D)(X)?|X)$".replace(
        "X", r"T(\d+H(\d+M)?(\d+S)?|\d+M(\d+S)?|\d+S)"
    ),
}
"""The engine itself knows `uuid`. Its own months all have 31 days, and its fractions 3 digits."""
INEXACT_FORMATS = frozenset({"hostname"})
"""Their patterns allow a value that is too long."""

_MAX_HOSTNAME_LENGTH = 253
_FLAGS = re.ASCII | re.IGNORECASE
_SECOND, _OFFSET = r"(:([0-5]\d|60)(\.\d+)?)", f"(Z|[+-]{_HOUR_AND_MINUTE})"
_TIME = re.compile(f"{_HOUR_AND_MINUTE}{_SECOND}{_OFFSET}", _FLAGS)
_PARTIAL_TIME = re.compile(f"{_HOUR_AND_MINUTE}{_SECOND}?{_OFFSET}?", _FLAGS)
_LABEL = re.compile(r"(?!-)[a-z0-9-]{1,63}(?<!-)", _FLAGS)
_MAILBOX = re.compile(
    rf'({_ATOM}+(\.{_ATOM}+)*+|"{_QUOTED_CHARACTER}*+")@(LABEL(\.LABEL)*+|\[[!-Z^-~]++\])'.replace(
        "LABEL", "(?!-)[a-z0-9-]++(?<!-)"
    ),
    _FLAGS,
)


def _is_date(text: str) -> bool:
    return datetime.date.fromisoformat(text).isoformat() == text


def _is_date_time(text: str, time: re.Pattern[str] = _TIME) -> bool:
    return _is_date(text[:10]) and text[10:11] in ("T", "t") and bool(time.fullmatch(text, 11))


def _is_hostname(text: str) -> bool:
    return len(text) <= _MAX_HOSTNAME_LENGTH and all(map(_LABEL.fullmatch, text.split(".")))


FORMAT_CHECKS: dict[str, Callable[[str], object]] = {
    "date": _is_date,
    "time": _TIME.fullmatch,
    "date-time": _is_date_time,
    "duration": re.compile(GRAMMAR_PATTERNS["duration"], re.ASCII).fullmatch,
    "uuid": re.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}", _FLAGS).fullmatch,
    "email": _MAILBOX.fullmatch,
    "hostname": _is_hostname,
    "ipv4": ipaddress.IPv4Address,
    "ipv6": lambda text: "%" not in text and ipaddress.IPv6Address(text),
}
"""Each takes linear time. For an invalid text, it returns a false value or raises `ValueError`."""
_CHECKS_BESIDE_PATTERN: dict[str, Callable[[str], object]] = FORMAT_CHECKS | {
    "time": _PARTIAL_TIME.fullmatch,
    "date-time": lambda text: _is_date_time(text, _PARTIAL_TIME),
}
"""A `pattern` decides whether a time has seconds and an offset. zod writes local times so."""


def matches_format(name: str, text: str, *, has_pattern: bool) -> bool:
    """`name` is a key of `FORMAT_CHECKS`."""
    try:
        return bool((_CHECKS_BESIDE_PATTERN if has_pattern else FORMAT_CHECKS)[name](text))
    except ValueError:
        return False
