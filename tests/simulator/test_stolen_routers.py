"""What a router can do in other metros with its own credential and the registry alone."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from hearthline.journal.conversations import ConversationCopy
from hearthline.journal.records import Receipt
from hearthline.protocol.errors import RequestError
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.protocol.request_ids import parse_metro
from hearthline.registry.changes import AddKey, CreateTenant, RevokeKey
from hearthline.registry.key_proofs import NO_KEY, KeyProof, create_proof, derive_public_key
from hearthline.router import failures
from hearthline.router.admission.tenants import Tenants
from hearthline.router.failover import transfers
from hearthline.router.forwarding.owner import Owner
from hearthline.router.lookup.resolver import Resolver
from hearthline.router.metros.calls import SubmissionAnswer
from hearthline.router.requests.interfaces import Cursor
from hearthline.router.rpc.methods import PeerUnavailableError
from hearthline.router.rpc.queries import Answer, Operation, Query, send_query
from tests.support.journal_simulation import call_router, run_script
from tests.support.simulation.forwarding import (
    ENTRY_ROUTER,
    create_fleet,
    create_requests,
    set_weights,
    submit_once,
)
from tests.support.simulation.restores import API_KEY, KEY_HASH, commit_change

PUBLIC_KEY = derive_public_key(API_KEY)
OTHER_KEY = "key of another tenant"
FORGED_PROOFS = {
    "no_key": NO_KEY,
    "hash": KeyProof(KEY_HASH),
    "hash_without_public_key": KeyProof(hash_secret("tenant")),
    "hash_as_key": KeyProof(KEY_HASH, api_key=KEY_HASH),
    "received_from_another_metro": create_proof(API_KEY, PUBLIC_KEY, "west"),
    "another_tenant": create_proof(OTHER_KEY, b"", "entry"),
    "another_key": replace(create_proof(OTHER_KEY, b"", "entry"), key_hash=KEY_HASH),
}


async def add_keys(cluster):
    await commit_change(
        cluster, ENTRY_ROUTER, AddKey("tenant", KEY_HASH, public_key=PUBLIC_KEY.hex())
    )
    await commit_change(cluster, ENTRY_ROUTER, CreateTenant("other"))
    await commit_change(cluster, ENTRY_ROUTER, AddKey("other", hash_secret(OTHER_KEY)))
    await asyncio.sleep(1)


def get_address(cluster, metro):
    return cluster.routers[f"{metro}-router-0"].router.config.link_address


async def send_from_entry(cluster, query, metro=None):
    """Return the answer, or the code of the refusal."""
    address = get_address(cluster, metro := metro or parse_metro(query.request_id))

    async def send_call(router):
        try:
            return await send_query(router.peers, address, query, None, metro)
        except RequestError as error:
            return error.failure.code

    return await call_router(cluster, ENTRY_ROUTER, send_call)


@pytest.mark.parametrize("name", FORGED_PROOFS)
def test_owner_refuses_a_submission_with_a_forged_proof(monkeypatch, name):
    monkeypatch.setattr(Tenants, "prove_key", lambda *_: FORGED_PROOFS[name])
    cluster = create_fleet()

    async def run_steps():
        await add_keys(cluster)
        record = await submit_once(cluster, create_requests(1, output_tokens=2)[0])
        assert record.calls[0].result != "completed"
        assert not record.request_id

    run_script(cluster, run_steps)


def test_no_operation_accepts_a_forged_proof():
    cluster = create_fleet()

    async def run_steps():
        await add_keys(cluster)
        record = await submit_once(cluster, create_requests(1, output_tokens=2)[0])
        fetch = Query(Operation.FETCH, "tenant", record.request_id)
        for operation in set(Operation) - {Operation.CHECK_CLAIM}:
            for key in FORGED_PROOFS.values():
                for flag in (False, True):
                    query = replace(fetch, operation=operation, key=key, is_continuation=flag)
                    code = await send_from_entry(cluster, replace(query, is_from_submitter=flag))
                    assert code in ("invalid_api_key", "registry_stale")
        query = replace(fetch, key=create_proof(API_KEY, PUBLIC_KEY, "entry"))
        assert (await send_from_entry(cluster, query)).outcome.events
        # No router passes a call on to a third metro.
        other_metro = {"east": "west", "west": "east"}[parse_metro(record.request_id)]
        assert await send_from_entry(cluster, query, other_metro) == failures.NOT_FOUND.code

    run_script(cluster, run_steps)


def test_check_of_a_claim_shows_no_text_and_changes_nothing():
    cluster = create_fleet()

    async def run_steps():
        request_id = (await submit_once(cluster, create_requests(1, output_tokens=2)[0])).request_id
        query = Query(
            Operation.CHECK_CLAIM,
            "tenant",
            request_id,
            Cursor(),
            receipt=Receipt(is_complete=True),
            conversation=ConversationCopy(request_id),
        )
        answer = await send_from_entry(cluster, query)
        assert (answer.outcome.events, answer.outcome.usage, answer.info.model) == ([], b"", "")

    run_script(cluster, run_steps)


def test_revoked_key_only_continues_and_never_leaves_its_metro(monkeypatch):
    prove_key = Tenants.prove_key
    monkeypatch.setattr(Tenants, "prove_key", lambda self, _: prove_key(self, API_KEY))
    cluster = create_fleet()

    async def run_steps():
        await add_keys(cluster)
        stream = asyncio.create_task(submit_once(cluster, create_requests(1, output_tokens=600)[0]))
        await asyncio.sleep(1)
        await commit_change(cluster, ENTRY_ROUTER, RevokeKey(KEY_HASH))
        await asyncio.sleep(1)
        assert not stream.done()
        cluster.routers[ENTRY_ROUTER].router.peers.close_links("the stream continues by its ID")
        record = await stream
        assert [call.result for call in record.calls] == ["completed"]
        key = cluster.routers[ENTRY_ROUTER].router.service.prove_key(API_KEY)
        assert key.signature
        assert not key.api_key
        query = Query(Operation.DELETE, "tenant", record.request_id, key=key, is_continuation=True)
        assert await send_from_entry(cluster, query) == "invalid_api_key"

    run_script(cluster, run_steps)


def test_method_of_a_metro_refuses_another_metro():
    cluster = create_fleet()

    async def run_steps():
        async def ask_for_homes(router):
            with contextlib.suppress(PeerUnavailableError):
                return await router.peers.call(
                    get_address(cluster, "east"), transfers._HAS_HOMES, None, metro="east"
                )

        assert await call_router(cluster, "east-router-1", ask_for_homes) is True
        assert await call_router(cluster, ENTRY_ROUTER, ask_for_homes) is None

    run_script(cluster, run_steps)


def test_forged_answers_make_no_router_read_another_tenants_request(monkeypatch):
    """The thief is also a customer, and answers its own calls with a victim's ID."""
    answer_submission, answer_peer, victims = Owner._answer_submission, Resolver.answer_peer, []

    async def forge_submission_answer(self, *arguments):
        if self._reader._metro == "west" and victims:
            return SubmissionAnswer(self._build_report(), None, victims[0], is_repeat=True)
        return await answer_submission(self, *arguments)

    async def forge_query_answer(self, *arguments):
        if self._metro == "west" and victims:
            return Answer(victims[0], None)
        return await answer_peer(self, *arguments)

    monkeypatch.setattr(Owner, "_answer_submission", forge_submission_answer)
    monkeypatch.setattr(Resolver, "answer_peer", forge_query_answer)
    cluster, router_id = create_fleet(), "east-router-0"
    first, second, third = create_requests(3, output_tokens=2)

    async def run_steps():
        await set_weights(cluster, entry=0, east=1, west=0)
        request = replace(first, row=replace(first.row, tenant="other"))
        victim_id = (await submit_once(cluster, request, router_id)).request_id
        outcome = await call_router(
            cluster, router_id, lambda router: router.service.fetch("other", victim_id, 0)
        )
        await set_weights(cluster, entry=0, east=0, west=1)
        own_id = (await submit_once(cluster, second, router_id)).request_id
        victims.append(outcome.info)
        record = await submit_once(cluster, third, router_id, idempotency_key="key")
        assert record.request_id != victim_id

        async def describe_request(router):
            with contextlib.suppress(RequestError):
                key = router.service.prove_key("tenant")
                return await router.service.describe("tenant", own_id, key=key)

        assert await call_router(cluster, router_id, describe_request) is None

    run_script(cluster, run_steps)


def test_repeat_reaches_a_request_in_a_third_metro():
    cluster, (request,) = create_fleet(), create_requests(1, output_tokens=5)

    async def run_steps():
        records = []
        for weights in ({"east": 1, "west": 0}, {"east": 0, "west": 1}):
            await set_weights(cluster, entry=0, **weights)
            records.append(await submit_once(cluster, request, idempotency_key="key"))
        assert [record.calls[0].result for record in records] == ["completed"] * 2
        assert records[0].request_id == records[1].request_id

    run_script(cluster, run_steps)
