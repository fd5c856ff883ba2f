"""Gives an SDK's automatic retry the turn whose call has ended without returning it.

Such a retry has no idempotency key, and says only that an earlier try has failed. An equal body
proves nothing, because a user can say "yes" twice. So a blocking turn without a key is listed as
an `OpenCall`, and only the call that claims it in the document returns it. The turn's own call does
so with the append. See journal/owed-conversation-work.md.
"""

import asyncio

from hearthline.journal.records import Outcome
from hearthline.protocol.errors import RequestError
from hearthline.registry.key_proofs import KeyProof
from hearthline.router import failures
from hearthline.router.api.conversations.access import APPEND_TIMEOUT_S
from hearthline.router.api.conversations.document import Document, OpenCall
from hearthline.router.api.conversations.store import DocumentStore
from hearthline.router.requests.interfaces import RequestService
from hearthline.runtime import Runtime

_POLL_INTERVAL_S = 0.25
_POLL_COUNT = 8
"""The turn's own call has this many intervals to claim it first."""
_CLAIM_ID_BYTES = 8


def get_max_age_s(call: OpenCall) -> float:
    """Return how long after a turn's end a retry may arrive.

    A call that cannot append its turn discloses the ID after `APPEND_TIMEOUT_S`, without a write.
    """
    return 60.0 if call.has_failed else 0.8 * APPEND_TIMEOUT_S


async def claim_open_turn(
    service: RequestService,
    runtime: Runtime,
    store: DocumentStore,
    tenant: str,
    response_id: str,
    key: KeyProof,
    min_end_at: float,
) -> Outcome | None:
    """Wait for the turn's end. Return it, unless it has failed or another call has claimed it."""
    if service.is_in_lost_metro(response_id):
        return None
    try:
        outcome = await service.fetch(tenant, response_id, None, key)
    except RequestError as error:
        if failures.is_absence(error) or failures.is_damage(error):
            return None
        raise
    if outcome.failure or outcome.finished_at < min_end_at:
        return None
    for _ in range(_POLL_COUNT):
        await asyncio.sleep(_POLL_INTERVAL_S)
        if (await store.load_document()).get_claim_id(response_id) != b"":
            return None
    claim_id = runtime.generate_secret(_CLAIM_ID_BYTES)

    def claim_turn(document: Document) -> Document:
        return document.claim_for_retry(response_id, claim_id)

    document = await store.update_document(claim_turn)
    return outcome if document.get_claim_id(response_id) == claim_id else None
