"""Converts the manifest that `deploy generate` of release 0.7.0 has written."""

import tomllib
from pathlib import Path
from typing import Any


def migrate_manifest(fields: dict[str, Any], output_directory: Path) -> None:
    """Add `home_addresses` from an operator's file, which has those of the latest tokens."""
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
