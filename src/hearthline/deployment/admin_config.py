"""The file of `--admin-config`."""

from pathlib import Path
from typing import Annotated, Any

import msgspec

from hearthline.config import Address, Config, Name
from hearthline.journal.config import Url
from hearthline.protocol.addresses import is_loopback_address


class MetroAddresses(Config, frozen=True):
    name: Name
    """The metro's name."""
    admin_urls: Annotated[tuple[Url, ...], msgspec.Meta(min_length=1)]
    """The routers' admin ports. `http` requires loopback."""
    link_addresses: tuple[Address, ...] = ()
    """The `routers` of new homes."""
    enrolment_addresses: tuple[Address, ...] = ()
    """The `enrolment_addresses` of new homes."""

    def __post_init__(self) -> None:
        for url in self.admin_urls:
            if url.startswith("http:") and not is_loopback_address(url.removeprefix("http://")):
                raise ValueError(f"{url} is not loopback, so the admin token needs https")


class AdminConfig(Config, frozen=True):
    token_path: Path
    """A file with the admin token."""
    metros: Annotated[tuple[MetroAddresses, ...], msgspec.Meta(min_length=1)]
    """Every metro and entry."""
    trust_directory: Path | None = None
    """The directory of `authority.pem`, `trust.json` and `signers.json`."""
    hardware: dict[Name, dict[str, Any]] = msgspec.field(default_factory=dict)
    """As in the fleet file."""
