"""Loading of TOML configuration files into typed structures."""

import hashlib
import tomllib
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any, TypeVar

import msgspec

Name = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]{0,62}\Z")]
Address = Annotated[str, msgspec.Meta(pattern=r"^\S+:\d{1,5}$")]
_EMPTY_HASH = f"{hashlib.sha256().hexdigest()}(?#the hash of an empty secret)"
SecretHash = Annotated[str, msgspec.Meta(pattern=rf"^(?!{_EMPTY_HASH})[0-9a-f]{{64}}\Z")]
"""The SHA-256 of a key or token that is not empty."""
PositiveInt = Annotated[int, msgspec.Meta(gt=0)]
PositiveFloat = Annotated[float, msgspec.Meta(gt=0)]

_T = TypeVar("_T")


class ConfigError(Exception):
    """A file, flag or environment is unusable. The message names it and the cause."""


class Config(msgspec.Struct, forbid_unknown_fields=True, frozen=True):
    """Base class of configuration tables, in which an unknown key is an error."""


def load_config(
    path: Path | None, config_type: type[_T], overrides: Mapping[str, Any] | None = None
) -> _T:
    """Read `path` as `config_type`. Each value of `overrides` that is not None replaces a key.

    A relative `Path` value is resolved against the directory of `path`.
    """
    directory = path.parent if path else Path()

    def decode_path(expected_type: type, value: object) -> Path:
        if not isinstance(value, str | Path):
            raise TypeError(f"Expected a path, got `{type(value).__name__}`")
        return directory / value

    try:
        table = tomllib.loads(path.read_text(encoding="utf-8-sig")) if path else {}
        table |= {key: value for key, value in (overrides or {}).items() if value is not None}
        return msgspec.convert(table, config_type, dec_hook=decode_path)
    except (OSError, ValueError, msgspec.ValidationError) as error:
        raise ConfigError(f"{path or 'command line'}: {error}") from error
