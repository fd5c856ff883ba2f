"""Conversion of a file's errors into a command's."""

import contextlib
from collections.abc import Iterator

from hearthline.config import ConfigError


@contextlib.contextmanager
def convert_errors(prefix: str) -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError) as error:
        raise ConfigError(f"{prefix}: {error}") from error
