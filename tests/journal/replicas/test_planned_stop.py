"""SIGTERM stops a replica only when the others can serve without it."""

import os
import signal

from hearthline.store.witness.messages import Phase
from tests.support.journal import assert_recovered
from tests.support.waiting import wait_for_result


def request_stop(group, *names, stop_signal=signal.SIGTERM):
    for name in names:
        os.kill(group.processes[name].pid, stop_signal)


def list_stopped_names(group):
    return [name for name, process in group.processes.items() if process.poll() is not None]


async def test_two_stops_at_once_keep_a_majority(start_group):
    group, load = await start_group()
    request_stop(group, "a", "b")
    (first_name,) = await wait_for_result(lambda: list_stopped_names(group))
    (second_name,) = {"a", "b"} - {first_name}
    await group.wait_for_phase(second_name, Phase.VOTER, "waiting to stop")
    await load.wait_for_writes()
    assert group.processes[first_name].wait() == 0
    group.start(first_name)
    await wait_for_result(lambda: list_stopped_names(group) == [second_name])
    assert (await group.fetch_status(first_name)).phase is Phase.VOTER
    group.start(second_name)
    await assert_recovered(group, load)


async def test_stop_of_every_replica_does_not_wait(start_group):
    group, _ = await start_group()
    request_stop(group, "a")
    await wait_for_result(lambda: list_stopped_names(group))
    request_stop(group, "b")
    await group.wait_for_phase("b", Phase.VOTER, "waiting to stop")
    request_stop(group, "c")
    await wait_for_result(lambda: list_stopped_names(group) == group.names)
    assert "waiting to stop" not in (group.directory / "c.log").read_text()


async def test_interrupt_ends_the_wait(start_group):
    group, _ = await start_group()
    group.wrap_etcd("a", "exit 1")
    group.kill("a")
    group.start("a")  # It answers but never votes, so a stop waits.
    await wait_for_result(lambda: group.fetch_status("a"))
    request_stop(group, "b")
    await group.wait_for_phase("b", Phase.VOTER, "waiting to stop")
    request_stop(group, "b", stop_signal=signal.SIGINT)
    await wait_for_result(lambda: list_stopped_names(group) == ["b"])
    assert '"reason": "stopping"' not in (group.directory / "b.log").read_text()
