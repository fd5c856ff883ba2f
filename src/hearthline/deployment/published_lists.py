"""Keeps a copy of each published trust list outside its authority's directory.

A restored backup of that directory lacks the later revocations. A fleet file's output directory
has them too, but the `credentials` commands have no such directory.
"""

import contextlib
import logging
from collections.abc import Iterator, Sequence
from pathlib import Path

from cryptography import x509

from hearthline.protocol.files import update_private_file
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.pki.trust import TRUST_FILE

_logger = logging.getLogger(__name__)


@contextlib.contextmanager
def track_published_lists(directories: Sequence[Path], copy_directory: Path) -> Iterator[None]:
    """Merge the copies into each authority of `directories`, and update them after the block."""
    for authority in map(Authority.load, directories):
        for path in _list_copy_paths(authority, copy_directory):
            with _log_file_error(path):
                if path.exists():
                    authority.merge_trust_list(path)
    yield
    for authority in map(Authority.load, directories):
        if (list_path := authority.directory / TRUST_FILE).exists():
            for path in _list_copy_paths(authority, copy_directory):
                with _log_file_error(path):
                    update_private_file(path, list_path.read_bytes())


def _list_copy_paths(authority: Authority, copy_directory: Path) -> list[Path]:
    """Return one path for each root, so that a backup from before a rotation finds its copy."""
    keys = (root.public_key() for root in authority.list_roots())
    key_ids = (x509.SubjectKeyIdentifier.from_public_key(key).digest.hex() for key in keys)
    return [copy_directory / f"trust-{key_id}.json" for key_id in key_ids]


@contextlib.contextmanager
def _log_file_error(path: Path) -> Iterator[None]:
    """A user without a writable home directory must still be able to revoke."""
    try:
        yield
    except OSError as error:
        _logger.warning("the trust list's copy %s is unusable: %s", path, error)
