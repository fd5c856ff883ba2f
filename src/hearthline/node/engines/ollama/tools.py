"""Tools for Ollama, which drops most keywords of a schema before it renders the prompt.

Each keyword is translated into one that Ollama keeps, or else appended to a description.
"""

import copy
from typing import get_args

import msgspec

from hearthline.node.engines.generic import create_refusal
from hearthline.node.engines.schemas.json_schema import (
    SchemaError,
    TypeName,
    remove_null_keywords,
    resolve_reference,
)
from hearthline.node.interfaces import JsonObject

_ROOT_KEYWORDS = ("type", "properties", "required")
_PROPERTY_KEYWORDS = (*_ROOT_KEYWORDS, "items", "enum", "anyOf")
_PROPERTY_KEYWORDS_BY_PARSER = {
    "gemma4": (*_ROOT_KEYWORDS, "items"),
    "functiongemma": ("type",),
    "harmony": ("type",),
}
"""The renderers of these models drop further keywords, and `$defs`."""
_DEFINITION_KEYWORDS = ("definitions", "$defs")
_OMITTED_KEYWORDS = (*_DEFINITION_KEYWORDS, "$schema", "$id", "$comment", "discriminator")
_MAX_INLINED_SIZE_RATIO = 2
"""Of the inlined definitions to the whole schema. It bounds the prompt's growth."""
_MAX_INLINED_DEPTH = 16
_MAX_STEP_COUNT = 50_000
"""Bounds the time for which one request's translation blocks the event loop."""


def translate_tools(tools: list[JsonObject], parser: str | None) -> list[JsonObject]:
    """`parser` is the model's `PARSER`. Raise `EngineError` if the schemas are too large."""
    member_keys = _PROPERTY_KEYWORDS_BY_PARSER.get(parser or "", _PROPERTY_KEYWORDS)
    translated, remaining_steps = [], _MAX_STEP_COUNT
    for tool in tools:
        if root := tool["function"].get("parameters"):
            simplifier = _SchemaSimplifier(root, remaining_steps)
            schema = simplifier.simplify_schema(root, ("#",))
            remaining_steps = simplifier.remaining_steps
            tool = tool | {"function": _build_function(tool["function"], schema, member_keys)}
        translated.append(tool)
    return translated


def _build_function(
    original: JsonObject, schema: JsonObject, member_keys: tuple[str, ...]
) -> JsonObject:
    """Ollama drops the description of `parameters`, so it joins that of the function."""
    schema.pop("title", None)
    if schema.get("description") == original.get("description"):
        schema.pop("description", None)
    if b'"$ref":' in msgspec.json.encode(schema):
        for key in _DEFINITION_KEYWORDS:
            if isinstance(definitions := original["parameters"].get(key), dict):
                schema[key] = definitions
    keys = (*_ROOT_KEYWORDS, "$defs") if member_keys is _PROPERTY_KEYWORDS else _ROOT_KEYWORDS
    parameters = _describe_other_keywords(schema, keys, member_keys)
    function = original | {"parameters": parameters}
    if text := parameters.pop("description", None):
        function["description"] = f"{original.get('description') or ''} {text}".strip()
    return function


