"""Keeps the newest trust list across restarts, on a router that a push has missed."""

import contextlib
import logging
from pathlib import Path

from hearthline.protocol.files import update_private_file
from hearthline.protocol.trust import TrustStore

_logger = logging.getLogger(__name__)


def attach_trust_cache(trust: TrustStore, path: Path) -> None:
    """Merge the list at `path` into `trust`, and write each later one there."""

    def save_list() -> None:
        try:
            update_private_file(path, trust.content)
        except OSError as error:
            _logger.warning("trust list not saved", extra={"error": str(error)})

    # The file can be missing, or from a fleet with another root.
    with contextlib.suppress(OSError, ValueError):
        trust.merge_list(path.read_bytes())
    trust.listeners.append(save_list)
