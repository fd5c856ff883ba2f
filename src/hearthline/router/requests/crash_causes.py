"""The crashes that a request is proven to have caused, which count against no other stream."""

from collections import deque
from collections.abc import Callable, Sequence
from typing import Annotated

import msgspec
from msgspec.structs import replace

from hearthline.config import Name
from hearthline.journal.records import AbandonedAttempt, Record
from hearthline.protocol.messages import CRASH_START_TOKENS
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.notices import broadcast_notice
from hearthline.router.requests.events import LossCause
from hearthline.router.requests.retries import CRASH_CAUSES, MAX_STARTED_ATTEMPTS
from hearthline.router.rpc.methods import Method
from hearthline.router.rpc.peers import Peers
from hearthline.runtime import Runtime

_MAX_CRASH_COUNT = 256
_REPORT_SKEW_S = 0.5
"""The reports of one crash reach their routers within this time, and no engine restarts in it."""


class _Notice(msgspec.Struct, frozen=True):
    crashes: Annotated[list[tuple[Name, float]], msgspec.Meta(max_length=MAX_STARTED_ATTEMPTS)]
    """Each crash's home and age in seconds."""


_ANNOUNCE_CRASHES = Method[_Notice, None]("announce_crashes", _Notice, None, is_fleet_wide=True)


class CrashCauses:
    """The latest proven crashes, each as its home and its time on this router's wall clock."""

    def __init__(self) -> None:
        self._crashes: deque[tuple[str, float]] = deque(maxlen=_MAX_CRASH_COUNT)
        self._announce: Callable[[Sequence[tuple[str, float]]], None] = lambda crashes: None

    def connect_peers(self, runtime: Runtime, fleet: Fleet, peers: Peers) -> None:
        """Exchange proven crashes with the routers that own the crashes' other streams."""

        def announce(crashes: Sequence[tuple[str, float]]) -> None:
            now = runtime.get_wall_time()
            notice = _Notice([(node_id, now - crashed_at) for node_id, crashed_at in crashes])
            broadcast_notice(runtime, fleet, peers, _ANNOUNCE_CRASHES, notice)

        async def handle_notice(notice: _Notice) -> None:
            now = runtime.get_wall_time()
            self._crashes.extend((node_id, now - age_s) for node_id, age_s in notice.crashes)

        self._announce = announce
        peers.register_handler(_ANNOUNCE_CRASHES, handle_notice)

    def add_crashes(self, crashes: Sequence[AbandonedAttempt]) -> None:
        """Record the `crashes` of a request that has failed with `engine_crashed`.

        Only two at its start prove it to be their cause. Later ones may have been chance.
        """
        if len(crashes) > 1 and not any(map(_is_late, crashes)):
            proven = [(crash.node_id or "", crash.abandoned_at) for crash in crashes]
            self._crashes.extend(proven)
            self._announce(proven)

    def is_explained(self, lost: AbandonedAttempt) -> bool:
        """Return whether another request has caused that crash. One at a start may have two."""
        return (
            lost.cause in CRASH_CAUSES
            and _is_late(lost)
            and any(
                node_id == lost.node_id and abs(crashed_at - lost.abandoned_at) < _REPORT_SKEW_S
                for node_id, crashed_at in self._crashes
            )
        )

    def reclassify_crashes(self, record: Record) -> Record:
        """Return `record` with each explained crash as a plain failure of the engine."""
        attempts = tuple(
            replace(lost, cause=LossCause.ENGINE_FAILED) if self.is_explained(lost) else lost
            for lost in record.abandoned_attempts
        )
        is_changed = attempts != record.abandoned_attempts
        return replace(record, abandoned_attempts=attempts) if is_changed else record


def _is_late(crash: AbandonedAttempt) -> bool:
    return (crash.token_count or 0) > CRASH_START_TOKENS
