"""Ollama, through its native API. It serves only text, because it has no interface for raw output.

Its OpenAI-compatible endpoint drops old messages from a long chat, and hides errors in a stream.

Ollama ignores `cache_salt`, and a request can neither name a slot nor skip its cache. So it gets
one slot, whose cached prompt the agent overwrites between two tenants.
"""

import contextlib
import re
from collections.abc import Sequence
from typing import Any

import msgspec
import psutil

from hearthline.node.config import EngineConfig
from hearthline.node.engines.generic import (
    DEFAULT_CACHE,
    CacheSettings,
    EngineAdapter,
    EngineCommand,
    EngineLimits,
    StreamDecoder,
)
from hearthline.node.engines.ollama.chat import OllamaStreamDecoder, translate_request
from hearthline.node.engines.reasoning_check import ReasoningCheck
from hearthline.node.http import fetch_body, parse_endpoint
from hearthline.node.interfaces import JsonObject
from hearthline.protocol.capabilities import Capability
from hearthline.protocol.control_tokens import ControlTokens

MISSING_TEMPLATE_ERROR = "Ollama has no chat template"
UNLOADED_MODEL_ERROR = "is not loaded"

_MIN_VERSION = (0, 13)
"""Much older releases ignore `truncate` and `shift`."""
_LOAD_TIMEOUT_S = 300.0
_VOCABULARY_TIMEOUT_S = 30.0
_MAX_VOCABULARY_BYTES = 64 << 20
_CONTROL_TOKEN_TYPE = 3
_SERVE_SCRIPT = r"""
program=$1 model=$2 model_path=$3
shift 3
(
    until "$program" list >/dev/null 2>&1; do sleep 0.2; done
    modelfile=$(mktemp) && printf 'FROM "%s"\n' "$model_path" >"$modelfile"
    output=$("$program" create "$model" --file "$modelfile" 2>&1)
    status=$?
    rm -f "$modelfile"
    [ $status = 0 ] && exit
    printf '%s\n' "$output" | tail -n 1
    digest=$(sha256sum <"$model_path") &&
        "$program" show "$model" --modelfile | grep -q "^FROM .*sha256-${digest%% *}\$" || kill 0
) &
exec "$program" serve "$@"
"""
"""Ollama serves only models of its own store, and imports a file only through a running server.

An import needs space for a copy. If it fails, an earlier import of the same content is served.
"""


class _Version(msgspec.Struct):
    version: str


class _Description(msgspec.Struct):
    capabilities: frozenset[str]
    model_info: dict[str, Any]
    template: str | None = None
    modelfile: str = ""
    modified_at: str = ""

    def has_parser(self) -> bool:
        """Return whether code in Ollama, instead of the template, finds the model's reasoning."""
        is_harmony = self.model_info.get("general.architecture") in ("gptoss", "gpt-oss")
        return is_harmony or "\nPARSER " in self.modelfile

    def drops_messages(self) -> bool:
        """Return whether the template renders only the prompt.

        Ollama imports a file whose chat template it does not recognize with `{{ .Prompt }}`.
        """
        if self.template is None or "\nRENDERER " in self.modelfile:
            return False
        return ".Messages" not in self.template and ".System" not in self.template


class _Vocabulary(msgspec.Struct):
    tokens: list[str] | None = msgspec.field(name="tokenizer.ggml.tokens", default=None)
    token_types: list[int] | None = msgspec.field(name="tokenizer.ggml.token_type", default=None)


class _VerboseDescription(msgspec.Struct):
    model_info: _Vocabulary


class _LoadedModel(msgspec.Struct):
    name: str


class _LoadedModels(msgspec.Struct):
    models: list[_LoadedModel]


