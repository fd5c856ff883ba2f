"""A router's `[journal]` table."""

from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec

from hearthline.config import Config, PositiveFloat, PositiveInt
from hearthline.store.etcd.security import check_url_security

DEFAULT_RETENTION_S = 86_400.0
DEFAULT_STORED_RETENTION_S = 30 * 86_400.0
DEFAULT_QUOTA_BYTES = 12 << 30

_MAX_RETENTION_S = 1000 * 365 * 86_400.0
"""Stands for `inf`, because the names of objects and keys contain their expiry."""

Url = Annotated[str, msgspec.Meta(pattern=r"^https?://[^\s/]+:\d{1,5}$")]


class Retention(NamedTuple):
    outcome_s: float = DEFAULT_RETENTION_S
    stored_s: float = DEFAULT_STORED_RETENTION_S
    """The retention of stored responses and background requests."""

    @property
    def max_s(self) -> float:
        return max(self)


class JournalConfig(Config, frozen=True):
    sqlite_path: Path | None = None
    """The embedded journal's file, on a local disk. Set either this or `etcd_endpoints`."""
    etcd_endpoints: tuple[Url, ...] = ()
    """The client URL of every replica. `http` requires loopback."""
    credentials_directory: Path | None = None
    """The router's journal credential. Required for `https`."""
    witness_directory: Path | None = None
    """A writable local directory for the replicas' histories. Defaults to `credentials_directory`.

    With SQLite, the default is `NAME-routers` beside `NAME.db`. With `http` endpoints, it is the
    router's own `credentials_directory`. The routers of one machine may share the directory, which
    also holds the newest trust lists and the mirror of the registry's log.
    """
    retention_s: PositiveFloat | None = None
    """How long outcomes are kept. Defaults to 24 hours."""
    quota_bytes: PositiveInt = DEFAULT_QUOTA_BYTES
    """The journal's size limit. New requests are refused from 80 to 90% of it."""
    stored_retention_s: PositiveFloat | None = None
    """How long stored and background responses are kept. Defaults to 30 days, or a longer
    `retention_s`.
    """

    def __post_init__(self) -> None:
        if bool(self.sqlite_path) == bool(self.etcd_endpoints):
            raise ValueError("set exactly one of `sqlite_path` and `etcd_endpoints`")
        for url in self.etcd_endpoints:
            check_url_security(url, self.credentials_directory)

    @property
    def retention(self) -> Retention:
        outcome_s = self.retention_s or DEFAULT_RETENTION_S
        durations_s = (
            outcome_s,
            self.stored_retention_s or max(outcome_s, DEFAULT_STORED_RETENTION_S),
        )
        return Retention(*(min(each, _MAX_RETENTION_S) for each in durations_s))

    @property
    def state_directory(self) -> Path | None:
        """None only for `http` endpoints without a `witness_directory`."""
        if self.sqlite_path:
            default = self.sqlite_path.with_name(f"{self.sqlite_path.stem}-routers")
            return self.witness_directory or default
        return self.witness_directory or self.credentials_directory
