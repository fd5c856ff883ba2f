"""The Responses API's part of the shared handlers."""

from typing import Any

import msgspec

from hearthline.journal.records import HISTORY_MARGIN_FRACTION, Outcome, RequestInfo
from hearthline.protocol.errors import RequestError
from hearthline.protocol.request_ids import parse_metro
from hearthline.protocol.validation import decode_object
from hearthline.router import failures
from hearthline.router.api.connection import Request
from hearthline.router.api.endpoints import BuildSubmission, Endpoints, hold_state
from hearthline.router.api.inputs import RetrieveQuery
from hearthline.router.api.response import Response
from hearthline.router.api.responses.conversations import Conversation
from hearthline.router.api.responses.rendering import (
    ResponsesRenderer,
    render_outcome,
    render_response,
)
from hearthline.router.api.responses.translation import (
    ResponsesOptions,
    parse_options,
    translate_request,
)
from hearthline.router.requests.interfaces import Cursor, Submission


class ResponsesEndpoints(Endpoints):
    path = "/v1/responses"
    deleted_object = "response.deleted"

    async def _parse_request(
        self, request: Request, tenant: str, build: BuildSubmission
    ) -> tuple[Submission, bool]:
        async def read_state(response_id: str) -> RequestInfo | Outcome:
            hold_state(request, state := await self._service.describe(tenant, response_id))
            return state

        def parse_body(body: bytes) -> tuple[dict[str, Any], ResponsesOptions, Conversation]:
            options = parse_options(fields := decode_object(body))
            items = options.list_items()
            return fields, options, Conversation(options.previous_response_id, items, read_state)

        connection = request.connection
        fields, options, conversation = connection.parse_body(parse_body)
        items = await conversation.resolve_items()

        def build_submission() -> tuple[Submission, bool]:
            is_sequential = not self._service.has_format_1
            parsed = translate_request(fields, options, items, has_sequential_items=is_sequential)
            parsed.metro = parse_metro(next(iter(conversation.source_ids), ""))
            if options.store is not False:
                margin_s = HISTORY_MARGIN_FRACTION * self._service.retention_s
                wall_time = self._runtime.get_wall_time()
                parsed.history = conversation.encode_history(wall_time, margin_s)
            return build(fields, parsed)

        submission, is_streaming = connection.run_parser(build_submission)
        if conversation.source_ids:
            connection.replace_held_bytes(len(submission.prompt.body))
        return submission, is_streaming

    def _create_cursor(self, query: RetrieveQuery) -> Cursor:
        return Cursor(query.attempt)

    def _create_renderer(self, info: RequestInfo, starting_after: int) -> ResponsesRenderer:
        return ResponsesRenderer(info, starting_after)

    async def _encode_completion(self, outcome: Outcome) -> bytes:
        return msgspec.json.encode(await render_outcome(outcome))

    async def _encode_state(self, state: RequestInfo | Outcome) -> bytes:
        if isinstance(state, Outcome):
            return await self._encode_completion(state)
        return msgspec.json.encode(render_response(state))

    async def _fetch_state(
        self, tenant: str, request_id: str, wait_s: float
    ) -> RequestInfo | Outcome:
        """Clients poll this until `status` is final, so it answers 200 in every state."""
        try:
            return await self._service.fetch(tenant, request_id, wait_s)
        except RequestError as error:
            if error.failure.code != failures.PENDING.code:
                raise
        return await self._service.describe(tenant, request_id)

    async def _create_fetch_response(self, state: RequestInfo | Outcome) -> Response:
        return await self._create_state_response(state)
