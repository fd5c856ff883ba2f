"""Any OpenAI-compatible server. The adapters of the known kinds override what differs."""

import contextlib
from collections.abc import Awaitable, Callable, Iterator
from typing import ClassVar, NamedTuple, TypeVar

import msgspec

from hearthline.node.config import DEFAULT_CONTEXT_TOKENS, DEFAULT_SLOTS, EngineConfig
from hearthline.node.engines.chunks import EngineError, TextDelta, decode_chat_chunk
from hearthline.node.engines.gauge import ActivityGauge, fetch_samples
from hearthline.node.engines.sse import SseDecoder
from hearthline.node.http import fetch_body, parse_endpoint
from hearthline.node.interfaces import JsonObject
from hearthline.protocol.capabilities import CAPABILITIES_OF_0_8_0, Capability
from hearthline.protocol.messages import StopReason

QUERY_TIMEOUT_S = 2.0

STREAM_FIELDS = {"stream": True, "stream_options": {"include_usage": True}}
_T = TypeVar("_T")


class EngineLimits(NamedTuple):
    slots: int
    context_tokens: int


class EngineCommand(NamedTuple):
    arguments: list[str]
    environment: dict[str, str]


class CacheSettings(NamedTuple):
    bit_count: int = 0
    """The bits of a value in the KV cache: 8, 16, or 0 for the default of the engine's kind."""
    ram_gib: int = 0
    """The memory for prefixes that the GPU has evicted."""


DEFAULT_CACHE = CacheSettings()


class _ModelMetadata(msgspec.Struct):
    n_vocab: int = 0


class ServedModel(msgspec.Struct):
    id: str
    owned_by: str | None = None
    max_model_len: int | None = None
    meta: _ModelMetadata | None = None


class _ModelList(msgspec.Struct):
    data: list[ServedModel]


class StreamDecoder:
    def decode_chunks(self, received: bytes) -> Iterator[JsonObject | TextDelta | None]:
        """Yield the Chat Completions chunks that `received` completes, and None at the end."""
        raise NotImplementedError

    def has_hidden_output(self) -> bool:
        """Return whether the engine has shown that it generates, without sending output."""
        return False

    def get_prompt_tokens(self) -> int:
        """Return the prompt's length once the engine has reported the end of its prefill, or 0."""
        return 0

    def check_end(self) -> None:
        """Check a complete HTTP response that did not yield None. May raise `EngineError`."""

    def close(self) -> None:
        """Release the request's resources, once the engine has closed or never got the call."""


class ChunkFilter(StreamDecoder):
    """Changes the chunks of another decoder. `ChunkTranslator` validates them only afterwards."""

    def __init__(self, decoder: StreamDecoder) -> None:
        self._decoder = decoder

    def filter_chunk(self, chunk: JsonObject | None) -> Iterator[JsonObject | None]:
        raise NotImplementedError

    def decode_chunks(self, received: bytes) -> Iterator[JsonObject | TextDelta | None]:
        for chunk in self._decoder.decode_chunks(received):
            yield from self.filter_chunk(
                chunk.build_chunk() if isinstance(chunk, TextDelta) else chunk
            )

    def has_hidden_output(self) -> bool:
        return self._decoder.has_hidden_output()

    def get_prompt_tokens(self) -> int:
        return self._decoder.get_prompt_tokens()

    def check_end(self) -> None:
        self._decoder.check_end()

    def close(self) -> None:
        self._decoder.close()


class OpenAiStreamDecoder(StreamDecoder):
    def __init__(self) -> None:
        self._decoder = SseDecoder()

    def decode_chunks(self, received: bytes) -> Iterator[JsonObject | TextDelta | None]:
        for payload in self._decoder.decode_payloads(received):
            if payload:
                yield None if payload == b"[DONE]" else self.decode_payload(payload)

    def decode_payload(self, payload: bytes) -> JsonObject | TextDelta:
        return decode_chat_chunk(payload)


class PreparedCall(NamedTuple):
    body: JsonObject
    decoder: StreamDecoder
    validate_answer: Callable[[], Awaitable[None]] | None = None
    """Raises `EngineError` if the answer that `decoder` has read must not be delivered."""
    is_provisional: bool = False
    """Whether `validate_answer` can fail although the engine works correctly."""


