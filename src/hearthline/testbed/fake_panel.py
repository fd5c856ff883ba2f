"""The power panels of any number of homes, behind one HTTP server.

`GET /homes/ID` returns `{"budget_watts": N}`. `PUT /homes/ID` with a `PanelUpdate` returns once
the change is recorded and in force.
"""

import contextlib
import time
from collections.abc import AsyncIterator, Callable
from http import HTTPStatus
from pathlib import Path
from typing import Annotated

import msgspec

from hearthline.config import Address, Config, Name
from hearthline.testbed.http_server import Connection, Request, serve_http
from hearthline.testbed.record_file import open_record_writer, read_records

Watts = Annotated[float, msgspec.Meta(ge=0, le=1e9)]
_PATH_PREFIX = "/homes/"


class FakePanelConfig(Config, frozen=True):
    budget_watts: dict[Name, Watts]
    """The initial budget of each home, by node ID."""
    listen: Address = "127.0.0.1:0"
    log_path: Path | None = None


class PanelUpdate(Config, frozen=True, omit_defaults=True):
    """A change to one panel. An absent field keeps its value."""

    budget_watts: Watts | None = None
    silent: bool | None = None
    """A silent panel accepts a `GET` and never answers it."""
    next_budget_watts: Watts | None = None
    """Announces a change, but does not make it. The next `budget_watts` ends the announcement."""
    next_budget_in_s: Annotated[float, msgspec.Meta(ge=0, le=1e9)] = 0.0


class PanelRecord(msgspec.Struct, frozen=True):
    """The state of one panel from wall time `time_s` on. The first is the initial state."""

    time_s: float
    node_id: str
    budget_watts: float
    silent: bool = False


def get_panel_url(base_url: str, node_id: str) -> str:
    return f"{base_url}{_PATH_PREFIX}{node_id}"


def read_panel_records(path: Path) -> list[PanelRecord]:
    return read_records(path, PanelRecord)


class _Panels:
    def __init__(
        self, config: FakePanelConfig, write_record: Callable[[PanelRecord], object]
    ) -> None:
        self._write_record = write_record
        self._states: dict[str, PanelRecord] = {}
        self._announcements: dict[str, tuple[float, float]] = {}
        """The next budget and its wall time, by node ID."""
        for node_id, budget_watts in config.budget_watts.items():
            self._set_state(PanelRecord(time.time(), node_id, budget_watts))

    def handle_request(self, request: Request, connection: Connection) -> None:
        state = self._states.get(request.path.removeprefix(_PATH_PREFIX))
        if state is None:
            connection.send_error(HTTPStatus.NOT_FOUND, f"no panel at {request.path}")
        elif request.method == "GET":
            if not state.silent:
                connection.send_json(HTTPStatus.OK, self._build_answer(state))
        elif request.method == "PUT":
            state = self._apply_update(state, msgspec.json.decode(request.body, type=PanelUpdate))
            connection.send_json(HTTPStatus.OK, state)
        else:
            connection.send_error(HTTPStatus.METHOD_NOT_ALLOWED, "expected GET or PUT")

    def _build_answer(self, state: PanelRecord) -> dict[str, float]:
        answer = {"budget_watts": state.budget_watts}
        if announcement := self._announcements.get(state.node_id):
            answer["next_budget_watts"], changes_at = announcement
            answer["next_budget_in_s"] = max(0.0, changes_at - time.time())
        return answer

    def _apply_update(self, state: PanelRecord, update: PanelUpdate) -> PanelRecord:
        now, changes = time.time(), msgspec.to_builtins(update)
        if update.next_budget_watts is not None:
            changes_at = now + update.next_budget_in_s
            self._announcements[state.node_id] = update.next_budget_watts, changes_at
        elif update.budget_watts is not None:
            self._announcements.pop(state.node_id, None)
        changes = {key: changes[key] for key in ("budget_watts", "silent") if key in changes}
        self._set_state(msgspec.structs.replace(state, time_s=now, **changes))
        return self._states[state.node_id]

    def _set_state(self, state: PanelRecord) -> None:
        self._write_record(state)
        self._states[state.node_id] = state


@contextlib.asynccontextmanager
async def serve_panels(config: FakePanelConfig) -> AsyncIterator[str]:
    """Serve the panels while the context is open, and yield the base URL."""
    with open_record_writer(config.log_path) as write_record:
        async with serve_http(config.listen, _Panels(config, write_record).handle_request) as url:
            yield url
