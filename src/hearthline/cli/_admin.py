"""What the operator's commands share: which metros they address, and calls to admin ports."""

import functools
import http.client
import ssl
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import click
import msgspec
from click.core import ParameterSource

from hearthline.cli._options import state_directory_option
from hearthline.config import ConfigError, load_config
from hearthline.deployment.admin_config import AdminConfig
from hearthline.protocol.pki.credentials import read_admin_token
from hearthline.protocol.pki.trust import TrustStore, create_https_context
from hearthline.registry.credentials import derive_access_token, read_signer_list
from hearthline.registry.entries import SigningKey, derive_signing_key

_CALL_TIMEOUT_S = 7.0
"""Longer than a router's call to the object store, so that its error names the cause."""
_MAX_THREAD_COUNT = 32

_T = TypeVar("_T")
_Item = TypeVar("_Item")


class _LocalRouter(msgspec.Struct):
    metro: str
    admin_url: str


class _LocalCluster(msgspec.Struct):
    """The part of `hearthline up`'s `cluster.json` that an operator's command needs."""

    routers: list[_LocalRouter]
    admin_token: str


class AdminError(click.ClickException):
    """A call failed."""


class UnavailableError(AdminError):
    """A router or its journal did not answer, so a change may or may not have been applied."""


class AccessError(AdminError):
    """The router does not accept the token, or is in another metro."""


class NotFoundError(AdminError):
    """The router has no such resource."""


class ConflictError(AdminError):
    """The call does not apply to the present state of the journal or the registry."""


class EntryConflictError(AdminError):
    """Another entry has taken this one's number in the registry log, so this one never applies."""


@dataclass(frozen=True, slots=True)
class MetroClient:
    name: str
    admin_urls: Sequence[str]
    token: str
    ssl_context: ssl.SSLContext | None = None
    """None trusts the system's authorities."""
    config: AdminConfig | None = None
    signing_key: SigningKey | None = None
    """The key that signs the command's changes.

    With it, `token` is a substitute that cannot sign.
    """
    local_directory: Path | None = None
    """The state directory of a local cluster, which holds its root's key."""

    def call_any_router(self, path: str, reply_type: type[_T], body: object = None) -> _T:
        """Try the routers in turn. Every route is idempotent, so a repeat is safe."""
        causes = []
        for url in self.admin_urls:
            try:
                return self.call_router(url, path, reply_type, body)
            except UnavailableError as error:
                causes.append(error.message)
        raise UnavailableError("; ".join(causes))

    def call_router(self, url: str, path: str, reply_type: type[_T], body: object = None) -> _T:
        """POST `body`, as JSON unless it is bytes, or GET if it is None."""
        content = body if isinstance(body, bytes | None) else msgspec.json.encode(body)
        request = urllib.request.Request(url + path, content)
        request.add_unredirected_header("Authorization", f"Bearer {self.token}")
        request.add_header("Hearthline-Metro", self.name)
        # The token must not pass through a proxy that the environment names.
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.ssl_context)
        )
        try:
            with opener.open(request, timeout=_CALL_TIMEOUT_S) as response:
                return msgspec.json.decode(response.read(), type=reply_type)
        except urllib.error.HTTPError as error:
            with error:
                cause = error.read(1000).decode(errors="replace")
            if error.code >= 500:
                raise UnavailableError(f"{url}: {cause}") from error
            error_types = {
                401: AccessError,
                404: NotFoundError,
                409: ConflictError,
                412: EntryConflictError,
                421: AccessError,
            }
            raise error_types.get(error.code, AdminError)(cause) from error
        except (OSError, http.client.HTTPException, msgspec.DecodeError) as error:
            raise UnavailableError(f"{url}: {error}") from error


admin_config_option = click.option(
    "--admin-config",
    "config_path",
    type=Path,
    envvar="HEARTHLINE_ADMIN_CONFIG",
    show_envvar=True,
    help="A deployment's admin URLs and token.",
)


