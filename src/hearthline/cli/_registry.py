"""How the operator's commands read and change the registry, through any router of the fleet."""

import queue
import random
import secrets
import threading
import time
from collections.abc import Iterator, Sequence
from typing import Any, TypeVar
from urllib.parse import urlencode

import click

from hearthline.cli import _admin
from hearthline.cli._admin import AdminError, EntryConflictError, MetroClient, UnavailableError
from hearthline.registry.changes import OperatorChange, RevokeKey
from hearthline.registry.entries import Position, encode_entry
from hearthline.registry.log import MAX_CONFLICT_COUNT
from hearthline.router.admin.schema import LogHead, TablePage, TenantPage

_MAX_CONFLICT_DELAY_S = 0.2
_MAX_TRIED_METRO_COUNT = 3

_T = TypeVar("_T")
_Page = TypeVar("_Page", bound=TenantPage | TablePage[Any])


class FleetClient:
    """Calls the metro that answers first, and after a failure at most two others."""

    def __init__(self, metros: Sequence[MetroClient]) -> None:
        self.metros = metros
        self._candidates: list[MetroClient] = []

    def call_any_metro(self, path: str, reply_type: type[_T], body: object = None) -> _T:
        self._candidates = self._candidates or _rank_metros(self.metros)
        causes, error_type = [], AdminError
        for metro in self._candidates[:_MAX_TRIED_METRO_COUNT]:
            try:
                return metro.call_any_router(path, reply_type, body)
            except (UnavailableError, _admin.AccessError) as error:
                causes.append(f"{metro.name}: {error.message}")
                error_type = UnavailableError if isinstance(error, UnavailableError) else error_type
                self._candidates.append(self._candidates.pop(0))
        raise error_type("\n".join(causes))

    def read_head(self) -> LogHead:
        """Return the log's head. The router that answers has then applied every earlier change."""
        return self.call_any_metro("/registry/head", LogHead)

    def read_pages(self, path: str, page_type: type[_Page], after: str = "") -> Iterator[_Page]:
        cursor: str | None = after
        while cursor is not None:
            yield (page := self.call_any_metro(f"{path}?{urlencode({'after': cursor})}", page_type))
            cursor = page.next

    def read_table(self, kind: str, value_type: type[_T]) -> dict[str, _T]:
        page_type = TablePage[value_type]  # type: ignore[valid-type]
        pages = self.read_pages(f"/registry/tables/{kind}", page_type)
        return {name: value for page in pages for name, value in page.rows.items()}

    def check_tenant(self, name: str) -> None:
        """Raise `AdminError` unless the registry has the tenant `name`."""
        self.read_head()
        query = urlencode({"after": f"{name}/", "limit": 1})
        if name not in self.call_any_metro(f"/registry?{query}", TenantPage).tenants:
            raise AdminError(f"there is no tenant {name}")

    def apply_change(self, change: OperatorChange, retry_hint: str = "Repeat the command") -> None:
        """Append `change` to the log, and fail unless every metro confirms that it applies."""
        position: Position | None = None
        try:
            position = self._append_change(change)
        except UnavailableError as error:
            if not isinstance(change, RevokeKey):
                raise UnavailableError(
                    f"the change is not confirmed. {retry_hint}; that is safe.\n{error.message}"
                ) from error
            click.echo(f"The registry's log is unavailable: {error.message}", err=True)

        def confirm_change(metro: MetroClient) -> None:
            try:
                if position:
                    return _confirm_metro(metro, position)
            except UnavailableError:
                if not isinstance(change, RevokeKey):
                    raise
            return _revoke_directly(metro, change)

        results = _admin.call_concurrently(confirm_change, self.metros)
        for metro, failure in results:
            result = f"not confirmed: {failure.message}" if failure else "applied"
            click.echo(f"{metro.name}: {result}", err=True)
        if names := [metro.name for metro, failure in results if failure]:
            if not position:
                raise UnavailableError(f"the change is not confirmed. {retry_hint}; that is safe.")
            raise AdminError(
                f"the change is in the registry, but not confirmed in {', '.join(names)}. A metro "
                f"applies it once it reaches the object store. {retry_hint} to check; that is safe."
            )

    def _append_change(self, change: OperatorChange) -> Position:
        """Return a position of the log that includes `change`."""
        if not (key := self.metros[0].signing_key):
            return self.call_any_metro("/registry", LogHead, change).position
        command_id = secrets.token_bytes(16)
        for _ in range(MAX_CONFLICT_COUNT):
            head = self.read_head()
            entry = encode_entry([change], head.position, key, command_id, head.wall_time)
            try:
                return self.call_any_metro("/registry/entries", LogHead, entry).position
            except EntryConflictError:
                time.sleep(random.uniform(0, _MAX_CONFLICT_DELAY_S))
        raise UnavailableError(f"{MAX_CONFLICT_COUNT} other changes came first")


def apply_change(metros: Sequence[MetroClient], change: OperatorChange) -> None:
    FleetClient(metros).apply_change(change)


def _rank_metros(metros: Sequence[MetroClient]) -> list[MetroClient]:
    """Put the first metro that answers first, so that a silent one delays no change."""
    answers = queue.SimpleQueue[MetroClient | None]()

    def probe_metro(metro: MetroClient) -> None:
        try:
            metro.call_any_router("/registry/tables/imports?limit=1", TablePage[object])
        except AdminError:
            answers.put(None)
        else:
            answers.put(metro)

    if len(metros) == 1:
        return list(metros)
    for metro in metros:
        # An executor's threads would delay the command's exit until every probe has ended.
        threading.Thread(target=probe_metro, args=[metro], daemon=True).start()
    first = next(filter(None, (answers.get() for _ in metros)), None)
    return sorted(metros, key=lambda metro: metro is not first)


def _revoke_directly(metro: MetroClient, change: OperatorChange) -> None:
    """Store a key's revocation in the journal of `metro`, which appends it to the log later."""
    key = metro.signing_key
    body = encode_entry([change], Position(), key, b"", 0) if key else change
    metro.call_any_router("/registry/revocations", object, body)


def _confirm_metro(metro: MetroClient, expected: Position) -> None:
    head = metro.call_any_router(f"/registry/head?number={expected.number}", LogHead)
    position = head.requested_position or head.position
    if position.number != expected.number:
        raise AdminError("its copy of the registry log has advanced too far for a comparison")
    if head.position.is_disputed or position != expected:
        raise AdminError("its copy of the registry log differs; see `hearthline status`")
