"""The file of `--admin-config`."""

from pathlib import Path
from typing import Annotated, Any

import msgspec

from hearthline.config import Address, Config, Name
from hearthline.journal.config import Url
from hearthline.protocol.addresses import is_loopback_address


class MetroAddresses(Config, frozen=True):
    name: Name
    admin_urls: Annotated[tuple[Url, ...], msgspec.Meta(min_length=1)]
    link_addresses: tuple[Address, ...] = ()
    """With `enrolment_addresses`, for the configuration in a home's token."""
    enrolment_addresses: tuple[Address, ...] = ()

    def __post_init__(self) -> None:
        for url in self.admin_urls:
            if url.startswith("http:") and not is_loopback_address(url.removeprefix("http://")):
                raise ValueError(f"{url} is not loopback, so the admin token needs https")


class AdminConfig(Config, frozen=True):
    token_path: Path
    metros: Annotated[tuple[MetroAddresses, ...], msgspec.Meta(min_length=1)]
    trust_directory: Path | None = None
    """Has the `authority.pem`, and any `trust.json`, that verify routers with `admin_tls`."""
    hardware: dict[Name, dict[str, Any]] = msgspec.field(default_factory=dict)
    """For each kind of home, the keys of its configuration that do not depend on its metro."""
