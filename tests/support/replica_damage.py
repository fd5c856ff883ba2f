"""Damages and rolls back the disks of real replicas."""

import asyncio
import contextlib
import os
import sys

import pytest

from hearthline.store.interface import StoreUnavailableError, Transaction
from tests.support.journal import (
    WITNESS_DELAY_S,
    ReplicaGroup,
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


async def store_value(group, load, name, has_checksum=False):
    """Return a random value of `b"key"`, and the database of replica `name` that now holds it."""
    # A store would split a value whose first byte is a format version.
    value, path = b"v" + os.urandom(31), group.directory / name / "etcd/member/snap/db"
    if has_checksum:
        await wait_for_result(lambda: load.store.transact(Transaction(puts=[(b"key", value)])))
    else:
        await group.put_without_checksum(b"key", value)
    await load.wait_for_writes(100)  # Later commits then leave its page alone.
    await wait_for_result(lambda: value in path.read_bytes())
    await asyncio.sleep(WITNESS_DELAY_S)
    return value, path


@pytest.fixture
async def start_lagging_group(tmp_path):
    """Return an async function that starts a group in which `c` needs a snapshot from `a`."""

    def list_snapshots():
        return set((tmp_path / "a/etcd/member/snap").glob("*.snap"))

    async def start(has_checksum, does_c_have_value=True):
        group = stack.enter_context(contextlib.closing(ReplicaGroup(tmp_path, 3)))
        group.commands["a"] = NO_PERIODIC_CHECKS_COMMAND
        group.wrap_etcd("a", 'set -- "$@" --snapshot-count=50')
        await group.bootstrap()
        load = await start_router_load(group, max_delay_s=0)
        stack.push_async_callback(load.close)
        if not does_c_have_value:
            group.kill("c")
        value, path = await store_value(group, load, "a", has_checksum)
        if does_c_have_value:
            await group.read_replica("c", b"key")
            await wait_for_result(
                lambda: value in (tmp_path / "c/etcd/member/snap/db").read_bytes()
            )
            group.kill("c")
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
