"""A model's chat template, as Hugging Face stores it beside `tokenizer.json`."""

import asyncio
import contextlib
import copy
import io
import json
from collections.abc import Iterable
from datetime import datetime
from pathlib import Path
from typing import Any, NoReturn

import jinja2
import jinja2.ext
import jinja2.sandbox

from hearthline.protocol.control_tokens import ControlTokens
from hearthline.protocol.history import (
    FUNCTION_NAME,
    Messages,
    PromptError,
    build_sample,
    find_missing_shapes,
    rewrite_history,
)

_JsonObject = dict[str, Any]
_PREFILL_END = "\ue000end of prefill\ue000"
_FUNCTION_DEFAULTS: _JsonObject = {"name": "", "description": "", "parameters": {}}
_PROBE_VALUE = "probe_value"
_PROBE_FIELDS: _JsonObject = {
    "tools": [{"function": {"name": FUNCTION_NAME, "parameters": {"properties": {}}}}]
}
_MAX_PROBE_LENGTH = 1 << 20
_OMITTED_CALLS = "the chat template omits tool calls, which each home then writes in its own form"


class ChatTemplateError(Exception):
    """The template is missing or invalid, or it refuses the request."""


class ChatTemplate:
    def __init__(self, directory: Path, control_tokens: ControlTokens) -> None:
        environment = jinja2.sandbox.ImmutableSandboxedEnvironment(
            trim_blocks=True, lstrip_blocks=True, extensions=[jinja2.ext.loopcontrols]
        )
        environment.filters["tojson"] = self._encode_json
        self._max_length = 0
        environment.globals |= {"raise_exception": _raise_error, "strftime_now": _format_time}
        try:
            config = json.loads((directory / "tokenizer_config.json").read_bytes())
            sources = _read_sources(directory, config)
            self._templates = {name: environment.from_string(s) for name, s in sources.items()}
        except (OSError, ValueError, jinja2.TemplateError) as error:
            cause = f"the model's chat template cannot be loaded ({type(error).__name__})"
            raise ChatTemplateError(cause) from error
        if "default" not in self._templates:
            raise ChatTemplateError("the model's tokenizer has no chat template")
        self._special_tokens = {
            name: value["content"] if isinstance(value, dict) else value
            for name, value in config.items()
            if name.endswith("_token") and isinstance(value, str | dict)
        }
        self._omits_calls = False
        with contextlib.suppress(ChatTemplateError):
            text = self._render_request(_build_call_probe(), _MAX_PROBE_LENGTH)
            self._omits_calls = _PROBE_VALUE not in text
        self._missing_shapes = asyncio.run(
            find_missing_shapes(self._render_variants, renders_results=not self._omits_calls)
        )
        (turns, *_), tokens = (
            asyncio.run(self._render_variants(build_sample("SUAU"))),
            control_tokens,
        )
        self.answer_tokens = tokens.find_tokens(sources["default"]) - tokens.find_tokens(turns)
        """The markers of calls and reasoning, which an earlier answer keeps."""

    def render_prompt(self, request: _JsonObject, max_length: int) -> str:
        """Return the prompt of a normalized request without media, as a home rewrites it.

        It changes `request`.
        """
        try:
            request["messages"] = rewrite_history(request["messages"], self._missing_shapes)
        except PromptError as error:
            raise ChatTemplateError(str(error)) from error
        return self._render_request(request, max_length)

    async def _render_variants(self, messages: Messages) -> list[str]:
        """Return a sample's prompts without and with a tool. One that is refused is empty."""
        variants: list[_JsonObject] = [{}] * all("tool_calls" not in each for each in messages) + [
            _PROBE_FIELDS
        ]
        prompts = [""] * len(variants)
        for index, fields in enumerate(variants):
            with contextlib.suppress(ChatTemplateError):
                request = {"messages": copy.deepcopy(messages), **fields}
                prompts[index] = self._render_request(request, _MAX_PROBE_LENGTH)
        return prompts

    def _render_request(self, request: _JsonObject, max_length: int) -> str:
        self._max_length = max_length
        messages, is_prefill = request["messages"], request.get("continue_final_message", False)
        for message in messages:
            message["content"] = message["content"] or ""
            for call in message.get("tool_calls", ()):
                if self._omits_calls:
                    raise ChatTemplateError(_OMITTED_CALLS)
                call["function"]["arguments"] = _decode_arguments(call["function"]["arguments"])
        if is_prefill:
            messages[-1]["content"] += _PREFILL_END
        variables = self._special_tokens | request.get("chat_template_kwargs", {})
        variables |= {name: request[name] for name in ["reasoning_effort"] if name in request}
        tools = [_complete_tool(each["function"]) for each in request.get("tools", ())]
        template = self._templates.get("tool_use" if tools else "", self._templates["default"])
        try:
            parts = template.generate(
                variables,
                messages=messages,
                tools=tools or None,
                add_generation_prompt=not is_prefill,
            )
            text = self._join_parts(parts)
        except ChatTemplateError:
            raise
        except Exception as error:  # A template's expressions can raise any error.
            raise ChatTemplateError(f"the chat template refuses it: {error!s:.200}") from error
        return text.rpartition(_PREFILL_END)[0] if is_prefill else text

    def _encode_json(self, value: object, ensure_ascii: bool = False, **options: Any) -> str:
        """Implement the template's `tojson` filter.

        Jinja's own filter escapes HTML and sorts keys. An indent multiplies a nested value.
        """
        encoder = json.JSONEncoder(ensure_ascii=ensure_ascii, **options)
        if encoder.indent is None:
            return encoder.encode(value)
        return self._join_parts(encoder.iterencode(value))

    def _join_parts(self, parts: Iterable[str]) -> str:
        text = io.StringIO()
        for part in parts:
            text.write(part)
            if text.tell() > self._max_length:
                raise ChatTemplateError(
                    f"the chat template expands it beyond {self._max_length} characters"
                )
        return text.getvalue()


def _build_call_probe() -> _JsonObject:
    function = {"name": "probe", "arguments": json.dumps({"argument": _PROBE_VALUE})}
    call = {"id": "call00001", "type": "function", "function": function}
    messages = [
        {"role": "user", "content": "question"},
        {"role": "assistant", "content": "", "tool_calls": [call]},
        {"role": "tool", "content": "result", "tool_call_id": call["id"]},
    ]
    return {"messages": messages, "tools": [{"function": {"name": "probe"}}]}


def _decode_arguments(arguments: str) -> object:
    try:
        return json.loads(arguments)
    except (ValueError, RecursionError) as error:
        raise ChatTemplateError(f"a call's arguments cannot be decoded: {error!s:.200}") from error


def _read_sources(directory: Path, config: _JsonObject) -> dict[str, str]:
    """Return the templates by name. A file of its own takes precedence, as in the engines."""
    if (path := directory / "chat_template.jinja").exists():
        return {"default": path.read_text(encoding="utf-8-sig")}
    source = config.get("chat_template") or []
    if isinstance(source, str):
        return {"default": source}
    return {each["name"]: each["template"] for each in source}


def _complete_tool(function: _JsonObject) -> _JsonObject:
    fields = {name: function.get(name, default) for name, default in _FUNCTION_DEFAULTS.items()}
    return {"type": "function", "function": fields}


def _raise_error(message: str) -> NoReturn:
    raise jinja2.TemplateError(message)


def _format_time(pattern: str) -> str:
    return datetime.now().strftime(pattern)
