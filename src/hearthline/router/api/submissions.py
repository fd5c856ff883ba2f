"""Turns a parsed request into the `Submission` that the router runs."""

from collections.abc import Callable
from typing import Any, NamedTuple, NotRequired, TypeAlias, TypedDict

import msgspec
from msgspec.structs import replace

from hearthline.journal.records import Mode, Prompt
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.image_sizes import check_image_sizes
from hearthline.registry.routing import Route, build_route
from hearthline.router.admission.control import check_context
from hearthline.router.api import inputs
from hearthline.router.api.body_hashes import BodyHashes, hash_body
from hearthline.router.api.connection import Request
from hearthline.router.api.handlers import prove_key
from hearthline.router.api.parsing import ParsedRequest, build_engine_request, limit_to_prefill
from hearthline.router.catalogue import Catalogue
from hearthline.router.placement.prompts import build_prompt
from hearthline.router.requests.interfaces import RequestService, Submission

IMAGE_HEADER_LENGTH = 4096
"""How much of an image's URL is decoded. The agent checks it all, after the acknowledgement."""
_MAX_PROMPT_BYTES = 4 * inputs.MAX_BODY_BYTES
_MAX_STORED_INPUT_BYTES = 3 * inputs.MAX_BODY_BYTES // 2
"""The limit on stored input.

With a prompt or an output, it must fit `MAX_FRAME_BYTES`, or a shared link would close.
"""
_ENCODING_TOO_LARGE = Failure(
    413,
    "request_too_large",
    f"After it is encoded again, the request exceeds {_MAX_PROMPT_BYTES} bytes for the engine "
    f"or {_MAX_STORED_INPUT_BYTES} bytes of stored input.",
)
_UNFRAMED_STREAM = Failure(
    400,
    "unsupported_parameter",
    "A stream needs HTTP/1.1: over HTTP/1.0 a broken one would look complete. "
    "Check the HTTP version of any proxy.",
    "stream",
)


class Refusal(NamedTuple):
    """A refusal that depends on the catalogue or stored responses, so a repeat must not get it."""

    failure: Failure
    hashes: BodyHashes
    route: Route
    is_streaming: bool


class _Message(TypedDict):
    """What `build_route` reads."""

    role: str
    content: NotRequired[str | list[dict[str, Any]] | None]


ParseResult: TypeAlias = tuple[Submission, bool] | Refusal
"""The submission, and whether the client asked for a stream."""
BuildSubmission: TypeAlias = Callable[[dict[str, Any], ParsedRequest], ParseResult]


class SubmissionBuilder:
    """Builds the prompt, the route and the body's hashes of each request to the endpoint `path`."""

    def __init__(self, path: str, service: RequestService, catalogue: Catalogue) -> None:
        self._path = path
        self._service = service
        self._catalogue = catalogue

    def build_submission(
        self,
        request: Request,
        tenant: str,
        headers: inputs.CreateHeaders,
        received_at: float,
        waited_s: float,
        fields: dict[str, Any],
        parsed: ParsedRequest,
    ) -> ParseResult:
        """Return the submission, or a `Refusal` if the call may repeat an accepted request."""
        if is_streaming := bool(parsed.options.stream):
            check_framing(request)
        try:
            prompt = self._build_prompt(tenant, parsed)
        except RequestError as error:
            if not (headers.idempotency_key and _has_hashable_messages(parsed)):
                raise
            route = _compute_route(tenant, parsed)
            return Refusal(error.failure, hash_body(self._path, fields), route, is_streaming)
        hashes = hash_body(self._path, fields) if headers.idempotency_key else BodyHashes()
        needs_digest = headers.idempotency_key or self._service.is_forwarding
        submission = Submission(
            tenant=tenant,
            model=parsed.options.model,
            prompt=prompt,
            mode=parsed.mode,
            received_at=received_at,
            waited_s=waited_s,
            deadline_ms=headers.deadline_ms,
            include_usage=parsed.include_usage,
            api_context=parsed.api_context,
            idempotency_key=headers.idempotency_key,
            body_hash=hashes.literal,
            canonical_hash=hashes.canonical,
            key=prove_key(self._service, request),
            route=_compute_route(tenant, parsed) if needs_digest else Route(metro=parsed.metro),
            conversation_state=parsed.conversation_state,
            is_drain_exempt=request.connection.is_reused,
            is_retry=request.call.head.is_retry,
            is_flex=parsed.options.service_tier == "flex",
            is_stored=parsed.options.store is not False,
            is_streamed_background=is_streaming and parsed.mode is Mode.BACKGROUND,
        )
        return submission, is_streaming

    def _build_prompt(self, tenant: str, parsed: ParsedRequest) -> Prompt:
        parsed.options.model = name = self._catalogue.resolve_alias(parsed.options.model)
        model = self._catalogue.get_model(name)
        engine_request = build_engine_request(parsed.chat_fields, model)
        engine_request["model"] = name
        check_image_sizes(engine_request, IMAGE_HEADER_LENGTH)
        if is_prewarm := parsed.options.is_prewarm:
            limit_to_prefill(engine_request)
        body, defaults = msgspec.json.encode(engine_request), msgspec.structs.asdict(model.sampling)
        prompt = build_prompt(tenant, engine_request, body, defaults)
        if is_prewarm:
            prompt = replace(prompt, features=replace(prompt.features, is_prewarm=True))
        stored_bytes = len(parsed.conversation_state) + len(parsed.api_context)
        if len(prompt.body) > _MAX_PROMPT_BYTES or stored_bytes > _MAX_STORED_INPUT_BYTES:
            raise RequestError(_ENCODING_TOO_LARGE)
        if model.context_tokens and (failure := check_context(prompt, model.context_tokens)):
            raise RequestError(failure)
        return prompt


def _has_hashable_messages(parsed: ParsedRequest) -> bool:
    try:
        msgspec.convert(parsed.chat_fields.get("messages"), list[_Message])
    except msgspec.ValidationError:
        return False
    return True


def _compute_route(tenant: str, parsed: ParsedRequest) -> Route:
    options, messages = parsed.options, parsed.sent_messages or parsed.chat_fields["messages"]
    return build_route(tenant, options.model, options.prompt_cache_key, messages, parsed.metro)


def check_framing(request: Request) -> None:
    """Refuse a stream over HTTP/1.0, where a broken one would look complete."""
    if request.call.head.version != "1.1":
        raise RequestError(_UNFRAMED_STREAM)
