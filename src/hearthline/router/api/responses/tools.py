"""Translation of a Responses tool list. Engines know only functions with flat names."""

from typing import Annotated, Any, TypeAlias

import msgspec

from hearthline.protocol.engine_request import MAX_TOOL_COUNT
from hearthline.protocol.validation import (
    create_invalid_request_error,
    create_unsupported_error,
    validate_fields,
)

JsonObject: TypeAlias = dict[str, Any]
ToolName: TypeAlias = Annotated[str, msgspec.Meta(max_length=256)]

_ADVICE = "Only `function`, `custom` and `namespace` are available."
_GRAMMAR_ADVICE = "No engine enforces a tool's grammar. Describe it in `description` instead."


class ToolAlias(msgspec.Struct, array_like=True):
    """The client's tool behind one of the engine's functions."""

    name: str
    namespace: str | None
    is_custom: bool


class _Named(msgspec.Struct):
    name: ToolName
    namespace: ToolName | None = None


class _Callers(msgspec.Struct):
    allowed_callers: list[str] | None = None


class _InputFormat(msgspec.Struct):
    type: str


class _CustomTool(msgspec.Struct):
    description: str | None = None
    format: _InputFormat | None = None


class _Namespace(msgspec.Struct):
    name: ToolName
    tools: Annotated[list[JsonObject], msgspec.Meta(max_length=MAX_TOOL_COUNT)]
    description: str | None = None


class CustomArguments(msgspec.Struct):
    """The arguments of the function that stands for a custom tool."""

    input: str


class ToolList:
    """Refuses the tools that only OpenAI's models can call."""

    def __init__(self, tools: list[JsonObject]) -> None:
        self.functions: list[JsonObject] = []
        """The tools in the Chat Completions format."""
        self.aliases: dict[str, ToolAlias] = {}
        """The custom tools and those in a namespace, by function name."""
        self.namespace_notes: list[str] = []
        """The descriptions of the namespaces, as instructions."""
        self._function_names: set[str] = set()
        for index, tool in enumerate(tools):
            path = f"tools[{index}]"
            if tool.get("type") == "namespace":
                namespace = validate_fields(tool, _Namespace, path=path)
                if namespace.description:
                    self.namespace_notes.append(
                        f"About the tools whose names start with "
                        f"`{qualify_name('', namespace.name)}`: {namespace.description}"
                    )
                for inner_index, inner_tool in enumerate(namespace.tools):
                    self._add_tool(inner_tool, namespace.name, f"{path}.tools[{inner_index}]")
            elif tool.get("type") in ("function", "custom", None):
                self._add_tool(tool, None, path)
            else:
                raise create_unsupported_error(f"{path}.type", _ADVICE)

    def _add_tool(self, tool: JsonObject, namespace: str | None, path: str) -> None:
        own_name = _parse_name(tool, path).name
        callers = validate_fields(tool, _Callers, path=path).allowed_callers
        if callers and "direct" not in callers:
            advice = "A model can call a tool only directly."
            raise create_unsupported_error(f"{path}.allowed_callers", advice)
        name, is_custom = qualify_name(own_name, namespace), tool["type"] == "custom"
        if is_custom or namespace:
            self.aliases[name] = ToolAlias(own_name, namespace, is_custom)
        if name in self.aliases and name in self._function_names:
            raise create_invalid_request_error(f"Two tools are named `{name}`.", f"{path}.name")
        self._function_names.add(name)
        fields = _describe_custom_tool(tool, path) if is_custom else tool
        self.functions.append({"type": "function", "function": {**fields, "name": name}})


def qualify_name(name: str, namespace: str | None) -> str:
    return f"{namespace}__{name}" if namespace else name


def translate_tool_choice(choice: JsonObject) -> JsonObject:
    named = _parse_name(choice, "tool_choice")
    return {"type": "function", "function": {"name": qualify_name(named.name, named.namespace)}}


def _parse_name(tool: JsonObject, path: str) -> _Named:
    if tool.get("type") not in ("function", "custom"):
        raise create_unsupported_error(f"{path}.type", "Use `function` or `custom`.")
    return validate_fields(tool, _Named, path=path)


def _describe_custom_tool(tool: JsonObject, path: str) -> JsonObject:
    custom = validate_fields(tool, _CustomTool, path=path)
    if custom.format and custom.format.type != "text":
        raise create_unsupported_error(f"{path}.format", _GRAMMAR_ADVICE)
    properties = {"input": {"type": "string"}}
    parameters = {"type": "object", "properties": properties, "required": ["input"]}
    return {"description": custom.description, "parameters": parameters}