class OllamaAdapter(EngineAdapter):
    """Starts and recognizes Ollama, loads its model, and translates requests to its native API."""

    default_capabilities = frozenset({Capability.STOP})
    chat_path = "/api/chat"
    hides_prefills = True
    buffers_calls = False
    defers_cancel = True

    def __init__(self, config: EngineConfig) -> None:
        super().__init__(config)
        self.health_url = f"{self._root_url}/api/ps"
        self._has_parser = False
        self._control_tokens = ControlTokens()
        self._model_modified_at = ""
        """The version of the model that `_control_tokens` belong to."""
        self._generate_endpoint = parse_endpoint(f"{self._root_url}/api/generate")
        self._context_tokens = self.configured_limits.context_tokens
        self.configured_limits = EngineLimits(1, self._context_tokens)

    def build_command(self, cache: CacheSettings = DEFAULT_CACHE) -> EngineCommand:
        config = self._config
        parameters = (config.program or "ollama", config.model, str(config.model_path))
        environment = {
            "OLLAMA_HOST": self.chat_endpoint.authority,
            "OLLAMA_NUM_PARALLEL": str(self.configured_limits.slots),
            "OLLAMA_MAX_LOADED_MODELS": "1",
            "OLLAMA_FLASH_ATTENTION": "1",
            "OLLAMA_KV_CACHE_TYPE": "f16" if cache.bit_count == 16 else "q8_0",
            "OLLAMA_NO_CLOUD": "1",
        }
        return EngineCommand(["/bin/sh", "-c", _SERVE_SCRIPT, "sh", *parameters], environment)

    async def recognize_server(self) -> bool:
        return bool(await self._fetch_json("/api/version", _Version))

    def check_health(self, body: bytes) -> None:
        name = self._config.model.lower()
        loaded = msgspec.json.decode(body, type=_LoadedModels)
        if not any(model.name.lower() in (name, f"{name}:latest") for model in loaded.models):
            raise ValueError(f"the model {self._config.model!r} {UNLOADED_MODEL_ERROR}")

    def check_import(self, process_id: int) -> None:
        """Raise `ValueError` while Ollama imports the model.

        Until the subshell of `_SERVE_SCRIPT` ends, the model's name may be an earlier file's.
        """
        with contextlib.suppress(psutil.Error):
            server = psutil.Process(process_id)
            has_import = any(map(_is_import_shell, server.children()))
            if not has_import and server.status() != psutil.STATUS_ZOMBIE:
                return
        raise ValueError(f"Ollama has not imported {self._config.model_path} yet")

    async def load_model(self) -> None:
        body, _ = self.adapt_request({"messages": []})
        await fetch_body(self._root_url + self.chat_path, _LOAD_TIMEOUT_S, body)

    async def fetch_limits(self) -> EngineLimits:
        config = self._config
        version = (await self._fetch_json("/api/version", _Version)).version
        release = tuple(map(int, re.findall(r"\d+", version)[:2]))
        if (0, 0) < release < _MIN_VERSION:
            raise ValueError(f"its version is {version}, expected 0.{_MIN_VERSION[1]} or later")
        model = await self._fetch_json("/api/show", _Description, {"model": config.model})
        if model.drops_messages():
            raise ValueError(
                f"{MISSING_TEMPLATE_ERROR} for {config.model!r}; use llama-server, "
                "or your own Ollama with a model that has a TEMPLATE"
            )
        if model.modified_at != self._model_modified_at:
            self._control_tokens = await self._fetch_control_tokens()
            self._model_modified_at = model.modified_at
        slots, context_tokens = self.configured_limits
        architecture = model.model_info.get("general.architecture")
        if isinstance(length := model.model_info.get(f"{architecture}.context_length"), int):
            context_tokens = min(context_tokens, length)
        self._context_tokens, self._has_parser = context_tokens, model.has_parser()
        # Ollama matches `stop` in the reasoning too.
        can_reason = "thinking" in model.capabilities
        self.capabilities = frozenset({Capability.REASONING if can_reason else Capability.STOP})
        return EngineLimits(slots, context_tokens)

    def adapt_request(self, request: JsonObject) -> tuple[JsonObject, StreamDecoder]:
        self._control_tokens.refuse_tokens(request, "to Ollama")
        body = self._add_settings(translate_request(request))
        # Some parsers' models have no switch.
        if body.get("think") is False and self._has_parser:
            return body, ReasoningCheck(OllamaStreamDecoder(), is_enabled=False)
        return body, OllamaStreamDecoder()

    def encode_request(self, body: JsonObject) -> bytes:
        endpoint = self.chat_endpoint if "messages" in body else self._generate_endpoint
        return endpoint.encode_post(body)

    def build_cache_reset(self) -> tuple[JsonObject, StreamDecoder]:
        # Without a template, its duration does not depend on the prompt that it replaces.
        body = self._add_settings({"prompt": "0", "raw": True, "options": {}})
        body["options"]["num_predict"] = 1
        return body, OllamaStreamDecoder()

    async def _fetch_control_tokens(self) -> ControlTokens:
        url, body = f"{self._root_url}/api/show", {"model": self._config.model, "verbose": True}
        content = await fetch_body(url, _VOCABULARY_TIMEOUT_S, body, _MAX_VOCABULARY_BYTES)
        vocabulary = msgspec.json.decode(content, type=_VerboseDescription).model_info
        pairs = zip(vocabulary.tokens or (), vocabulary.token_types or (), strict=False)
        return ControlTokens(text for text, kind in pairs if kind == _CONTROL_TOKEN_TYPE and text)

    def _add_settings(self, body: JsonObject) -> JsonObject:
        """Add the node's fixed options to `body`.

        Ollama reloads the model for a request whose load options differ from the last one's.
        """
        extra_fields = self._config.extra_request_fields
        options = body["options"] | extra_fields.get("options", {})
        fixed_fields = {
            "model": self._config.model,
            "options": options | {"num_ctx": self._context_tokens},
            "keep_alive": -1,
            "truncate": False,
            "shift": False,
        }
        return body | extra_fields | fixed_fields


def needs_separate_store(engine: EngineConfig, engines: Sequence[EngineConfig]) -> bool:
    """Return whether the import of a managed `engine` would replace another one's model."""

    def get_name(config: EngineConfig) -> str:
        return config.model.lower().removesuffix(":latest")

    return engine.kind == "ollama" and any(
        other.kind in ("ollama", None)
        and get_name(other) == get_name(engine)
        and other.model_path != engine.model_path
        and (index < engines.index(engine) or not other.is_managed)
        for index, other in enumerate(engines)
    )


def _is_import_shell(process: psutil.Process) -> bool:
    try:
        return process.cmdline()[:2] == ["/bin/sh", "-c"]
    except psutil.NoSuchProcess:
        return False
