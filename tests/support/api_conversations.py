"""Stored conversations on the scripted service."""

import json

from msgspec.structs import replace

from hearthline.journal.records import HISTORY_MARGIN_FRACTION, Mode, Outcome, RequestInfo
from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.api.responses.conversations import (
    Conversation,
)
from hearthline.router.api.responses.input_items import translate_item
from hearthline.router.requests.interfaces import PartialOutput
from tests.support.api import MODEL, USAGE, build_text_events

RETENTION_S = 3600
MARGIN_S = HISTORY_MARGIN_FRACTION * RETENTION_S


class Responses:
    """Outcomes that expire as early as the journal allows."""

    def __init__(self):
        self.outcomes, self.now, self.read_count = {}, 0.0, 0

    async def read_state(self, response_id):
        self.read_count += 1
        if isinstance(self.outcomes[response_id], RequestInfo):
            return PartialOutput(self.outcomes[response_id], 1, ["req_"])
        if self.now > self.outcomes[response_id].finished_at + RETENTION_S + MARGIN_S:
            raise RequestError(failures.EXPIRED)
        return self.outcomes[response_id]

    async def add_turn(self, parent_id, items):
        """Return the ID, which is also the answer, and the texts that the engine gets."""
        conversation = Conversation(parent_id, items, self.read_state)
        texts = [translate_item(item, "")["content"] for item in await conversation.resolve_items()]
        response_id = f"req_{len(self.outcomes)}"
        self.outcomes[response_id] = Outcome(
            RequestInfo(response_id, "tenant", MODEL, self.now, 800, Mode.BLOCKING),
            attempt=1,
            node_id="node",
            finished_at=self.now,
            events=build_text_events(response_id),
            usage=json.dumps(USAGE).encode(),
            history=conversation.encode_history(self.now, MARGIN_S, None),
        )
        return response_id, texts


def build_question(text):
    return {"role": "user", "content": text}


async def encode_turn_after_skew(journal_time_s):
    """Return the history of a turn whose parent is from journal time 0, but of no wall age."""
    responses = Responses()
    parent_id, _ = await responses.add_turn(None, [build_question("first")])
    outcome = responses.outcomes[parent_id]
    info = replace(outcome.info, created_journal_s=0.0)
    responses.outcomes[parent_id] = replace(outcome, info=info)
    conversation = Conversation(parent_id, [], responses.read_state)
    await conversation.resolve_items()
    return conversation.encode_history(responses.now, MARGIN_S, None, journal_time_s)
