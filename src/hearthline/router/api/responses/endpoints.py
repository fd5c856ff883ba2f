"""The Responses API's part of the shared handlers."""

from typing import Any

import msgspec
from aiohttp import web

from hearthline.journal.records import Outcome, RequestInfo
from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.api.endpoints import Endpoints
from hearthline.router.api.inputs import RetrieveQuery
from hearthline.router.api.parsing import ParsedRequest
from hearthline.router.api.responses.rendering import (
    ResponsesRenderer,
    render_outcome,
    render_response,
)
from hearthline.router.api.responses.translation import translate_request
from hearthline.router.requests.interfaces import Cursor


class ResponsesEndpoints(Endpoints):
    path = "/v1/responses"
    deleted_object = "response.deleted"

    def _parse_request(self, fields: dict[str, Any]) -> ParsedRequest:
        return translate_request(fields)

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
        self, tenant: str, request_id: str, wait_s: float | None
    ) -> RequestInfo | Outcome:
        """Clients poll this until `status` is final, so it answers 200 in every state."""
        try:
            return await self._service.fetch(tenant, request_id, wait_s or 0)
        except RequestError as error:
            if error.failure.code != failures.PENDING.code:
                raise
        return await self._service.describe(tenant, request_id)

    async def _create_fetch_response(self, state: RequestInfo | Outcome) -> web.Response:
        return await self._create_state_response(state)
