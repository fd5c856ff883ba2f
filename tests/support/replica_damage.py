"""Damages and rolls back the disks of real replicas."""

import asyncio
import contextlib
import os
import re
import signal
import struct
import sys

import pytest

from hearthline.store.checksums import add_checksum
from hearthline.store.interface import ABSENT, StoreUnavailableError, Transaction
from tests.support.journal import (
    BLOCK_BYTES,
    WITNESS_DELAY_S,
    ReplicaGroup,
    corrupt_value,
    start_router_load,
)
from tests.support.waiting import wait_for_result


def create_supervisor_command(check_interval_s):
    return (
        sys.executable,
        "-c",
        "import runpy, hearthline.replica.member as member;"
        f"member.DATA_CHECK_INTERVAL_S = {check_interval_s};"
        "member._DATA_CHECK_INTERVAL_FACTOR = 1;"
        "runpy.run_module('hearthline', run_name='__main__')",
    )


FREQUENT_CHECKS_COMMAND = create_supervisor_command(check_interval_s=1)
NO_PERIODIC_CHECKS_COMMAND = create_supervisor_command(check_interval_s=3600)


async def wait_for_durable_index(group, name):
    """Return once the replica has recorded that its log holds every earlier commit."""
    for _ in range(3):
        position = (await group.fetch_status(name)).position

        async def has_advanced(position=position):
            return (await group.fetch_status(name)).position != position

        await wait_for_result(has_advanced)
    await asyncio.sleep(WITNESS_DELAY_S)


async def store_value(group, load, name):
    """Return a random value of `b"KEY"`, and the database of replica `name` that now holds it."""
    value, path = os.urandom(32), group.directory / name / "etcd/member/snap/db"
    create = Transaction([(b"KEY", ABSENT)], [(b"KEY", value)])  # A late copy changes nothing.
    await wait_for_result(lambda: load.store.transact(create))
    await load.wait_for_writes(100)  # Later commits then leave its page alone.
    await wait_for_result(lambda: value in path.read_bytes())
    await asyncio.sleep(WITNESS_DELAY_S)
    return value, path


def forge_value(database_path, value):
    """Replace `value` and its checksum, so that only a comparison of replicas shows the damage."""
    corrupt_value(database_path, add_checksum(b"KEY", value), add_checksum(b"KEY", value[::-1]))


def corrupt_revision(database_path, value):
    """Flip a bit of the revision that etcd stores with `value`, which a running etcd sees too."""
    varint = rb"[\x80-\xff]*[\0-\x7f]"
    pattern = rb"KEY\x10%b\x18(%b)\x20\x01\x2a.%b" % (varint, varint, re.escape(value))
    with database_path.open("r+b") as file:
        matches = list(re.finditer(pattern, file.read(), re.DOTALL))
        assert matches
        for match in matches:
            file.seek(match.start(1))
            file.write(bytes([match[1][0] ^ 1]))


def remove_entry(database_path, value):
    """Lower the entry count of the page that has `value`, so that it ends before that entry."""
    with database_path.open("r+b") as file:
        for match in re.finditer(re.escape(value), content := file.read()):
            page_start, index = match.start() // BLOCK_BYTES * BLOCK_BYTES, 0
            while struct.unpack_from("<Q", content, page_start) != (page_start // BLOCK_BYTES,):
                page_start -= BLOCK_BYTES  # The value is on an overflow page.
            while True:
                offset = page_start + 16 * (index + 1)
                if offset + sum(struct.unpack_from("<4x3I", content, offset)) > match.start():
                    break
                index += 1
            file.seek(page_start + 10)
            file.write(index.to_bytes(2, "little"))


@pytest.fixture
async def start_lagging_group(tmp_path):
    """Return an async function that starts a group in which `c` needs a snapshot from `a`."""

    def list_snapshots():
        return set((tmp_path / "a/etcd/member/snap").glob("*.snap"))

    async def start(does_c_have_value=True, stop_signal=signal.SIGKILL):
        def stop_c():
            if stop_signal == signal.SIGKILL:
                group.kill("c")
            group.send_signal("c", stop_signal)

        group = stack.enter_context(contextlib.closing(ReplicaGroup(tmp_path, 3, has_tls=True)))
        group.commands["a"] = NO_PERIODIC_CHECKS_COMMAND
        group.wrap_etcd("a", 'set -- "$@" --snapshot-count=50')
        await group.bootstrap()
        load = await start_router_load(group, max_delay_s=0)
        stack.push_async_callback(load.close)
        if not does_c_have_value:
            stop_c()
        value, path = await store_value(group, load, "a")
        if does_c_have_value:
            await group.read_replica("c", b"KEY")
            await wait_for_result(
                lambda: value in (tmp_path / "c/etcd/member/snap/db").read_bytes()
            )
            stop_c()
        await load.wait_for_writes(100)
        for _ in range(3):  # The first can be for an old index, and the last not yet in the log.
            previous_paths = list_snapshots()
            await wait_for_result(lambda paths=previous_paths: list_snapshots() - paths)
        return group, load, value, path

    async with contextlib.AsyncExitStack() as stack:
        yield start


async def roll_back_unwitnessed(group, load):
    """Start `c`, which lags, and `b`, whose rollback nothing shows. `a` has the last writes."""
    group.kill("c")
    group.back_up_disk("b")
    await load.wait_for_writes(200)
    group.kill("a", "b")
    group.roll_back_etcd("b")
    group.forget_durable_index("b")
    group.start("b", "c")


async def lose_majority_with_stale_disks(group, load, disk):
    """Leave the last writes on `a` alone: `c` missed them, and `b` has an old or empty disk."""
    group.kill("c")
    group.back_up_disk("b")
    await asyncio.sleep(WITNESS_DELAY_S)
    await load.wait_for_writes()
    group.kill("a", "b")
    (group.restore_disk if disk == "old" else group.erase_disk)("b")


async def assert_unavailable(store):
    with pytest.raises(StoreUnavailableError):
        await store.transact(Transaction())


async def write_without_c(group, load):
    group.kill("c")
    group.back_up_disk("b")
    await load.wait_for_writes(200)
    await wait_for_durable_index(group, "a")


def roll_back_b(group):
    group.roll_back_etcd("b")
    group.forget_durable_index("b")
