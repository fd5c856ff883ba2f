"""A router's `[journal]` table."""

from pathlib import Path

from hearthline.config import Config, PositiveFloat, PositiveInt


class JournalConfig(Config, frozen=True):
    sqlite_path: Path | None = None
    """The embedded, single-machine store. Set either this or `etcd_endpoints`."""
    etcd_endpoints: tuple[str, ...] = ()
    """The client URL of every replica."""
    retention_s: PositiveFloat = 3600.0
    quota_bytes: PositiveInt = 8 << 30

    def __post_init__(self) -> None:
        if bool(self.sqlite_path) == bool(self.etcd_endpoints):
            raise ValueError("set exactly one of `sqlite_path` and `etcd_endpoints`")
