"""What the answer to one request may consist of, and the jobs of the schema worker."""

from typing import Any, Literal, TypeAlias

import msgspec

from hearthline.node.engines.structured.syntaxes import CallSyntax, Framing, ReasoningTags

Notation: TypeAlias = Literal["lark", "gbnf"]
ArgumentTypes: TypeAlias = dict[str, dict[str, list[str]]]
"""The JSON types other than `string` that a raw text may stand for, by tool and argument."""


class Schema(msgspec.Struct):
    value: dict[str, Any]
    is_strict: bool | None
    """True is validated or refused, None is validated by its valid keywords, and False never is."""


class AnswerPlan(msgspec.Struct):
    tools: dict[str, Schema]
    """The parameters of each function that the model may call."""
    is_call_required: bool
    allows_parallel_calls: bool
    format: Schema | None
    call_syntax: CallSyntax | None = None
    framing: Framing = Framing()
    reasoning_tags: ReasoningTags | None = None
    """None if the text cannot start with reasoning."""
    starts_in_reasoning: bool = False

    def allows_text(self) -> bool:
        return not (self.format or self.is_call_required)


class CompileJob(msgspec.Struct, tag=True):
    plan: AnswerPlan
    notation: Notation
    marker_ids: dict[str, int]
    """The markers that the notation must name by their token ID."""


class CompiledPlan(msgspec.Struct):
    grammar: str
    is_exact: bool
    """Whether every complete text of the grammar passes the validation."""
    is_format_validated: bool
    argument_types: ArgumentTypes


class Document(msgspec.Struct):
    name: str
    schema: dict[str, Any]
    text: str


class ValidationJob(msgspec.Struct, tag=True):
    documents: list[Document]


def create_plan(request: dict[str, Any]) -> AnswerPlan:
    """Return the plan for a normalized `request`, without the model's syntax."""
    choice = request.get("tool_choice", "none")
    chosen_name = choice["function"]["name"] if isinstance(choice, dict) else None
    is_call_required = choice not in ("auto", "none")
    tools = {
        function["name"]: _create_tool_schema(function, is_call_required)
        for function in (tool["function"] for tool in request.get("tools", ()))
        if choice != "none" and chosen_name in (None, function["name"])
    }
    format_schema = None
    match request.get("response_format"):
        case {"json_schema": {"schema": schema} as settings, "type": "json_schema"}:
            format_schema = Schema(schema, settings.get("strict"))
        case {"type": _}:
            format_schema = Schema({"type": "object"}, is_strict=True)
    return AnswerPlan(
        tools,
        is_call_required,
        request.get("parallel_tool_calls", chosen_name is None),
        None if is_call_required else format_schema,
    )


def _create_tool_schema(function: dict[str, Any], is_call_required: bool) -> Schema:
    """Omitted `parameters`, and empty `properties` alone, mean that the function takes none."""
    parameters = function.get("parameters") or {"properties": {}}
    if parameters.keys() <= {"type", "properties"} and parameters.get("properties") == {}:
        parameters = parameters | {"additionalProperties": False}
    is_strict = function.get("strict")
    return Schema(parameters, is_strict if is_call_required else bool(is_strict))
