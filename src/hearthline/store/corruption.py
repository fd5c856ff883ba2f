"""Reporting of values that cannot be decoded. Each caller decides how to continue without one."""

import logging
from typing import TypeVar

from hearthline.store.interface import Entry
from hearthline.store.values import CorruptValueError, decode_value

_MAX_REPORTED_COUNT = 10_000

_T = TypeVar("_T")
_logger = logging.getLogger(__name__)
_reported_versions: set[tuple[bytes, int]] = set()


def decode_entry(entry: Entry, value_type: type[_T]) -> _T | None:
    """Return the value of `entry`, or report it as corrupt and return None."""
    try:
        return decode_value(entry.value, value_type)
    except CorruptValueError as error:
        version = entry.key, entry.revision
        if version not in _reported_versions and len(_reported_versions) < _MAX_REPORTED_COUNT:
            _reported_versions.add(version)
            fields = {"key": entry.key.decode(errors="backslashreplace"), "error": str(error)}
            _logger.warning("journal value is corrupt", extra=fields)
        return None


def count_corrupt_values() -> int:
    """Return how many distinct corrupt values this process has read."""
    return len(_reported_versions)