def metro_options(command: Callable[..., None]) -> Callable[..., None]:
    """Add the parameter `metros`, a list of `MetroClient`."""

    @state_directory_option
    @admin_config_option
    @click.option("--metro", "names", multiple=True, help="Repeatable.  [default: every metro]")
    @functools.wraps(command)
    def run_command(
        state_directory: Path, config_path: Path | None, names: Sequence[str], **options: Any
    ) -> None:
        get_source = click.get_current_context().get_parameter_source
        if get_source("state_directory") is ParameterSource.COMMANDLINE:
            if get_source("config_path") is ParameterSource.COMMANDLINE:
                raise click.UsageError("Pass either --state-dir or --admin-config, not both.")
            config_path = None
        metros = load_deployment(config_path) if config_path else _load_cluster(state_directory)
        click.get_current_context().meta[__name__] = metros
        command([find_metro(metros, name) for name in dict.fromkeys(names)] or metros, **options)

    return run_command


json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")


def list_all_metros() -> list[MetroClient]:
    """Return the metros of a command with `metro_options`, whatever its `--metro`."""
    return list(click.get_current_context().meta[__name__])


def find_metro(metros: Sequence[MetroClient], name: str) -> MetroClient:
    for metro in metros:
        if metro.name == name:
            return metro
    raise ConfigError(f"the metro is {name}, expected one of {[metro.name for metro in metros]}")


def load_deployment(config_path: Path) -> list[MetroClient]:
    config = load_config(config_path, AdminConfig)
    try:
        token = read_admin_token(config.token_path)
    except (OSError, ValueError) as error:
        raise ConfigError(f"{config_path}: `token_path`: {error}") from error
    try:
        trust = TrustStore(config.trust_directory) if config.trust_directory else None
        context = create_https_context(trust.authority_pem, trust.is_revoked) if trust else None
        signer_list = read_signer_list(config.trust_directory) if config.trust_directory else None
    except (OSError, ValueError) as error:
        raise ConfigError(f"{config_path}: `trust_directory`: {error}") from error
    key = derive_signing_key(token)
    if not (signer_list and signer_list.find_signer(key.signer)):
        return [MetroClient(m.name, m.admin_urls, token, context, config) for m in config.metros]
    return [
        MetroClient(m.name, m.admin_urls, derive_access_token(token, m.name), context, config, key)
        for m in config.metros
    ]


def call_concurrently(
    call: Callable[[_Item], _T], items: Sequence[_Item]
) -> list[tuple[_Item, _T | AdminError]]:
    """Return each item with its result or error, so that one failure delays no other call."""

    def call_item(item: _Item) -> tuple[_Item, _T | AdminError]:
        try:
            return item, call(item)
        except AdminError as error:
            return item, error

    with ThreadPoolExecutor(_MAX_THREAD_COUNT) as executor:
        return list(executor.map(call_item, items))


def fetch_from_metros(
    metros: Sequence[MetroClient],
    path: str,
    reply_type: type[_T],
    print_replies: Callable[[dict[str, _T]], None],
) -> None:
    """Print the replies by metro, and then fail if any is missing."""
    results = call_concurrently(lambda metro: metro.call_any_router(path, reply_type), metros)
    print_replies({m.name: reply for m, reply in results if not isinstance(reply, AdminError)})
    if causes := [f"{m.name}: {e.message}" for m, e in results if isinstance(e, AdminError)]:
        raise AdminError("\n".join(causes))


def print_table(rows: Sequence[Sequence[object]]) -> None:
    cells = [[str(value) for value in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    click.echo("\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in cells))


def print_json(value: object) -> None:
    click.echo(msgspec.json.format(msgspec.json.encode(value)))


def _load_cluster(state_directory: Path) -> list[MetroClient]:
    path = state_directory / "cluster.json"
    try:
        description = msgspec.json.decode(path.read_bytes(), type=_LocalCluster)
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigError(f"no cluster is running in {state_directory}: {error}") from error
    urls_by_metro: dict[str, list[str]] = {}
    for router in description.routers:
        urls_by_metro.setdefault(router.metro, []).append(router.admin_url)
    token = description.admin_token
    return [
        MetroClient(name, urls, token, local_directory=state_directory)
        for name, urls in urls_by_metro.items()
    ]
