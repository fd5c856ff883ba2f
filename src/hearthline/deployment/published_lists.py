"""Keeps a copy of each published trust list outside its authority's directory.

A restored backup of that directory lacks the later revocations. A fleet file's output directory
has them too, but the `credentials` commands have no such directory. Another user or machine has no
copy either, and takes the lists from the routers.
"""

import contextlib
import logging
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
from cryptography import x509

from hearthline.protocol.files import update_private_file
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.pki.certificates import encode_certificates, verify_signatures
from hearthline.protocol.pki.trust import TRUST_FILE, TrustList

_AUTHORITY_MARKER_FILE = "has-published-copies"
_COPY_MARKER_SUFFIX = ".custody"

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


def record_copy_location(directory: Path, copy_directory: Path) -> None:
    """Note that the copies in `copy_directory` are now those of the authority in `directory`."""
    with _log_file_error(copy_directory):
        for path in _list_copy_paths(Authority.load(directory), copy_directory):
            update_private_file(path.with_suffix(_COPY_MARKER_SUFFIX), b"")
        update_private_file(directory / _AUTHORITY_MARKER_FILE, b"")


def has_moved(directory: Path, copy_directory: Path) -> bool:
    """Return whether the authority's copies are elsewhere, so that it may be an old backup."""
    paths = _list_copy_paths(Authority.load(directory), copy_directory)
    has_local_copies = any(path.with_suffix(_COPY_MARKER_SUFFIX).exists() for path in paths)
    return (directory / _AUTHORITY_MARKER_FILE).exists() and not has_local_copies


def merge_fetched_lists(directory: Path, lists: Sequence[bytes]) -> None:
    """Merge those of `lists` that the authority in `directory` has signed."""
    authority = Authority.load(directory)
    roots_pem = encode_certificates(authority.list_roots()).decode()
    for content in lists:
        try:
            trust_list = msgspec.json.decode(content, type=TrustList)
            verify_signatures(trust_list.signatures, trust_list.encode_signed_fields(), roots_pem)
        except ValueError:
            continue
        with tempfile.NamedTemporaryFile(suffix=f"-{TRUST_FILE}", buffering=0) as file:
            file.write(content)
            authority.merge_trust_list(Path(file.name))


def _list_copy_paths(authority: Authority, copy_directory: Path) -> list[Path]:
    """Return one path for each root, so that a backup from before a rotation finds its copy."""
    keys = (root.public_key() for root in authority.list_roots())
    key_ids = (x509.SubjectKeyIdentifier.from_public_key(key).digest.hex() for key in keys)
    return [copy_directory / f"trust-{key_id}.json" for key_id in key_ids]


@contextlib.contextmanager
def _log_file_error(path: Path) -> Iterator[None]:
    """Log an `OSError`, because a user without a writable home directory must be able to revoke."""
    try:
        yield
    except OSError as error:
        _logger.warning("the trust list's copy %s is unusable: %s", path, error)
