"""Journal time: the counter that times retention and requests, in place of any wall clock.

A router advances it by compare-and-swap, by the monotonic time since it first saw the current
value, and by at most `MAX_STEP_S`. So it never runs fast, and it stops during a journal outage.
"""

from typing import NamedTuple

from hearthline.journal.state import JournalState
from hearthline.runtime import Runtime
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import ABSENT, Entry, Store, StoreFullError, Transaction
from hearthline.store.values import Stored, encode_value

MAX_STEP_S = 1.0
"""A reading plus this is an upper bound on the journal time of every earlier commit."""
_MIN_STANDBY_STEP_S = 0.8 * MAX_STEP_S


class ClockReading(Stored, frozen=True):
    time_s: float


class _ArchivedTime(Stored, frozen=True):
    """A field of `ArchivePosition`."""

    archived_journal_s: float = 0.0


class ExpiryTime(NamedTuple):
    """Journal time, with the time for which a full store has refused to advance it."""

    time_s: float
    unwritten_s: float = 0.0
    revision: int = ABSENT
    """The revision of the stored time. Only older values have aged by `unwritten_s`."""

    @property
    def latest_s(self) -> float:
        return self.time_s + self.unwritten_s

    def is_due(self, due_s: float, revision: int) -> bool:
        return due_s <= (self.latest_s if revision <= self.revision else self.time_s)


def decode_reading(entry: Entry | None) -> ClockReading | None:
    """Return None if the value is corrupt."""
    return decode_entry(entry, ClockReading) if entry else ClockReading(0.0)


class JournalClock:
    def __init__(self, store: Store, state: JournalState, runtime: Runtime) -> None:
        self.reading = ClockReading(0.0)
        self.unwritten_s = 0.0
        """Time since `reading` in which the store was too full for a put."""
        self._store = store
        self._state = state
        self._get_time = runtime.get_time
        self._entry: Entry | None = None
        self._seen_at = runtime.get_time()

    async def advance_time(self, *, is_standby: bool = False) -> None:
        """Add the elapsed time to journal time.

        A standby writes only once the value has been unchanged for most of `MAX_STEP_S`.
        """
        await self._read_clock()
        now = self._get_time()
        step_s = min(MAX_STEP_S, now - self._seen_at)
        if is_standby and step_s < _MIN_STANDBY_STEP_S:
            return
        reading = ClockReading(self.reading.time_s + step_s)
        value = encode_value(reading)
        conditions = [(keys.CLOCK, self._entry.revision if self._entry else ABSENT)]
        try:
            result = await self._store.transact(
                Transaction(conditions, [(keys.CLOCK, value)], is_quota_exempt=True)
            )
        except StoreFullError:
            self.unwritten_s, self._seen_at = self.unwritten_s + step_s, now
            return
        if result.is_applied:
            self._set_reading(Entry(keys.CLOCK, value, result.revision), reading)
            self._seen_at = now  # The reading is that of `now`, however long its write took.

    async def read_expiry_time(self) -> ExpiryTime:
        """Return the time by which expiry can also free a full store."""
        await self._read_clock()
        revision = self._entry.revision if self._entry else ABSENT
        return ExpiryTime(self.reading.time_s, self.unwritten_s, revision)

    async def _read_clock(self) -> None:
        known = self._entry
        result = await self._store.transact(Transaction(reads=[keys.CLOCK]))
        # Otherwise a concurrent call has set a reading, which may be later than this one.
        if self._entry is known and (entry := result.find_entry(keys.CLOCK)) != known:
            self._set_reading(entry, decode_reading(entry) or await self._recover_reading())

    def _set_reading(self, entry: Entry | None, reading: ClockReading) -> None:
        self._entry, self.reading = entry, reading
        self.unwritten_s, self._seen_at = 0.0, self._get_time()

    async def _recover_reading(self) -> ClockReading:
        """Replace a corrupt reading by the latest time known here or to the archiver."""
        result = await self._store.transact(Transaction(reads=[keys.ARCHIVE_POSITION]))
        position = decode_entry(result.entries[0], _ArchivedTime) if result.entries else None
        return ClockReading(max(self._state.time_s, position.archived_journal_s if position else 0))
