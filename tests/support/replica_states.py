"""Replica states and fake endpoints for the supervisor's rules."""

import asyncio
import dataclasses
import itertools
import random

from hearthline.config import load_config
from hearthline.journal.requests import OwnershipLostError
from hearthline.journal.sessions import Member
from hearthline.replica import membership, rules
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.election_timeout import ElectionMonitor
from hearthline.replica.state import Entropy, ReplicaState, create_first_epoch
from hearthline.store import keys
from hearthline.store.etcd.schema import Method, convert_message
from hearthline.store.interface import StoreUnavailableError, Transaction, select_prefix
from hearthline.store.values import encode_value
from tests.support.records import (
    create_journal,
)

MAX_CALL_COUNT = 6
REPLICAS = [
    {"name": name}
    | {
        f"{kind}_address": f"127.0.0.1:{10 * ord(name) + offset}"
        for offset, kind in enumerate(("client", "peer", "supervisor"))
    }
    for name in "abcde"
]


class FakeEndpoint:
    """Applies one call for each release of `permits`."""

    url = "http://etcd"

    def __init__(self, members):
        self.members, self.permits = members, asyncio.Semaphore(0)

    async def call(self, path, message, timeout_s):
        method = next(each for each in Method if each.path == path)
        if method is Method.TRANSACT:
            return method.response_type(responses=[{}]).SerializeToString()
        await self.permits.acquire()
        parameters = convert_message(method.request_type.FromString(message))
        if method is Method.STATUS:
            return method.response_type(header={}).SerializeToString()
        if method is Method.UPDATE_MEMBER:
            if parameters["member_id"] not in self.members:
                raise StoreUnavailableError("etcdserver: member not found")
            self.members[parameters["member_id"]].update(parameters)
        elif method is Method.REMOVE_MEMBER:
            self.members.pop(parameters["member_id"], None)
        elif method is Method.ADD_MEMBER:  # As if the other learner were removed for its silence.
            self.members[100] = {"member_id": 100, **parameters}
        return method.response_type(members=self.members.values()).SerializeToString()


def create_members():
    return {
        index: {
            "member_id": index,
            "name": each["name"],
            "peer_urls": [f"https://{each['peer_address']}"],
        }
        for index, each in enumerate(REPLICAS, 1)
    }


def add_learner(endpoint, name):
    table = {"name": name, "data_directory": "data", "replicas": REPLICAS}
    config = load_config(None, SupervisorConfig, table)
    return membership.add_learner(endpoint, config, f"https://{config.own_replica.peer_address}", 1)


def list_timeouts_ms(samples, current_ms=200, replica_index=0, is_spare=True):
    """The `samples` are 1 s apart."""
    monitor = ElectionMonitor(200, current_ms, replica_index)
    return [monitor.choose_timeout_ms(each, now, is_spare) for now, each in enumerate(samples)]


_wall_times_ms = itertools.count(1)


def draw_entropy():
    wall_time_ms = next(_wall_times_ms)
    return Entropy(random.Random(wall_time_ms).randbytes(35), wall_time_ms)


def create_states():
    epoch = create_first_epoch(0, draw_entropy())
    return [ReplicaState(name).start_generation(epoch, draw_entropy()).add_tick() for name in "abc"]


def decide_action(state, others, **changes):
    view = rules.View(
        replica_count=3,
        has_data=True,
        is_etcd_running=False,
        check=rules.Check.COMPARING,
        uptime_s=0,
        failed_start_count=0,
        reports={other.name: other.build_report(is_voter=True) for other in others},
        router_machines=set(),
        serving_names=set(),
    )
    return rules.decide_action(state, dataclasses.replace(view, **changes))


SESSIONS = select_prefix(keys.SESSION, 10)


async def is_adopted(store, orphan):
    """End the session `a`, and claim its request for `b`."""
    puts = [(keys.SESSION + b"b", encode_value(Member("router", "")))]
    await store.transact(Transaction(puts=puts, deletes=[keys.SESSION + b"a"]))
    try:
        journal = create_journal(store)
        await journal.read_claimed_work(await journal.claim_request(orphan, "b"), 300.0)
    except OwnershipLostError:
        return False
    return True
