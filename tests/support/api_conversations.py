"""Stored conversations on the scripted service."""

import contextlib
import json

from hearthline.journal.records import Mode, Outcome, RequestInfo
from hearthline.protocol.request_ids import SECRET_BYTES, format_request_id, parse_metro
from hearthline.router.api.responses.conversations import Conversation
from hearthline.router.api.responses.input_items import translate_item
from hearthline.router.requests.interfaces import PartialOutput
from tests.support.api import MODEL, USAGE, build_text_events


class Responses:
    """A `TurnReader` with outcomes and copies in memory."""

    hold_read_slot = contextlib.nullcontext

    def __init__(self):
        self.outcomes, self.copies, self.read_count = {}, {}, 0

    def check_budget(self):
        pass

    def get_wall_time(self):
        return 0.0

    async def read_state(self, response_id):
        self.read_count += 1
        if isinstance(state := self.outcomes[response_id], RequestInfo):
            return PartialOutput(state, 1, ["partial"])
        return state

    async def read_copy(self, response_id, root_id):
        return self.copies.get((parse_metro(response_id), root_id), b"")

    async def add_turn(self, parent_id, items, metro="east"):
        """Return the ID, which is also the answer, and the texts that the engine gets."""
        conversation = Conversation(parent_id, items, self)
        texts = [translate_item(item, "")["content"] for item in await conversation.resolve_items()]
        for member_id, content in conversation.encode_copies().items():
            self.copies[parse_metro(member_id), conversation.root_id] = content
        secret = len(self.outcomes).to_bytes(SECRET_BYTES)
        response_id = format_request_id(metro, 0.0, secret, "tenant")
        self.outcomes[response_id] = Outcome(
            RequestInfo(response_id, "tenant", MODEL, 0.0, 800, Mode.BLOCKING),
            attempt=1,
            node_id="node",
            finished_at=0.0,
            events=build_text_events(response_id),
            usage=json.dumps(USAGE).encode(),
            conversation_state=conversation.encode_turn(),
            retention_s=10**10,
        )
        return response_id, texts


def build_question(text):
    return {"role": "user", "content": text}
