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


class ToolAlias(msgspec.Struct, array_like=True):
    """The client's tool behind one of the engine's functions."""

    name: str
    namespace: str | None
    is_custom: bool


class _Named(msgspec.Struct):
    name: ToolName
    namespace: ToolName | None = None


class _Grammar(msgspec.Struct):
    syntax: str = ""
    definition: str = ""


class _CustomTool(msgspec.Struct):
    description: str | None = None
    format: _Grammar | None = None


class _Namespace(msgspec.Struct):
    name: ToolName
    tools: Annotated[list[JsonObject], msgspec.Meta(max_length=MAX_TOOL_COUNT)]


class CustomArguments(msgspec.Struct):
    """The arguments of the function that stands for a custom tool."""

    input: str


class ToolList:
    """Omits the tools that only OpenAI's models can call, unless no other tool remains."""

    def __init__(self, tools: list[JsonObject]) -> None:
        self.offered_tools: list[JsonObject] = []
        self.functions: list[JsonObject] = []
        """In the Chat Completions format."""
        self.aliases: dict[str, ToolAlias] = {}
        """By function name, for the custom tools and those in a namespace."""
        self._function_names: set[str] = set()
        for index, tool in enumerate(tools):
            path = f"tools[{index}]"
            if tool.get("type") == "namespace":
                namespace = validate_fields(tool, _Namespace, path=path)
                for inner_index, inner_tool in enumerate(namespace.tools):
                    self._add_tool(inner_tool, namespace.name, f"{path}.tools[{inner_index}]")
            elif tool.get("type") in ("function", "custom", None):
                self._add_tool(tool, None, path)
            else:
                continue
            self.offered_tools.append(tool)
        if tools and not self.offered_tools:
            raise create_unsupported_error("tools[0].type", _ADVICE)

    def _add_tool(self, tool: JsonObject, namespace: str | None, path: str) -> None:
        own_name = _parse_name(tool, path).name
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
    """The model reads the tool's grammar, but the engine does not enforce it."""
    custom = validate_fields(tool, _CustomTool, path=path)
    parameter = {"type": "string"}
    if (grammar := custom.format) and grammar.definition:
        parameter["description"] = f"Text in this {grammar.syntax} grammar:\n{grammar.definition}"
    parameters = {"type": "object", "properties": {"input": parameter}, "required": ["input"]}
    return {"description": custom.description, "parameters": parameters}
