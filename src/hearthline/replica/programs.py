"""Finding etcd and its command-line tools, and running the tools."""

import asyncio
import contextlib
import os
import re
import shutil
import subprocess
import sys
import sysconfig
from collections.abc import Sequence
from pathlib import Path

from hearthline.config import ConfigError
from hearthline.protocol.pki.credentials import AUTHORITY_FILE, CREDENTIAL_FILE

SUPPORTED_VERSIONS = ("3.4", "3.5", "3.6")

_INHERITED_VARIABLES = ("GOMAXPROCS", "GOGC", "GOMEMLIMIT", "ETCD_UNSUPPORTED_ARCH")
"""Any other `ETCD_` variable could override the supervisor's decisions."""
_MAX_ERROR_LENGTH = 500


def find_etcd(etcd_command: str = "etcd") -> str:
    """Return the path of etcd, from PATH or this Python environment's programs."""
    if sys.platform != "linux":
        raise ConfigError("journal replicas need Linux; use the SQLite journal on this system")
    if not (path := _find_program(etcd_command)):
        raise ConfigError(f"{etcd_command} not found; install etcd 3.4 to 3.6 (etcd-server)")
    return path


def find_tool(name: str, etcd_command: str = "etcd") -> str:
    """Return the path of `etcdctl` or `etcdutl`, preferring the one beside `etcd_command`."""
    etcd_path = _find_program(etcd_command)
    if not (path := _find_program(name, [str(Path(etcd_path).parent)] if etcd_path else [])):
        raise ConfigError(f"{name} not found; install it beside etcd or on PATH (etcd-client)")
    return path


def build_environment() -> dict[str, str]:
    return {name: os.environ[name] for name in _INHERITED_VARIABLES if name in os.environ}


async def check_etcd_version(etcd_command: str, *, has_tls: bool = False) -> str:
    """Return etcd's minor version, such as 3.5, or raise `ConfigError` if it is not supported."""
    path = find_etcd(etcd_command)
    output = await run_program(path, "--version")
    if not (match := re.search(r"etcd Version: ((\d+\.\d+)\S*)", output)):
        raise ConfigError(f"`{path} --version` printed no etcd version: {output[:80]!r}")
    if match[2] not in SUPPORTED_VERSIONS:
        raise ConfigError(
            f"{path} is etcd {match[1]}, and Hearthline does not support etcd {match[2]}; "
            f"install one of {', '.join(SUPPORTED_VERSIONS)}"
        )
    if has_tls and re.match(r"3\.5\.[0-7]\b", match[1]):
        raise ConfigError(f"{path} is etcd {match[1]}, which lacks TLS 1.3; install 3.5.8 or later")
    return match[2]


def format_client_flags(
    url: str, credentials_directory: Path | None, authority_directory: Path | None = None
) -> list[str]:
    """Return the flags with which `etcdctl` reaches the member at `url`."""
    flags = [f"--endpoints={url}"]
    if credentials_directory:
        flags.append(f"--cacert={(authority_directory or credentials_directory) / AUTHORITY_FILE}")
        flags += (f"--{name}={credentials_directory / CREDENTIAL_FILE}" for name in ("cert", "key"))
    return flags


async def run_program(path: str, *arguments: str) -> str:
    """Return the program's standard output, or raise `ConfigError` with its error message."""
    try:
        process = await asyncio.create_subprocess_exec(
            path,
            *arguments,
            env=build_environment(),
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
    except OSError as error:
        raise ConfigError(f"cannot run {path}: {error}") from error
    try:
        output, errors = (data.decode(errors="replace") for data in await process.communicate())
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
    if process.returncode:
        match = re.search(r"^(?:Error|panic): (.*)", errors, re.MULTILINE)
        message = (match[1] if match else errors.strip())[-_MAX_ERROR_LENGTH:]
        raise ConfigError(f"{Path(path).name} exited with code {process.returncode}: {message}")
    return output


def _find_program(name: str, first_directories: Sequence[str] = ()) -> str | None:
    directories = [*first_directories, *os.get_exec_path(), sysconfig.get_path("scripts")]
    return shutil.which(name, path=os.pathsep.join(directories))
