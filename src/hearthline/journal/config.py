"""A router's `[journal]` table."""

from pathlib import Path
from typing import Annotated

import msgspec

from hearthline.config import Config, PositiveFloat, PositiveInt
from hearthline.journal.etcd.security import check_url_security

Url = Annotated[str, msgspec.Meta(pattern=r"^https?://[^\s/]+:\d{1,5}$")]


class JournalConfig(Config, frozen=True):
    sqlite_path: Path | None = None
    """The embedded, single-machine store. Set either this or `etcd_endpoints`."""
    etcd_endpoints: tuple[Url, ...] = ()
    """The client URL of every replica."""
    credentials_directory: Path | None = None
    """A journal credential, required for `https` endpoints."""
    retention_s: PositiveFloat = 3600.0
    quota_bytes: PositiveInt = 8 << 30

    def __post_init__(self) -> None:
        if bool(self.sqlite_path) == bool(self.etcd_endpoints):
            raise ValueError("set exactly one of `sqlite_path` and `etcd_endpoints`")
        for url in self.etcd_endpoints:
            check_url_security(url, self.credentials_directory)
