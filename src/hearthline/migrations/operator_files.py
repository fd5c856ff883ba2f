"""Converts an earlier release's authority directory, and the manifest of `deploy generate`."""

import tomllib
from pathlib import Path
from typing import Any

from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.pki.certificates import get_path_length


def migrate_authority(authority: Authority) -> None:
    """Renew a root of release 0.6.0, which forbids issuers. Call this before `create_issuer`."""
    if authority.is_root and not get_path_length(authority.certificate):
        authority.renew_root()


def migrate_manifest(fields: dict[str, Any], output_directory: Path) -> None:
    """Add `home_addresses` to a manifest of release 0.7.0, from an operator's `admin.toml`."""
    paths = sorted(output_directory.glob("operators/*/admin.toml"))
    if paths and "home_addresses" not in fields:
        fields["home_addresses"] = [
            {
                "metro": metro["name"],
                "link": metro.get("link_addresses", []),
                "enrolment": metro.get("enrolment_addresses", []),
            }
            for metro in tomllib.loads(paths[0].read_text(encoding="utf-8-sig"))["metros"]
        ]
