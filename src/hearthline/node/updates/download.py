"""Puts an installation's artifacts on the disk, beside those in use."""

import asyncio
import logging
import shutil
import sys
from collections.abc import Iterable
from pathlib import Path

import msgspec

from hearthline.node.config import NodeConfig
from hearthline.node.updates.client import CallError, RouterClient
from hearthline.node.updates.state import ARTIFACTS_DIRECTORY
from hearthline.protocol.files import sync_directory
from hearthline.release.artifacts import CHUNK_BYTES, FileTree, Index, hash_chunk
from hearthline.release.plan import Artifact, Installation
from hearthline.runtime import Runtime

MIN_FREE_BYTES = 2 << 30
"""What a download leaves free on the homeowner's disk."""

_PARTIAL_SUFFIX = ".partial"
_MAX_CORRUPT_COUNT = 3
_MAX_RETRY_DELAY_S = 30.0
_UNUSED_MODULES = r"/hearthline/(?!cli/|node/|protocol/|release/)[^/]+/"
_logger = logging.getLogger(__name__)


class CorruptArtifactError(Exception):
    """The store does not have what the operator has signed."""


class Downloader:
    def __init__(self, config: NodeConfig, directory: Path, runtime: Runtime) -> None:
        self.downloaded_percent = 0
        self._config = config
        self._directory = directory / ARTIFACTS_DIRECTORY
        self._directory.mkdir(parents=True, exist_ok=True)
        self._runtime = runtime
        self._clients = [RouterClient(config, each) for each in config.enrolment_addresses]
        runtime.rng.shuffle(self._clients)

    def list_missing(self, installation: Installation) -> list[Artifact]:
        artifacts = installation.profile.list_artifacts()
        return [each for each in artifacts if not (self._directory / each.name).exists()]

    def remove_unused(self, kept: Iterable[Installation]) -> None:
        names = {each.name for item in kept for each in item.profile.list_artifacts()}
        for path in list(self._directory.iterdir()):
            if path.stem not in names:
                # An interrupted removal must not look like a complete artifact.
                shutil.rmtree(path.rename(path.with_suffix(_PARTIAL_SUFFIX)))

    def distrust_artifacts(self, failed: Installation, running: Installation) -> None:
        """Have a later download verify them again, since the disk may have caused the failure."""
        for artifact in {*failed.profile.list_artifacts()} - {*running.profile.list_artifacts()}:
            path = self._directory / artifact.name
            path.rename(path.with_suffix(_PARTIAL_SUFFIX))

    def check_space(self, kept: Iterable[Installation]) -> None:
        """Raise `OSError` unless the artifacts of `kept` fit the limit and the disk."""
        artifacts = {each for item in kept for each in item.profile.list_artifacts()}
        size_gib = sum(each.size_bytes for each in artifacts) / (1 << 30)
        if size_gib > (limit_gib := self._config.releases_limit_gib):
            raise OSError(f"it needs {size_gib:.3g} GiB, and `releases_limit_gib` is {limit_gib:g}")
        missing = [each for each in artifacts if not (self._directory / each.name).exists()]
        needed_bytes = sum(each.size_bytes for each in missing) - sum(
            path.lstat().st_size for path in self._directory.glob(f"*{_PARTIAL_SUFFIX}/**/*")
        )
        free_bytes = shutil.disk_usage(self._directory).free
        if missing and needed_bytes + MIN_FREE_BYTES > free_bytes:
            raise OSError(
                f"{self._directory} has {free_bytes >> 20} MiB free, "
                f"expected {needed_bytes + MIN_FREE_BYTES >> 20}"
            )

    async def download_installation(self, installation: Installation) -> None:
        """Download the missing artifacts.

        Raises `OSError` or `CorruptArtifactError`, but waits through any outage of the routers.
        """
        missing, agent = self.list_missing(installation), installation.profile.agent
        total_bytes, done_bytes = sum(each.size_bytes for each in missing), 0
        try:
            for artifact in missing:
                content = b"".join([await self._fetch_chunk(d) for d in artifact.index_chunks])
                index = msgspec.msgpack.decode(content, type=Index)
                partial_path = self._directory / f"{artifact.name}{_PARTIAL_SUFFIX}"
                tree = FileTree(partial_path, index.entries)
                await asyncio.to_thread(tree.create_files)
                for position, digest in enumerate(index.chunks):
                    if hash_chunk(await asyncio.to_thread(tree.read_chunk, position)) != digest:
                        data = await self._fetch_chunk(digest)
                        await asyncio.to_thread(tree.write_chunk, position, data)
                    size_bytes = done_bytes + position * CHUNK_BYTES
                    self.downloaded_percent = 100 * size_bytes // total_bytes
                if agent and artifact == agent.artifact:
                    await _compile_modules(partial_path)
                await asyncio.to_thread(tree.sync_files)
                partial_path.rename(self._directory / artifact.name)
                await asyncio.to_thread(sync_directory, self._directory)
                done_bytes += artifact.size_bytes
        finally:
            self.downloaded_percent = 0
            for client in self._clients:
                await client.aclose()

    async def _fetch_chunk(self, digest: str) -> bytes:
        """Fetch a chunk from each router in turn, so that one alone cannot fail a rollout."""
        corrupt_count, delay_s = 0, 0.5
        while True:
            try:
                data = await self._clients[0].fetch_chunk(digest)
            except CallError as error:
                _logger.warning("chunk not downloaded", extra={"error": str(error)})
                await asyncio.sleep(self._runtime.add_jitter(delay_s))
                delay_s = min(2 * delay_s, _MAX_RETRY_DELAY_S)
            else:
                if data is not None and hash_chunk(data) == digest:
                    return data
                if (corrupt_count := corrupt_count + 1) >= _MAX_CORRUPT_COUNT * len(self._clients):
                    cause = "absent" if data is None else "corrupt"
                    raise CorruptArtifactError(f"chunk {digest} is {cause}")
            self._clients.append(self._clients.pop(0))


async def _compile_modules(directory: Path) -> None:
    """Compile the modules in `directory` to bytecode.

    The agent and the watchdog cannot write here, so each start would compile them again.
    """
    arguments = "-I", "-m", "compileall", "-qq", "-x", _UNUSED_MODULES, directory
    process = await asyncio.create_subprocess_exec("nice", sys.executable, *arguments)
    await process.wait()
