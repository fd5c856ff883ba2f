"""Router sessions, which fence every write to a record.

A router rewrites its session's key with each heartbeat. Another router deletes the key, by
compare-and-swap, after watching it stay unchanged for `SESSION_TIMEOUT_S` on its own monotonic
clock. Time during which the watcher could not reach the journal does not count, so an outage of
the journal ends no session. A slow heartbeat counts only in part, so a slow journal ends none but
those of dead routers. An ended session is never resumed: its router starts a new one.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable, Sequence

from hearthline.journal.clock import decode_reading
from hearthline.journal.epochs import SessionEpochs, list_epoch_keys
from hearthline.journal.generation import ForeignJournalError, is_registered, register_generation
from hearthline.journal.state import NO_EPOCH, JournalState
from hearthline.runtime import Runtime
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import (
    BATCH_DELAY_S,
    PRESENT,
    Entry,
    Result,
    Store,
    StoreFullError,
    StoreUnavailableError,
    Transaction,
    select_prefix,
)
from hearthline.store.values import Stored, encode_value

SESSION_TIMEOUT_S = 2.0
MAX_SESSION_COUNT = 1000

_HEARTBEAT_INTERVAL_S = 0.3
_RETRY_INTERVAL_S = 0.1
_MAX_OBSERVATION_STEP_S = 0.65
"""What one heartbeat adds to the time watched. Others get four heartbeats' time to send theirs."""
# Only this many routers read the sessions with every heartbeat, so that the journal's work does
# not grow with the square of the router count.
_WATCHER_COUNT = 5
_NON_WATCHER_READ_INTERVAL_S = 3.0
_NON_WATCHER_HEARTBEAT_INTERVAL_S = 0.5
_FULL_RATE_MEMBER_COUNT = 20
_SESSIONS = select_prefix(keys.SESSION, MAX_SESSION_COUNT)
_HEARTBEAT_KEYS = (keys.CLOCK, keys.REGISTRY_HEAD, keys.GENERATION, keys.TAKEOVER)

_logger = logging.getLogger(__name__)


class Member(Stored, frozen=True):
    router_id: str
    link_address: str
    has_objects: bool | None = None
    """Whether the router can use the object store. None for a router of release 0.9.0."""
    has_yielded: bool = False
    """Whether it leaves the first member's work to a router that has the object store."""


