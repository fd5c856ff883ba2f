"""A paused etcd takes no part in an election, although its supervisor answers."""

import os
import signal
import sys

from hearthline.store.witness.messages import Phase
from tests.support.journal import assert_recovered

NO_ELECTION_TIMEOUT_COMMAND = (
    sys.executable,
    "-c",
    "import runpy, hearthline.replica.rules as rules;"
    "rules.ELECTION_TIMEOUT_S = 3600;"
    "runpy.run_module('hearthline', run_name='__main__')",
)


async def test_start_does_not_await_an_election_that_needs_a_paused_etcd(start_group):
    group, load = await start_group(commands={"b": NO_ELECTION_TIMEOUT_COMMAND})
    await load.wait_for_writes(200)
    etcd_pid = (await group.fetch_status("a")).etcd_pid
    os.kill(etcd_pid, signal.SIGSTOP)
    group.kill("b")
    group.start("b")
    await group.wait_for_phase("b", Phase.VOTER)
    os.kill(etcd_pid, signal.SIGCONT)
    await assert_recovered(group, load)
