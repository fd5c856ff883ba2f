"""Ollama, through its native API.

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
    EngineAdapter,
    EngineCommand,
    EngineLimits,
    StreamDecoder,
    create_refusal,
)
from hearthline.node.engines.ollama.calls import CallRestorer
from hearthline.node.engines.ollama.chat import OllamaStreamDecoder, translate_request
from hearthline.node.engines.ollama.images import adapt_images
from hearthline.node.engines.ollama.reasoning import ReasoningFormatFilter, build_generate_body
from hearthline.node.engines.ollama.sampler import (
    PROBE_OPTIONS,
    PROBE_PROMPT,
    SamplerProbe,
    find_runner_option,
)
from hearthline.node.engines.ollama.tools import translate_tools
from hearthline.node.engines.ollama.usage import UsageCounter
from hearthline.node.engines.reasoning_check import ReasoningCheck
from hearthline.node.engines.schemas.structured_output import OutputSchemas
from hearthline.node.engines.stop_sequences import StopFilter
from hearthline.node.http import fetch_body, parse_endpoint
from hearthline.node.interfaces import JsonObject

MISSING_TEMPLATE_ERROR = "Ollama has no chat template"
UNLOADED_MODEL_ERROR = "is not loaded"

_MIN_VERSION = (0, 13)
"""Much older releases ignore `truncate` and `shift`."""
_LOAD_TIMEOUT_S = 300.0
_TEXT_STOP_PARAMETER = re.compile(r'^PARAMETER stop "?+(?!<.*>"?$)(.+?)"?$', re.MULTILINE)
"""It skips special tokens, at whose start no other token is cut."""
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
    projector_info: dict[str, Any] | None = None

    def get_parser(self) -> str | None:
        if match := re.search(r"^PARSER (\S+)$", self.modelfile, re.MULTILINE):
            return match[1]
        is_harmony = self.model_info.get("general.architecture") in ("gptoss", "gpt-oss")
        return "harmony" if is_harmony else None

    def drops_messages(self) -> bool:
        """Ollama imports a file whose chat template it does not recognize with `{{ .Prompt }}`."""
        if self.template is None or "\nRENDERER " in self.modelfile:
            return False
        return ".Messages" not in self.template and ".System" not in self.template

    def drops_tool_results(self) -> bool:
        if self.template is None or "\nRENDERER " in self.modelfile:
            return False
        return not re.search(r'"tool"|\{\{-?\s*(\$\w+)?\.Role\b', self.template)


class _LoadedModel(msgspec.Struct):
    name: str


class _LoadedModels(msgspec.Struct):
    models: list[_LoadedModel]


class OllamaAdapter(EngineAdapter):
    chat_path = "/api/chat"
    hides_prefills = True
    defers_cancel = True

    def __init__(self, config: EngineConfig) -> None:
        super().__init__(config)
        self.health_url = f"{self._root_url}/api/ps"
        self._capabilities: frozenset[str] = frozenset()
        self._has_projector = self._drops_tool_results = False
        self._parser: str | None = None
        """The model's built-in parser of reasoning and tool calls."""
        self._sampler_probe = SamplerProbe()
        self._default_stop_sequences: list[str] = []
        self._has_grammar_without_reasoning = True
        """Whether `/api/chat` applies `format` at once if `think` is false."""
        self._generate_endpoint = parse_endpoint(f"{self._root_url}/api/generate")
        self._context_tokens = self.configured_limits.context_tokens
        self.configured_limits = EngineLimits(1, self._context_tokens)

    def build_command(self) -> EngineCommand:
        config = self._config
        parameters = (config.program or "ollama", config.model, str(config.model_path))
        environment = {
            "OLLAMA_HOST": self.chat_endpoint.authority,
            "OLLAMA_NUM_PARALLEL": str(self.configured_limits.slots),
            "OLLAMA_MAX_LOADED_MODELS": "1",
            "OLLAMA_FLASH_ATTENTION": "1",
            "OLLAMA_KV_CACHE_TYPE": "q8_0",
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
        """Until the subshell of `_SERVE_SCRIPT` ends, the model's name may be an earlier file's."""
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
        slots, context_tokens = self.configured_limits
        architecture = model.model_info.get("general.architecture")
        if isinstance(length := model.model_info.get(f"{architecture}.context_length"), int):
            context_tokens = min(context_tokens, length)
        self._capabilities, self._context_tokens = model.capabilities, context_tokens
        self.streams_buffered_tokens = release >= (0, 24)  # As `logprobs`. No older one was run.
        self._has_projector = bool(model.projector_info)
        self._drops_tool_results = model.drops_tool_results()
        self._parser, self._sampler_probe = model.get_parser(), SamplerProbe()
        self._default_stop_sequences = _TEXT_STOP_PARAMETER.findall(model.modelfile)
        self._has_grammar_without_reasoning = self._parser is None or (
            self._parser == "gemma4" and release >= (0, 24)
        )
        return EngineLimits(slots, context_tokens)

    def adapt_request(self, request: JsonObject) -> tuple[JsonObject, StreamDecoder]:
        schemas = OutputSchemas(request)
        schemas.require_checkable_tools()
        body = translate_request(request, self._capabilities)
        forbids_reasoning = body.get("think") is False
        if self._sampler_probe.applies_penalties is False and (name := find_runner_option(request)):
            raise create_refusal(f"Ollama does not support `{name}` with this model")
        for message in body["messages"]:
            if message["role"] == "tool" and self._drops_tool_results:
                message["role"] = "user"
        if "tools" in body:
            body["tools"] = translate_tools(body["tools"], self._parser)
        if "vision" in self._capabilities:
            adapt_images(body, request.get("cache_salt"), self._has_projector)
        if schemas.format_schema and request["response_format"]["type"] == "json_object":
            body["format"] = "json"  # Unlike a schema's grammar, it allows every number.
        elif schemas.format_schema:
            schema, grammar_bytes = schemas.rewrite_format()
            # Ollama truncates the grammar at four times the schema's size, and then crashes on it.
            body["format"] = schema | {"$comment": " " * (grammar_bytes // 4)}
        defers_grammar = "format" in body and "thinking" in self._capabilities
        generate_body = None
        # Harmony's parser discards an answer that does not start with a header.
        if defers_grammar and self._parser != "harmony":
            generate_body = build_generate_body(self._add_settings(body))
        if defers_grammar and self._add_settings(body).get("think") is False:
            if self._has_grammar_without_reasoning:
                defers_grammar = False
            elif generate_body:
                body, defers_grammar = generate_body, False
        think = self._add_settings(body).get("think")
        may_reason = "thinking" in self._capabilities and think is not False
        content_stops = body["options"].pop("stop", []) if may_reason else []
        # Only logprobs show the tokens that Ollama buffers, and so that the prefill is over.
        omits_logprobs = bool("tools" in body or defers_grammar or content_stops) and not body.get(
            "logprobs"
        )
        if omits_logprobs:
            body |= {"logprobs": True, "top_logprobs": 0}
        stop_sequences = body["options"].get("stop", self._default_stop_sequences)
        restorer = None
        if "tools" in body:
            restorer = CallRestorer(self._parser is None, stop_sequences, content_stops)
        decoder = OllamaStreamDecoder(
            request.get("parallel_tool_calls", True), omits_logprobs, restorer
        )
        body = self._add_settings(body)
        prefill = ""
        filtered: StreamDecoder = decoder
        counter: UsageCounter
        if defers_grammar:
            max_tokens, probe = body["options"].get("num_predict"), self._encode_prompt_probe(body)
            last = body["messages"][-1]
            prefill = last["content"] if last["role"] == "assistant" else ""
            filtered = counter = ReasoningFormatFilter(
                decoder, max_tokens, probe, generate_body, has_parser=self._parser is not None
            )
        elif content_stops:
            counter = UsageCounter(decoder, self._encode_prompt_probe(body))
        if content_stops:
            filtered = StopFilter(counter, content_stops, lambda _: counter.build_usage())
        # Some parsers' models have no switch.
        if forbids_reasoning and think is False and self._parser:
            filtered = ReasoningCheck(filtered, is_enabled=False)
        return body, schemas.add_checker(filtered, prefill)

    def _encode_prompt_probe(self, body: JsonObject) -> bytes:
        probe_body = body | {"options": body["options"] | {"num_predict": 1}}
        probe_body.pop("format", None)
        return self.encode_request(probe_body)

    def encode_request(self, body: JsonObject) -> bytes:
        endpoint = self.chat_endpoint if "messages" in body else self._generate_endpoint
        return endpoint.encode_post(body)

    def build_feature_probe(self, request: JsonObject) -> tuple[bytes, StreamDecoder] | None:
        if self._sampler_probe.applies_penalties is not None or not find_runner_option(request):
            return None
        self._sampler_probe = SamplerProbe()
        return self._encode_raw_request(PROBE_PROMPT, PROBE_OPTIONS), self._sampler_probe

    def build_cache_reset(self) -> tuple[bytes, StreamDecoder]:
        # Without a template, its duration does not depend on the prompt that it replaces.
        request = self._encode_raw_request("0", {"num_predict": 1})
        return request, OllamaStreamDecoder(allows_parallel_calls=False)

    def _encode_raw_request(self, prompt: str, options: JsonObject) -> bytes:
        body = self._add_settings({"prompt": prompt, "raw": True, "options": {}})
        body["options"] |= options
        return self.encode_request(body)

    def _add_settings(self, body: JsonObject) -> JsonObject:
        """Ollama reloads the model for a request whose load options differ from the last one's."""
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
