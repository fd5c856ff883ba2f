"""Opens an embedded journal."""

import contextlib
import shutil
import subprocess
import sys

import pytest

from hearthline.store.sqlite.store import SqliteStore

QUOTA_BYTES = 1 << 30


@contextlib.asynccontextmanager
async def open_journal(path):
    store = await SqliteStore.open(path, QUOTA_BYTES)
    try:
        yield store
    finally:
        await store.close()


def run_on_small_disk(tmp_path, python_source):
    """Return the output of `python_source`, whose argument is a directory on a disk of 6 MiB."""
    command = [shutil.which("unshare") or "false", "--map-root-user", "--mount", "sh", "-c"]
    mount = 'mount -t tmpfs -o size=6m tmpfs "$0"'
    if subprocess.run([*command, mount, tmp_path], check=False).returncode:
        pytest.skip("a small disk needs a mount namespace")
    script = f'{mount} && exec "$1" -c "$2" "$0"'
    arguments = [*command, script, tmp_path, sys.executable, python_source]
    return subprocess.check_output(arguments, text=True)
