"""The routers' directories on disk, for an agent that starts while its own metro is down."""

import asyncio
import logging
from collections.abc import Callable
from pathlib import Path

import msgspec

from hearthline.protocol.files import write_private_file
from hearthline.protocol.messages import Directory

_FILE_NAME = "directories.json"
_SAVE_INTERVAL_S = 1.0
_logger = logging.getLogger(__name__)


def load_directories(state_directory: Path) -> dict[str, Directory]:
    """Return the saved directories by metro. Routers send them again if the file is unusable."""
    try:
        content = (state_directory / _FILE_NAME).read_bytes()
        return msgspec.json.decode(content, type=dict[str, Directory])
    except (OSError, ValueError):
        return {}


async def save_directories(
    state_directory: Path, get_directories: Callable[[], dict[str, Directory]]
) -> None:
    """Save each change until cancelled. A thread writes, so a slow disk delays no cancel."""
    saved, is_failing = load_directories(state_directory), False
    while True:
        await asyncio.sleep(_SAVE_INTERVAL_S)
        if (directories := get_directories()) == saved:
            continue
        content = msgspec.json.encode(directories)
        try:
            await asyncio.to_thread(write_private_file, state_directory / _FILE_NAME, content)
        except OSError as error:
            if not is_failing:
                _logger.warning("directories not saved", extra={"error": str(error)})
            is_failing = True
        else:
            saved, is_failing = directories, False
