"""A burst of large messages between two routers, on real TLS sockets."""

import asyncio
import contextlib
import random

import pytest

from hearthline.journal.records import Mode, Outcome, RequestInfo
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.peer_messages import Method
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.tls_network import TlsNetwork
from hearthline.router.rpc import peers
from hearthline.router.rpc.queries import Answer, Operation, Query
from hearthline.runtime import Runtime
from hearthline.testbed.cluster.ports import LOOPBACK_HOST, PortReservations

PAYLOAD = random.Random(0).randbytes(900_000)
INFO = RequestInfo("req_0", "tenant", "model", 0.0, 800, Mode.BLOCKING)


async def answer_query(query, sink, metro):
    return Answer(INFO, Outcome(INFO, attempt=1, node_id="node", finished_at=0, history=PAYLOAD))


async def echo_payload(payload):
    return payload


@pytest.mark.parametrize("is_query", [True, False])
async def test_burst_of_large_messages_keeps_the_link_open(tmp_path, monkeypatch, is_query):
    monkeypatch.setattr(peers, "_DIAL_TIMEOUT_S", 60)
    identity = Identity(Role.ROUTER, "router", "denver")
    Authority.create(tmp_path).issue_credentials(tmp_path / "router", identity)
    networks, runtime = [TlsNetwork(tmp_path / "router") for _ in range(2)], Runtime()
    caller, callee = (peers.Peers(network, runtime) for network in networks)
    callee.handlers[Method.ADMIN] = echo_payload

    async def fetch_payload(address):
        if not is_query:
            return await caller.invoke(address, Method.ADMIN, PAYLOAD)
        answer = await caller.call(address, Query(Operation.FETCH, "tenant", "req_0"), None)
        return answer.outcome.history

    with contextlib.closing(PortReservations()) as ports:
        address = f"{LOOPBACK_HOST}:{ports.reserve_free_port()}"
        listener = networks[1].listen(
            address, lambda link: callee.accept_link(link, answer_query, lambda *_: None)
        )
        with contextlib.closing(listener):
            calls = (fetch_payload(address) for _ in range(60))
            results = await asyncio.gather(*calls, return_exceptions=True)
            for network in networks:
                await network.abort_connections()
    assert sum(result == PAYLOAD for result in results) == len(results)