class Membership:
    """Keeps this router's session alive, ends dead ones, and knows whether the journal answers."""

    def __init__(
        self,
        store: Store,
        runtime: Runtime,
        member: Member,
        handle_session_end: Callable[[], None],
        handle_member_change: Callable[[], None],
        metro: str = "",
    ) -> None:
        self.session_id: str | None = None
        self.session_started_at = -math.inf
        self.renewed_at = -math.inf
        """When the session's latest committed heartbeat was sent."""
        self.members: dict[str, Member] = {}
        """Live sessions by ID, in sorted order."""
        self.old_router_ids: set[str] = set()
        """The routers that ran release 0.9.0 in the last session that this process has seen."""
        self.is_journal_available = False
        self.journal_state = JournalState()
        self.registry_listeners: list[Callable[[Result, float], None]] = []
        """Called with the result and start time of each heartbeat, which reads the cache's head."""
        self.takeover_listeners: list[Callable[[], None]] = []
        """Called after any router's `announce_takeover`."""
        self._takeover_revision: int | None = None
        self._metro = metro
        self._refusal = ""
        """The last `ForeignJournalError` that was logged."""
        self._store = store
        self._runtime = runtime
        self.member = member
        """What the next heartbeat publishes."""
        self._handle_session_end = handle_session_end
        self._handle_member_change = handle_member_change
        self._next_session_id = self._create_session_id()
        """Kept until a write is confirmed, because each write that timed out may yet commit."""
        self._epochs = self._create_epochs()
        self._read_at = -math.inf
        self._answered_at = -math.inf
        self._observed_s = 0.0
        """The time for which this router has watched the sessions. It never outruns the clock."""
        self._unchanged_since: dict[tuple[bytes, int], float] = {}
        """The `_observed_s` since which each session is unchanged, by key and revision."""

    @property
    def is_session_certain(self) -> bool:
        """Whether it is too soon after a heartbeat for another router to have ended the session."""
        return self._runtime.get_time() - self.renewed_at < SESSION_TIMEOUT_S

    @property
    def is_registry_current(self) -> bool:
        """False while this router may have missed a revocation, as after an outage or a pause."""
        return self._runtime.get_time() - self.journal_state.registry_read_at < SESSION_TIMEOUT_S

    @property
    def first_session_id(self) -> str:
        """The session that runs the metro's jobs: the first by ID, unless that one has yielded."""
        first_id = next(iter(self.members), "")
        if first_id and self.members[first_id].has_yielded:
            return next((key for key, each in self.members.items() if each.has_objects), first_id)
        return first_id

    @property
    def is_first_member(self) -> bool:
        return self.session_id == self.first_session_id

    def list_watchers(self) -> list[str]:
        """Return the sessions that notice a dead router first, and share its requests."""
        return list(self.members)[:_WATCHER_COUNT]

    def get_poll_delay_s(self, interval_s: float) -> float:
        """Return a jittered delay that keeps the load of all routers' polls on the journal flat."""
        factor = max(1.0, len(self.members) / _FULL_RATE_MEMBER_COUNT)
        return self._runtime.add_jitter(interval_s if self.is_first_member else factor * interval_s)

    async def run(self) -> None:
        while True:
            try:
                await self._send_heartbeat()
                self._set_availability(True, "")
            except StoreUnavailableError as error:
                if isinstance(error, ForeignJournalError) and str(error) != self._refusal:
                    self._refusal = str(error)
                    _logger.warning("journal is refused", extra={"cause": self._refusal})
                self._epochs.may_have_ended |= isinstance(error, StoreFullError)
                self._unchanged_since.clear()
                self._set_availability(False, str(error))
            is_healthy = self.is_journal_available and self.session_id
            retry_delay_s = self.get_poll_delay_s(_RETRY_INTERVAL_S)
            is_watcher = self.session_id in self.list_watchers()
            interval_s = _HEARTBEAT_INTERVAL_S if is_watcher else _NON_WATCHER_HEARTBEAT_INTERVAL_S
            await asyncio.sleep(interval_s if is_healthy else retry_delay_s)

    async def end_session(self) -> None:
        """End the session now, so that other routers need not wait for its timeout."""
        if session_id := self.session_id:
            self._drop_session()
            with contextlib.suppress(StoreUnavailableError):
                await self._store.transact(Transaction(deletes=_list_keys(_get_key(session_id))))

    async def announce_takeover(self) -> None:
        """Have every router check that it still owns its requests."""
        puts = [(keys.TAKEOVER, encode_value(self.member))]
        with contextlib.suppress(StoreUnavailableError):
            await self._store.transact(Transaction(puts=puts, is_quota_exempt=True))

    async def _send_heartbeat(self) -> None:
        """Renew the session, or start one in an epoch that the session's end deletes."""
        while self._epochs.may_have_ended:
            await self._epochs.replace_epoch()
        started_at = self._runtime.get_time()
        known_id, state = self.session_id, self.journal_state
        session_id = known_id or self._next_session_id
        key = _get_key(session_id)
        should_read = (
            not known_id
            or known_id in self.list_watchers()
            or started_at - self._read_at > _NON_WATCHER_READ_INTERVAL_S
        )
        result = await self._store.transact(
            Transaction(
                conditions=[(key, PRESENT)] if known_id else [self._epochs.latest],
                puts=[(key, encode_value(self.member))],
                reads=[*_HEARTBEAT_KEYS, _SESSIONS] if should_read else _HEARTBEAT_KEYS,
                max_delay_s=BATCH_DELAY_S,
                is_quota_exempt=True,
                is_urgent=True,
            )
        )
        if self.session_id != known_id:
            return
        if known_id and result.cluster_id != state.cluster_id:
            _logger.warning("journal was restored or replaced", extra={"session": session_id})
            self._drop_session()
            return
        if not (result.is_applied or known_id):
            self._epochs.may_have_ended = True
            raise StoreUnavailableError("the epoch of the first heartbeat has ended")
        if not result.is_applied:
            _logger.warning("session was ended by another router", extra={"session": session_id})
            self._drop_session()
            return
        if not is_registered(result):
            await register_generation(self._store, _SESSIONS, state.cluster_id, self._metro)
            await self._send_heartbeat()
            return
        state.cluster_id, state.epoch = result.cluster_id, self._epochs.latest
        if self._epochs.is_replacement_due:
            self._runtime.spawn_task(self._replace_epoch())
        now = self._runtime.get_time()
        self._observed_s += min(now - self._answered_at, _MAX_OBSERVATION_STEP_S)
        self._answered_at = now
        self.session_id, self.renewed_at = session_id, started_at
        if clock := decode_reading(result.find_entry(keys.CLOCK)):
            self.journal_state.time_s = clock.time_s
        if not known_id:
            self.session_started_at, self._next_session_id = started_at, self._create_session_id()
        if should_read:
            # While routers rejoin a restored journal, the next heartbeat reads the sessions too.
            have_routers_rejoined = now - self.session_started_at > SESSION_TIMEOUT_S
            self._read_at = started_at if have_routers_rejoined else -math.inf
            entries = [entry for entry in result.entries if entry.key not in _HEARTBEAT_KEYS]
            self._update_members(entries)
        for listener in self.registry_listeners:
            listener(result, started_at)
        previous, self._takeover_revision = (
            self._takeover_revision,
            result.get_revision(keys.TAKEOVER),
        )
        if previous not in (None, self._takeover_revision):
            for handle_takeover in self.takeover_listeners:
                handle_takeover()

    async def _replace_epoch(self) -> None:
        """Run beside the heartbeat, whose repeated tries must each renew the session."""
        epochs = self._epochs
        with contextlib.suppress(StoreUnavailableError):
            await epochs.replace_epoch()
        if epochs is self._epochs:
            self.journal_state.epoch = epochs.latest

    def _update_members(self, entries: Sequence[Entry]) -> None:
        now = self._observed_s
        versions = [(entry.key, entry.revision) for entry in entries]
        self._unchanged_since = {v: self._unchanged_since.get(v, now) for v in versions}
        if (members := _decode_members(entries)) != self.members:
            self.members = members
            self.old_router_ids -= {each.router_id for each in members.values()}
            self.old_router_ids |= {e.router_id for e in members.values() if e.has_objects is None}
            self._handle_member_change()
        for version, since in self._unchanged_since.items():
            if now - since >= SESSION_TIMEOUT_S:
                self._runtime.spawn_task(self._expire_session(*version))

    async def _expire_session(self, key: bytes, revision: int) -> None:
        with contextlib.suppress(StoreUnavailableError):
            write = Transaction([(key, revision)], deletes=_list_keys(key))
            result = await self._store.transact(write)
            if result.is_applied:
                _logger.warning("ended a silent session", extra={"session": repr(key)})

    def _create_session_id(self) -> str:
        return f"{self.member.router_id}.{self._runtime.generate_secret(8).hex()}"

    def _create_epochs(self) -> SessionEpochs:
        return SessionEpochs(self._store, _get_key(self._next_session_id), self._runtime.get_time)

    def _drop_session(self) -> None:
        self.session_id, self.renewed_at = None, -math.inf
        self.journal_state.epoch, self._epochs = NO_EPOCH, self._create_epochs()
        self._handle_session_end()

    def _set_availability(self, is_available: bool, cause: str) -> None:
        if is_available and not self.is_journal_available:
            _logger.info("journal is available")
        elif self.is_journal_available and not is_available:
            _logger.warning("journal is unavailable", extra={"cause": cause})
        self.is_journal_available = is_available


async def read_members(store: Store) -> dict[str, Member]:
    return _decode_members((await store.transact(Transaction(reads=[_SESSIONS]))).entries)


def _decode_members(entries: Sequence[Entry]) -> dict[str, Member]:
    return {
        entry.key.removeprefix(keys.SESSION).decode(errors="replace"): member
        for entry in entries
        if (member := decode_entry(entry, Member))
    }


def _get_key(session_id: str) -> bytes:
    return keys.SESSION + session_id.encode()


def _list_keys(session_key: bytes) -> list[bytes]:
    return [session_key, *list_epoch_keys(session_key)]
