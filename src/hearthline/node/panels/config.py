"""The `[panel]` table of a home's configuration."""

from pathlib import Path
from typing import Annotated, TypeAlias

from msgspec import Meta

from hearthline.config import Config, ConfigError, PositiveFloat

MAX_WATTS = 1e12

Watts: TypeAlias = Annotated[float, Meta(ge=0, le=MAX_WATTS)]
HttpUrl: TypeAlias = Annotated[str, Meta(pattern=r"^https?://[!-~]+$")]
_JsonPath: TypeAlias = Annotated[str, Meta(pattern=r"^([^.$\[]+(\.[^.\[]+)*)?\Z")]
"""Keys and array indexes, joined by dots. The empty path is the whole document."""


class _PanelConfig(Config, frozen=True, omit_defaults=True, tag_field="kind"):
    pass


class FixedPanelConfig(_PanelConfig, frozen=True, tag="fixed"):
    budget_watts: Watts
    """The budget. A change requires a restart."""


class HttpPanelConfig(_PanelConfig, frozen=True, tag="http"):
    url: HttpUrl
    """The URL to poll."""
    token_path: Path | None = None
    """A file with a bearer token."""
    json_path: _JsonPath = "budget_watts"
    """The budget's path in the reply: keys and indexes, joined by dots."""
    watts_per_unit: PositiveFloat = 1.0
    """The budget's unit: 1000 for kilowatts."""
    timestamp_path: _JsonPath | None = None
    """A field that changes with each measurement, for a server that repeats the last one."""
    max_age_s: PositiveFloat | None = None
    """A reply counts only if that field has changed within this time."""

    def __post_init__(self) -> None:
        if (self.timestamp_path is None) != (self.max_age_s is None):
            raise ValueError("set both `timestamp_path` and `max_age_s`, or neither")


class MqttPanelConfig(_PanelConfig, frozen=True, tag="mqtt"):
    url: Annotated[str, Meta(pattern=r"^mqtts?://[^\s/]+/?\Z")]
    """The MQTT 5 broker, as `mqtt://` or `mqtts://`."""
    topic: Annotated[str, Meta(min_length=1, max_length=1000)]
    """The budget's topic."""
    username: str | None = None
    """The broker's user name."""
    password_path: Path | None = None
    """A file with the password."""
    authority_path: Path | None = None
    """A PEM certificate to trust instead of the system's."""
    json_path: _JsonPath = ""
    """As for `http`. Defaults to the whole message."""
    watts_per_unit: PositiveFloat = 1.0
    """The budget's unit: 1000 for kilowatts."""

    def __post_init__(self) -> None:
        if any(character in self.topic for character in "+#\0"):
            raise ValueError(f"`topic` {self.topic!r} must name one topic, without `+` or `#`")
        if self.password_path and not self.username:
            raise ValueError("`password_path` needs `username`")
        if self.authority_path and not self.url.startswith("mqtts:"):
            raise ValueError("`authority_path` needs a `url` that starts with mqtts://")


PanelConfig: TypeAlias = FixedPanelConfig | HttpPanelConfig | MqttPanelConfig


def read_secret(path: Path, key: str) -> str:
    """Return the single line of the file that `[panel]` names in `key`."""
    try:
        secret = path.read_text(encoding="utf-8-sig").strip()
    except OSError as error:
        raise ConfigError(f"cannot read panel.{key}: {error}") from error
    except UnicodeDecodeError:
        raise ConfigError(f"panel.{key} {path} is not UTF-8") from None
    if not (secret and secret.isprintable()):
        raise ConfigError(f"panel.{key} {path} must have exactly one line of text")
    return secret
