"""Replaces this replica's data with another replica's, which etcd itself does only via a leader."""

import asyncio
from collections.abc import Mapping

from hearthline.journal.supervisor.config import SupervisorConfig
from hearthline.journal.supervisor.decisions import EMPTY_LOG, DiskReport, should_replace_log
from hearthline.journal.supervisor.disk import ReplicaDisk
from hearthline.journal.supervisor.group import Group
from hearthline.journal.supervisor.log_edits import extend_log, reassign_log
from hearthline.journal.supervisor.manifest import Manifest
from hearthline.journal.supervisor.membership import map_voter_ids
from hearthline.journal.supervisor.raft_log import TAIL_SEGMENT_COUNT

_LEADER_POLL_INTERVAL_S = 0.5


class LogCopier:
    def __init__(self, config: SupervisorConfig, disk: ReplicaDisk, group: Group) -> None:
        self._config = config
        self._disk = disk
        self._group = group

    async def fetch_voter_id(self, source_name: str) -> int:
        """Return this replica's ID in the membership of `source_name`, or raise `OSError`."""
        if not (members := await self._group.fetch_members(source_name)):
            raise OSError("its etcd does not respond")
        if not (voter_id := map_voter_ids(members, self._config).get(self._config.name)):
            raise OSError("it does not list this replica as a voter, so other voters must return")
        return voter_id

    async def copy_log(self, own: DiskReport, source: DiskReport, marker: bytes) -> None:
        """Give this replica the whole log of `source`, or raise `OSError`."""
        election = asyncio.create_task(self._wait_for_leader())
        try:
            if not await self._copy_missing_entries(own, source, marker, election):
                await self._copy_all_files(own, source, marker, election)
        except OSError:  # Not on cancellation, after which a thread may still install the files.
            await asyncio.to_thread(self._disk.delete_incoming_copy)
            raise
        finally:
            election.cancel()

    async def _copy_missing_entries(
        self, own: DiskReport, source: DiskReport, marker: bytes, election: asyncio.Task[None]
    ) -> bool:
        """Return whether the last segments of `source` were enough, which saves the database."""
        is_behind = own.position and source.position and own.position < source.position
        if (
            own.has_marker
            or not is_behind
            or own.member_id != await self.fetch_voter_id(source.name)
        ):
            return False
        sizes = (await self._fetch_manifest(source.name, marker)).file_sizes
        segments = sorted(item for item in sizes.items() if item[0].endswith(".wal"))
        await self._download_files(source.name, dict(segments[-TAIL_SEGMENT_COUNT:]), election)
        directories = self._disk.etcd_directory, self._disk.incoming_directory
        min_position = source.position or EMPTY_LOG
        is_extended = await asyncio.to_thread(extend_log, *directories, marker, min_position)
        await asyncio.to_thread(self._disk.delete_incoming_copy)
        return is_extended

    async def _copy_all_files(
        self, own: DiskReport, source: DiskReport, marker: bytes, election: asyncio.Task[None]
    ) -> None:
        manifest = await self._fetch_manifest(source.name, marker)
        await self._download_files(source.name, manifest.file_sizes, election)
        latest = await self._fetch_manifest(source.name, marker)
        if latest.database_version != manifest.database_version:
            raise OSError("its database changed during the download")
        # The source may have been replaying earlier memberships when the download began.
        voter_id = await self.fetch_voter_id(source.name)
        if not should_replace_log(own, source, voter_id):
            raise OSError("its membership changed during the download")
        await asyncio.to_thread(self._install_copy, source, marker, voter_id)

    async def _fetch_manifest(self, source_name: str, marker: bytes) -> Manifest:
        if not (manifest := await self._group.fetch_manifest(source_name, marker)):
            raise OSError(
                "its supervisor sent no list of files: it is unreachable, has no voter's log, "
                "or is older than release 0.5"
            )
        return manifest

    async def _download_files(
        self, source_name: str, file_sizes: Mapping[str, int], election: asyncio.Task[None]
    ) -> None:
        await asyncio.to_thread(self._disk.prepare_incoming_copy)
        for name, size_bytes in file_sizes.items():
            with (self._disk.incoming_directory / name).open("wb") as file:
                async for chunk in self._group.stream_file(source_name, name, size_bytes):
                    if election.done():
                        raise OSError("a leader was elected meanwhile")
                    await asyncio.to_thread(file.write, chunk)

    def _install_copy(self, source: DiskReport, marker: bytes, voter_id: int) -> None:
        """Verify the copy itself: the disk of `source` may have changed since its report."""
        tail = reassign_log(self._disk.incoming_directory, voter_id, marker)
        if (tail.position or EMPTY_LOG) < (source.position or EMPTY_LOG):
            raise OSError(f"the copy ends before the reported {source.position}")
        if marker and not tail.has_marker:
            raise OSError("the copy lacks the last write that the routers saw commit")
        self._disk.install_incoming_copy()

    async def _wait_for_leader(self) -> None:
        while not await self._group.find_leader():
            await asyncio.sleep(_LEADER_POLL_INTERVAL_S)
