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
from hearthline.router.api.conversations.document import Document
from hearthline.router.api.conversations.store import DocumentStore
from hearthline.router.requests.interfaces import RequestService
from hearthline.runtime import Runtime

_MAX_AGE_S = 60.0
"""The time after a turn's end in which a retry can claim it."""
_POLL_INTERVAL_S = 0.25
_POLL_COUNT = 8
"""The turn's own call has this many intervals to claim it first."""
_CLAIM_ID_BYTES = 8


async def claim_open_turn(
    service: RequestService,
    runtime: Runtime,
    store: DocumentStore,
    tenant: str,
    response_id: str,
    key: KeyProof,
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
    if outcome.failure or runtime.get_wall_time() > outcome.finished_at + _MAX_AGE_S:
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