class _SchemaSimplifier:
    def __init__(self, root: JsonObject, remaining_steps: int) -> None:
        self.remaining_steps = remaining_steps
        self._root = root
        self._remaining_bytes = _MAX_INLINED_SIZE_RATIO * len(msgspec.json.encode(root))

    def simplify_schema(
        self, schema: object, references: tuple[str, ...], property_name: str = ""
    ) -> JsonObject:
        """`references` are those that have been inlined around `schema`."""
        keywords, references = self._merge_members(schema, references)
        for key in _OMITTED_KEYWORDS:
            keywords.pop(key, None)
        if keywords.get("title") == property_name.title().replace("_", " "):  # Pydantic's default.
            del keywords["title"]
        if "const" in keywords and "enum" not in keywords:
            keywords["enum"] = [keywords.pop("const")]
        if "oneOf" in keywords and "anyOf" not in keywords:
            keywords |= {"anyOf": keywords["oneOf"], "oneOf": "exactly one of anyOf"}
        if isinstance(alternatives := keywords.get("anyOf"), list):
            keywords["anyOf"] = [self.simplify_schema(one, references) for one in alternatives]
        if isinstance(items := keywords.get("items"), dict):
            keywords["items"] = self.simplify_schema(items, references)
        if isinstance(properties := keywords.get("properties"), dict):
            keywords["properties"] = {
                name: self.simplify_schema(member, references, name)
                for name, member in properties.items()
            }
            if keywords.get("additionalProperties") is False:  # A model assumes that.
                del keywords["additionalProperties"]
        return keywords

    def _merge_members(
        self, schema: object, references: tuple[str, ...]
    ) -> tuple[JsonObject, tuple[str, ...]]:
        """Merge `$ref` and `allOf` into their siblings. Conflicting keywords stay in `allOf`."""
        self.remaining_steps -= 1 + (len(schema) if isinstance(schema, dict) else 0)
        if self.remaining_steps < 0:
            raise create_refusal(f"`tools` has more than {_MAX_STEP_COUNT} subschemas and keywords")
        if not isinstance(schema, dict):
            return {} if schema is True else {"allOf": [schema]}, references
        keywords = remove_null_keywords(schema)
        members = []
        if isinstance(keywords.get("allOf"), list):
            members = [self._merge_members(one, references) for one in keywords.pop("allOf")]
        if (target := self._find_target(reference := keywords.get("$ref", ""))) is not None:
            may_inline = self._remaining_bytes > 0 and len(references) < _MAX_INLINED_DEPTH
            if may_inline and reference not in references:
                del keywords["$ref"]
                self._remaining_bytes -= len(msgspec.json.encode(target))
                members.append(self._merge_members(target, (*references, reference)))
            elif target.get("type") in get_args(TypeName):  # Ollama parses an argument by its type.
                keywords.setdefault("type", target["type"])
        inlined = dict.fromkeys(references)
        for _, member_references in members:
            inlined |= dict.fromkeys(member_references)
        merged = _merge_keywords([keywords, *(member for member, _ in members)])
        return merged, tuple(inlined)[:_MAX_INLINED_DEPTH]

    def _find_target(self, reference: object) -> JsonObject | None:
        if not (reference and isinstance(reference, str)):
            return None
        try:
            target = resolve_reference(self._root, reference)
        except SchemaError:
            return None
        return target if isinstance(target, dict) else None


def _merge_keywords(schemas: list[JsonObject]) -> JsonObject:
    merged: JsonObject = {}
    conflicts = []
    for schema in schemas:
        for key, value in schema.items():
            match key, merged.get(key), value:
                case _ if key not in merged:
                    merged[key] = copy.copy(value)
                case "properties", dict(names), dict() if not any(name in names for name in value):
                    names.update(value)
                case "required", list(required), list():
                    required.extend(value)
                case _ if merged[key] != value and key != "title":
                    conflicts.append({key: value})
    if conflicts and "allOf" in merged:
        conflicts.append({"allOf": merged["allOf"]})
    return merged | {"allOf": conflicts} if conflicts else merged


def _describe_other_keywords(
    schema: JsonObject, rendered_keys: tuple[str, ...], member_keys: tuple[str, ...]
) -> JsonObject:
    """Move all but `rendered_keys`, and in subschemas all but `member_keys`, to the description."""

    def describe_member(member: JsonObject) -> JsonObject:
        return _describe_other_keywords(member, member_keys, member_keys)

    kept: JsonObject = {}
    hints: JsonObject = {}
    for key, value in schema.items():
        match key, value:
            case "description", str():
                kept[key] = value
            case _ if key not in rendered_keys:
                hints[key] = value
            case "properties", dict():
                kept[key] = {name: describe_member(member) for name, member in value.items()}
            case "anyOf", list():
                kept[key] = list(map(describe_member, value))
            case "items", dict():
                kept[key] = describe_member(value)
            case _:
                kept[key] = value
    if hints:
        text = msgspec.json.encode(hints).decode()
        kept["description"] = f"{kept.get('description', '')} {text}".strip()
    return kept
