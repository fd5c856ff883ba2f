"""The `[object_store]` table."""

from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

import msgspec

from hearthline.config import Config
from hearthline.protocol.addresses import is_loopback

DEFAULT_SQLITE_NAME = "object-store.db"

_Bucket = Annotated[str, msgspec.Meta(pattern=r"^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]\Z")]
_Endpoint = Annotated[str, msgspec.Meta(pattern=r"^https?://[^\s/@]+/?\Z")]
_Prefix = Annotated[
    str, msgspec.Meta(pattern=r"^([A-Za-z0-9][A-Za-z0-9._-]*(/|\Z))*\Z", max_length=200)
]


class ObjectStoreConfig(Config, frozen=True, omit_defaults=True):
    sqlite_path: Path | None = None
    """The embedded store's file, on a local disk. Excludes all other keys."""
    endpoint: _Endpoint | None = None
    """The URL of an S3 service, without the bucket. `http` requires loopback."""
    bucket: _Bucket | None = None
    """An existing bucket. Required with `endpoint`."""
    prefix: _Prefix = ""
    """The fleet's directory in the bucket."""
    region: str = "us-east-1"
    """The region in request signatures."""
    credentials_path: Path | None = None
    """A file in the format of `~/.aws/credentials`. Required with `endpoint`.

    A router reads it at its start, and uses no other source of credentials.
    """
    authority_path: Path | None = None
    """An additional PEM certificate to trust."""

    def __post_init__(self) -> None:
        if bool(self.sqlite_path) == bool(self.endpoint):
            raise ValueError("set exactly one of `sqlite_path` and `endpoint`")
        if not self.endpoint:
            if self.bucket or self.prefix or self.credentials_path or self.authority_path:
                raise ValueError("`sqlite_path` excludes the other keys, which are for S3")
            return
        if not (self.bucket and self.credentials_path):
            raise ValueError("`endpoint` needs `bucket` and `credentials_path`")
        url = urlsplit(self.endpoint)
        if url.scheme == "http" and not is_loopback(url.hostname or ""):
            raise ValueError(f"`endpoint` {self.endpoint} is not on loopback, so it must use https")
