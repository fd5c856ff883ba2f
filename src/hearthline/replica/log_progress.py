"""How far etcd's Raft log reaches: followed in a running etcd, or read from its files."""

import asyncio
import contextlib
import math
import re
import struct
from pathlib import Path

from msgspec.structs import replace

from hearthline.replica.disk_monitor import parse_metrics
from hearthline.replica.group import REQUEST_TIMEOUT_S
from hearthline.replica.replica import Replica
from hearthline.replica.varint import VARINT_PATTERN, decode_varint
from hearthline.store.etcd.maintenance import MemberStatus, commit_barrier, fetch_status
from hearthline.store.interface import StoreUnavailableError

_SAMPLE_INTERVAL_S = 0.15
_PROBE_INTERVAL_S = 1.0
"""The interval between the empty commits that show this replica to be a voter."""
_COMMIT_INDEX_METRIC = "etcd_server_proposals_committed_total"
_FRAME_HEADER = struct.Struct("<Q")
_LENGTH_MASK = (1 << 56) - 1
_MAX_PREFIX_BYTES = 64
_ENTRY = re.compile(
    (rb"\x08\x02\x10~\x1a~\x08~\x10(?P<term>~)\x18(?P<index>~)").replace(b"~", VARINT_PATTERN)
)
_SNAPSHOT = re.compile(
    (rb"\x08\x05\x10~\x1a~\x08(?P<index>~)\x10(?P<term>~)").replace(b"~", VARINT_PATTERN)
)


class DurableIndexTracker:
    """Derives a commit index that one etcd process's log holds on disk.

    etcd works in rounds. Each publishes a commit index, and appends it to a buffer for the log. A
    round with new entries then writes the buffer to the file, and syncs it. So a commit index is on
    disk once the file has changed after its publication, and a later round has begun.
    """

    def __init__(self) -> None:
        self.durable_index = 0
        self.commit_index = 0
        self._log_version: object = None
        self._written_index = 0
        """The commit index that is in the file, but not known to be synced."""

    def add_sample(self, version_before: object, commit_index: int, version_after: object) -> None:
        """Pass values in the order of their reads. Each write changes the log file's version."""
        if commit_index > self.commit_index:
            self.durable_index = self._written_index
        if version_before != self._log_version:
            self._written_index = self.commit_index
        self.commit_index, self._log_version = max(self.commit_index, commit_index), version_after


class LogProgress:
    """Polls one etcd process, and records the progress of its log in the replica's state."""

    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._tracker = DurableIndexTracker()
        self._get_time = asyncio.get_running_loop().time
        self._status_at = -math.inf

    async def follow_status(self) -> str:
        """Poll etcd's status.

        Also commit an empty entry when the latest write lacks a later one, which syncs it.
        """
        replica, tracker = self._replica, self._tracker
        endpoint = replica.group.get_endpoint(replica.config.name)
        revision, write_index, probed_at = 0, 0, -math.inf
        while True:
            log_version, previous_index = replica.disk.read_log_version(), tracker.commit_index
            if status := await fetch_status(endpoint):
                self._status_at = self._get_time()
                self._add_sample(log_version, status.raft_index)
                self.record_status(status)
                if status.header.revision != revision:
                    revision, write_index = status.header.revision, status.raft_index
                is_idle = status.raft_index == previous_index
                is_due = self._get_time() - probed_at > _PROBE_INTERVAL_S
                if status.leader and (is_due or (is_idle and tracker.durable_index < write_index)):
                    with contextlib.suppress(StoreUnavailableError):
                        await commit_barrier(endpoint, REQUEST_TIMEOUT_S)
                        probed_at = self._get_time()
                        if not replica.is_private:
                            replica.committed_at = probed_at
            await asyncio.sleep(_SAMPLE_INTERVAL_S)

    async def follow_metrics(self) -> str:
        """Stand in for the status. Metrics cost far more, but a hash does not block them."""
        replica = self._replica
        while True:
            if self._get_time() - self._status_at > 1.5 * _SAMPLE_INTERVAL_S:
                log_version = replica.disk.read_log_version()
                text = await replica.group.fetch_metrics(replica.config.name)
                if values := parse_metrics(text, _COMMIT_INDEX_METRIC):
                    self._add_sample(log_version, int(values[0]))
            await asyncio.sleep(_SAMPLE_INTERVAL_S)

    def record_status(self, status: MemberStatus) -> None:
        """Record the log's position, unless a damaged replica has cleared it."""
        replica, exchange = self._replica, self._replica.exchange
        if not (status.is_learner or exchange.state.stale_reason):
            replica.etcd_status, position = status, (status.raft_term, status.raft_index)
            exchange.state = replace(exchange.state, position=position)

    def _add_sample(self, log_version: object, commit_index: int) -> None:
        replica, exchange = self._replica, self._replica.exchange
        replica.etcd_responded_at = self._get_time()
        self._tracker.add_sample(log_version, commit_index, replica.disk.read_log_version())
        if self._tracker.durable_index > exchange.state.durable_index:
            exchange.state = replace(exchange.state, durable_index=self._tracker.durable_index)


def read_log_end(log_directory: Path) -> tuple[int, int]:
    """Return the term and index by which Raft compares a stopped etcd's log. Blocks.

    etcd itself shows only what it knows to be committed. A segment is a series of frames: a length,
    and a protobuf record with a type, a CRC and data. etcd must have opened the log since its last
    crash, because that removes a torn record.
    """
    snapshot_end = 0, 0
    for path in sorted(log_directory.glob("*.wal"), reverse=True):
        last_entry = None
        with path.open("rb") as file:
            while len(header := file.read(_FRAME_HEADER.size)) == _FRAME_HEADER.size:
                if not (length_bytes := _FRAME_HEADER.unpack(header)[0] & _LENGTH_MASK):
                    break
                prefix = file.read(min(length_bytes, _MAX_PREFIX_BYTES))
                file.seek(length_bytes - len(prefix) + -length_bytes % 8, 1)
                last_entry = _ENTRY.match(prefix) or last_entry  # It replaces any later index.
                if snapshot := _SNAPSHOT.match(prefix):
                    snapshot_end = max(snapshot_end, _get_position(snapshot))
        if last_entry:
            return max(snapshot_end, _get_position(last_entry))
    return snapshot_end


def _get_position(record: re.Match[bytes]) -> tuple[int, int]:
    return decode_varint(record["term"]), decode_varint(record["index"])