class EngineAdapter:
    """Adapts requests, health checks and limits to a generic server.

    Each known kind subclasses it.
    """

    default_capabilities: ClassVar[frozenset[Capability]] = CAPABILITIES_OF_0_8_0
    """An unknown server gets each request unchanged, and decides about it."""
    chat_path: ClassVar[str] = "/v1/chat/completions"
    default_metric: ClassVar[str | None] = None
    """The `active_requests_metric` of this kind."""
    step_metric: ClassVar[str | None] = None
    """A metric that rises with each step, which generates a token for every call after its prefill.
    """
    hides_prefills: ClassVar[bool] = False
    """Whether a prefill may be running although the gauge does not count it."""
    buffers_calls: ClassVar[bool] = True
    """Whether a request with `tools` may be silent for long, as if the engine buffered a call."""
    defers_cancel: ClassVar[bool] = False
    """Whether the engine finishes a cancelled prefill, so that only its output shows the end."""
    media_miss_message: ClassVar[str | None] = None
    """The error for media that the engine wrongly took to be cached. A repeat then succeeds."""

    def __init__(self, config: EngineConfig) -> None:
        self._config = config
        self._root_url = config.url.rstrip("/")
        self.chat_endpoint = parse_endpoint(self._root_url + self.chat_path)
        self.health_url = self._root_url + config.health_path
        metric = config.active_requests_metric or (config.kind and self.default_metric)
        self.gauge = ActivityGauge(config.url, metric) if metric else None
        """The gauge depends only on `config`, because the watchdog detects no engine's kind."""
        self.capabilities = self.default_capabilities
        """What the engine serves exactly. `fetch_limits` may change it."""
        self.kv_cache_tokens = 0
        """The capacity of a KV cache that the slots share, or 0. `fetch_limits` may change it."""
        self.configured_limits = EngineLimits(
            config.slots or DEFAULT_SLOTS, config.context_tokens or DEFAULT_CONTEXT_TOKENS
        )

    def build_command(self, cache: CacheSettings = DEFAULT_CACHE) -> EngineCommand:
        """Return how to run a managed engine, which always has a `kind`."""
        raise NotImplementedError

    async def recognize_server(self) -> bool:
        """Return whether the server is of this kind, or raise `OSError` or `ValueError`."""
        return True

    async def is_simulated(self) -> bool:
        """Return whether the server belongs to the testbed, and so uses no GPU."""
        with contextlib.suppress(ValueError):
            owners = [model.owned_by or "" for model in await self._fetch_models()]
            return any(owner.startswith("testbed") for owner in owners)
        return False

    def check_health(self, body: bytes) -> None:
        """Raise `ValueError` if `body`, from `health_url`, shows that the engine is not ready."""

    def check_import(self, process_id: int) -> None:
        """Raise `ValueError` if the managed server `process_id` may have an outdated model."""

    async def load_model(self) -> None:
        """Load the model, if the engine does not do so by itself. This draws power."""

    async def fetch_limits(self) -> EngineLimits:
        """Return the limits to offer. Raise `ValueError` if the engine's settings are unusable."""
        return self.configured_limits

    async def fetch_step_count(self, timeout_s: float) -> float:
        """Return the value of `step_metric`, or raise `OSError` or `ValueError`."""
        metric = self.step_metric
        if not (metric and (samples := await fetch_samples(self._root_url, metric, timeout_s))):
            raise ValueError("the engine has no counter of its steps")
        return sum(sample.value for sample in samples)

    def adapt_request(self, request: JsonObject) -> tuple[JsonObject, StreamDecoder]:
        """Return the body for a validated `request`, and the decoder of its response.

        Raise `EngineError` for a request that the engine would answer wrongly.
        """
        return request | self._config.extra_request_fields | STREAM_FIELDS, OpenAiStreamDecoder()

    def needs_preparation(self, request: JsonObject) -> bool:
        """Return whether `request` goes to `prepare_call` instead of `adapt_request`."""
        return False

    async def prepare_call(self, request: JsonObject) -> PreparedCall:
        """Act as `adapt_request`, but it may wait for a worker, or the engine without its GPU."""
        raise NotImplementedError

    def encode_request(self, body: JsonObject) -> bytes:
        """Return the HTTP request for a `body` from `adapt_request` or `prepare_call`."""
        return self.chat_endpoint.encode_post(body)

    def build_cache_reset(self) -> tuple[JsonObject, StreamDecoder] | None:
        """Return the body of a request that overwrites the cached prompt, and its decoder.

        None if the engine separates its cache by `cache_salt`, or if nothing can overwrite it.
        """
        return None

    async def _fetch_json(
        self, path: str, reply_type: type[_T], body: JsonObject | None = None
    ) -> _T:
        content = await fetch_body(self._root_url + path, QUERY_TIMEOUT_S, body)
        try:
            return msgspec.json.decode(content, type=reply_type)
        except (ValueError, RecursionError) as error:
            raise ValueError(f"unexpected reply from {path}: {error}") from error

    async def _has_model_owner(self, owner: str) -> bool:
        return any(model.owned_by == owner for model in await self._fetch_models())

    async def _fetch_models(self) -> list[ServedModel]:
        return (await self._fetch_json("/v1/models", _ModelList)).data


def create_refusal(message: str) -> EngineError:
    return EngineError(message, StopReason.INVALID_REQUEST)


def normalize_seed(request: JsonObject) -> None:
    """Reduce `seed` to a value that llama.cpp obeys.

    llama.cpp takes the low 32 bits of `seed`, and a random seed if all of them are set.
    """
    if "seed" in request:
        request["seed"] %= (1 << 32) - 1


def move_names_to_content(request: JsonObject) -> None:
    """Prefix `name` to user and system messages, for a template that ignores it.

    A model would imitate a prefix in its own messages.
    """
    for message in request["messages"]:
        role, content = message["role"], message.get("content")
        if role in ("user", "system") and message.get("name") not in (None, "", role):
            prefix = f"{message.pop('name')}: "
            match content:
                case str():
                    message["content"] = prefix + content
                case [{"text": str(text)} as part, *others]:
                    message["content"] = [{**part, "text": prefix + text}, *others]
                case _:
                    message["content"] = [{"type": "text", "text": prefix}, *content]
