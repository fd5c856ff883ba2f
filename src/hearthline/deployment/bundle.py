"""A bundle is the content of one machine's /etc/hearthline, with the systemd files that run it."""

from collections.abc import Sequence
from importlib import resources
from pathlib import Path
from typing import Annotated, TypeAlias

import msgspec

from hearthline.deployment.fleet_file import DEFAULT_STATE_DIRECTORY

CONFIG_DIRECTORY = "/etc/hearthline"
UNITS_FILE = "systemd/enabled-units"
USERS_FILE = "systemd/sysusers.conf"
DIRECTORIES_FILE = "systemd/tmpfiles.conf"

ROUTER_UNIT_PREFIX = "hearthline-router@"
HAPROXY_UNIT = "hearthline-haproxy.service"
STANDBY_UNIT = "hearthline-standby.service"
JOURNAL_UNIT = "hearthline-journal.service"
USAGE_UNIT = "hearthline-usage.timer"
HOME_UNITS = (
    "hearthline-watchdog.service",
    "hearthline-node.service",
    "hearthline-updater.service",
)
RELEASES_DIRECTORY = "/var/lib/hearthline-releases"

Bundle: TypeAlias = dict[
    Annotated[str, msgspec.Meta(pattern=r"^\w[\w.@-]*(/\w[\w.@-]*)*\Z")], bytes
]
"""Each file's content, by its relative path."""


def read_packaged_file(name: str) -> str:
    return (resources.files(__package__) / "files" / name).read_text()


def build_systemd_files(
    units: Sequence[str], state_directory: str, store_path: Path | None = None
) -> Bundle:
    """`store_path` is the embedded object store, which the routers must be able to write."""
    users = ["u hearthline - Hearthline"]
    directories = [
        f"d {CONFIG_DIRECTORY} 0711 hearthline hearthline",
        f"d {state_directory} 0700 hearthline hearthline",
    ]
    if HAPROXY_UNIT in units:
        users.append("u hearthline-haproxy - Hearthline")
        directories.append(
            f"d {CONFIG_DIRECTORY}/haproxy 0700 hearthline-haproxy hearthline-haproxy"
        )
    if HOME_UNITS[0] in units:
        users += [
            "u hearthline-engine - Hearthline /var/lib/hearthline-engine",
            "m hearthline-engine video",
            "m hearthline-engine render",
        ]
        directories += [
            "d /var/lib/hearthline-engine 0755 hearthline-engine hearthline-engine",
            f"d {RELEASES_DIRECTORY} 0755 hearthline hearthline",
            f"Z {state_directory}/credentials - hearthline hearthline",
        ]
    lines = {UNITS_FILE: units, USERS_FILE: users, DIRECTORIES_FILE: directories}
    bundle = {path: "".join(f"{line}\n" for line in each).encode() for path, each in lines.items()}
    names = [f"{ROUTER_UNIT_PREFIX}.service" if "@" in unit else unit for unit in units]
    for name in names + ["hearthline-usage.service"] * (USAGE_UNIT in units):
        text = read_packaged_file(name)
        if state_directory != DEFAULT_STATE_DIRECTORY:
            text = text.replace(DEFAULT_STATE_DIRECTORY, state_directory)
            text = text.replace("StateDirectory=hearthline", f"ReadWritePaths={state_directory}")
        if (
            name.startswith(ROUTER_UNIT_PREFIX)
            and store_path
            and not store_path.is_relative_to(state_directory)
        ):
            text = text.replace("[Service]\n", f"[Service]\nReadWritePaths={store_path.parent}\n")
        bundle[f"systemd/{name}"] = text.encode()
    return bundle


def read_bundle(directory: Path) -> Bundle:
    """Read a machine's bundle. Raises `OSError` unless `directory` holds one."""
    paths = [directory / UNITS_FILE, *filter(Path.is_file, directory.rglob("[!.]*"))]
    return {path.relative_to(directory).as_posix(): path.read_bytes() for path in paths}
