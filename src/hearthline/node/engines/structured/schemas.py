"""What a JSON Schema means: its normal form, its alternatives, and its validator."""

import contextlib
import decimal
import functools
import json
import re
from collections.abc import Callable, Iterator, Sequence
from typing import Any, TypeAlias
from urllib.parse import unquote

import jsonschema_rs

from hearthline.node.engines.structured.notation import SchemaError
from hearthline.node.engines.structured.patterns import FORMAT_PATTERNS, normalize_pattern

JsonSchema: TypeAlias = dict[str, Any]

TYPE_KEYWORDS = {
    "object": {"properties", "required", "additionalProperties"},
    "array": {"items", "prefixItems", "minItems", "maxItems"},
    "string": {"pattern", "format", "minLength", "maxLength"},
    "number": {"minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum"},
}
ALL_TYPES = ("object", "array", "string", "number", "integer", "boolean", "null")

_SCHEMA_MAPS = ("properties", "patternProperties", "$defs", "dependentSchemas", "dependencies")
_SUBSCHEMAS = (
    *("items", "prefixItems", "contains", "unevaluatedItems", "allOf", "anyOf", "oneOf", "not"),
    *("additionalProperties", "propertyNames", "unevaluatedProperties", "if", "then", "else"),
)
_OMITTED_KEYWORDS = (
    *("$schema", "$id", "id", "$anchor", "$dynamicAnchor", "$recursiveAnchor"),
    *("$defs", "definitions"),
)
_MAX_HOSTNAME_LENGTH = 253
_FORMAT_CHECKS = {
    name: re.compile(pattern, re.ASCII).fullmatch for name, pattern in FORMAT_PATTERNS.items()
}


def normalize_schema(root: JsonSchema) -> JsonSchema:
    """Return a copy in the dialect 2020-12, with the meaning that the agent enforces.

    Each reference's target is copied to `$defs`, because the normalization moves keywords.
    """
    names: dict[int, str] = {}
    targets: list[Any] = []
    anchors = functools.cache(lambda: dict(_iterate_anchors(root)))

    def replace_reference(reference: str) -> str:
        is_anchor = reference[1:2] not in ("", "/")
        target = anchors().get(reference[1:]) if is_anchor else _follow_pointer(reference, root)
        if not isinstance(target, dict | bool):
            return f"#/$defs/missing{reference.replace('#', '', 1)}"
        if id(target) not in names:
            names[id(target)] = str(len(targets))
            targets.append(target)
        return f"#/$defs/{names[id(target)]}"

    result: JsonSchema = _normalize_subschema(root, replace_reference)
    definitions: JsonSchema = {}
    for index, target in enumerate(targets):  # The list grows meanwhile.
        definitions[str(index)] = _normalize_subschema(target, replace_reference)
    return result | {"$defs": definitions} if definitions else result


def _normalize_subschema(schema: Any, replace_reference: Callable[[str], str]) -> Any:
    if not isinstance(schema, dict):
        return schema
    result = {
        keyword: value
        for keyword, value in schema.items()
        if (value is not None or keyword == "const") and keyword not in _OMITTED_KEYWORDS
    }
    for keyword in ("$dynamicRef", "$recursiveRef"):  # Both are static within one document.
        if keyword in result:
            result.setdefault("$ref", result.pop(keyword))
    if isinstance(result.get("$ref"), str):
        result["$ref"] = replace_reference(result["$ref"])
    if isinstance(result.get("items"), list):
        result["prefixItems"] = result.pop("items")
        if "additionalItems" in result:
            result["items"] = result.pop("additionalItems")
    for exclusive, bound in (("exclusiveMinimum", "minimum"), ("exclusiveMaximum", "maximum")):
        if isinstance(result.get(exclusive), bool) and result.pop(exclusive) and bound in result:
            result[exclusive] = result.pop(bound)
    if isinstance(result.get("pattern"), str):
        result["pattern"] = normalize_pattern(result["pattern"])
    if isinstance(patterns := result.get("patternProperties"), dict):
        result["patternProperties"] = {normalize_pattern(key): patterns[key] for key in patterns}
    # zod gives a local time a format, and a pattern that makes its offset optional.
    is_local_time = "pattern" in result and result.get("format") in ("time", "date-time")
    if is_local_time or str(result.get("format")) not in FORMAT_PATTERNS:
        result.pop("format", None)
    result = _map_subschemas(result, lambda one: _normalize_subschema(one, replace_reference))
    if result.pop("nullable", None) is True:  # OpenAPI 3.0's and zod 3's.
        return {"anyOf": [result, {"type": "null"}]}
    return result


def _map_subschemas(schema: JsonSchema, change: Callable[[Any], Any]) -> JsonSchema:
    result = dict(schema)
    for keyword, value in schema.items():
        if keyword in _SCHEMA_MAPS and isinstance(value, dict):
            result[keyword] = {name: change(member) for name, member in value.items()}
        elif keyword in _SUBSCHEMAS:
            result[keyword] = list(map(change, value)) if isinstance(value, list) else change(value)
    return result


def _iterate_anchors(value: Any) -> Iterator[tuple[str, JsonSchema]]:
    if isinstance(value, dict):
        for keyword in ("$anchor", "$dynamicAnchor", "$id", "id"):
            if isinstance(name := value.get(keyword), str) and (name[:1] == "#") == (
                "id" in keyword
            ):
                yield name.removeprefix("#"), value
        value = list(value.values())
    for member in value if isinstance(value, list) else ():
        yield from _iterate_anchors(member)


def remove_invalid_keywords(root: JsonSchema) -> JsonSchema:
    """Return the normalized `root` without the keywords and members that the validator refuses."""
    with contextlib.suppress(SchemaError):
        create_validator(root)
        return root

    @functools.cache
    def is_loadable(text: str) -> bool:
        with contextlib.suppress(SchemaError):
            return bool(create_validator(json.loads(text)))
        return False

    def is_valid(keyword: str, value: Any) -> bool:
        if keyword == "$ref":
            return isinstance(value, str) and _follow_pointer(value, root) is not None
        shallow = _map_subschemas(
            {keyword: value}, lambda one: {} if isinstance(one, dict) else one
        )
        return is_loadable(json.dumps(shallow))

    def remove_members(keyword: str, value: Any) -> Any:
        """Return the valid and distinct members of a list or a map."""
        if isinstance(value, dict):
            return {key: one for key, one in value.items() if is_valid(keyword, {key: one})}
        members = value if isinstance(value, list) else []
        return list({json.dumps(one): one for one in members if is_valid(keyword, [one])}.values())

    def remove_keywords(schema: Any) -> Any:
        if not isinstance(schema, dict):
            return schema if isinstance(schema, bool) else True
        result = _map_subschemas(schema, remove_keywords)
        if isinstance(dependencies := schema.get("dependencies"), dict):  # A list has names.
            result["dependencies"] |= {k: v for k, v in dependencies.items() if isinstance(v, list)}
        for keyword in [keyword for keyword in result if not is_valid(keyword, result[keyword])]:
            result[keyword] = remove_members(keyword, result[keyword])
            if not result[keyword]:
                del result[keyword]
        return result

    result: JsonSchema = remove_keywords(root)
    return result


def create_validator(schema: JsonSchema) -> jsonschema_rs.Validator:
    """Raise `SchemaError` if the normalized `schema` is malformed. It fetches no document."""
    formats: dict[str, Callable[..., bool]] = {
        name: functools.partial(_has_format, name) for name in _FORMAT_CHECKS
    }
    try:
        return jsonschema_rs.validator_for(
            schema, formats=formats, validate_formats=True, offline=True
        )
    except (ValueError, jsonschema_rs.ReferencingError) as error:
        raise SchemaError(str(error).partition("\n")[0][:200]) from error


def _has_format(name: str, text: str) -> bool:
    is_too_long = name == "hostname" and len(text) > _MAX_HOSTNAME_LENGTH
    return not is_too_long and bool(_FORMAT_CHECKS[name](text))


def find_violation(schema: JsonSchema, text: str) -> str | None:
    """Return what is wrong with `text`, without quoting it."""
    try:
        value = json.loads(text, parse_float=decimal.Decimal, parse_constant=int)
        create_validator(remove_invalid_keywords(normalize_schema(schema))).validate(value)
    except jsonschema_rs.ValidationError as error:
        return f"violates `{error.schema_path[-1] if error.schema_path else 'false'}`"
    except ValueError:
        return "is not JSON"
    return None


def expand_schemas(schemas: Sequence[Any], root: JsonSchema) -> Iterator[list[JsonSchema]]:
    """Yield the ways to satisfy all `schemas`: each is a list of schemas that all apply.

    The caller ignores their `$ref`, `allOf`, `anyOf` and `oneOf`. `root` must be well-formed.
    """

    def expand(pending: list[Any], visited: list[JsonSchema]) -> Iterator[list[JsonSchema]]:
        while pending:
            schema = pending.pop()
            if schema is False or (isinstance(schema, dict) and schema.get("not") in ({}, True)):
                return
            if isinstance(schema, tuple):
                for alternative in schema:
                    yield from expand([*pending, alternative], list(visited))
                return
            if isinstance(schema, dict) and not any(schema is other for other in visited):
                visited.append(schema)
                pending += [tuple(schema[key]) for key in ("anyOf", "oneOf") if schema.get(key)]
                pending += reversed(schema.get("allOf", ()))
                if "$ref" in schema:
                    pending.append(_follow_pointer(schema["$ref"], root))
        yield visited

    return expand(list(reversed(schemas)), [])


def list_types(parts: list[JsonSchema]) -> list[str]:
    """Return the types that all `parts` allow. Without `type`, their keywords imply it."""
    types, has_type = set(ALL_TYPES), False
    for part in parts:
        names = [part["type"]] if isinstance(part.get("type"), str) else part.get("type", ())
        if allowed := {name for name in ALL_TYPES if name in names}:
            types &= allowed | ({"integer"} if "number" in allowed else set())
            has_type = True
    keywords = {keyword for part in parts for keyword in part}
    if not has_type and not keywords & {"enum", "const"}:
        types = {name for name, own in TYPE_KEYWORDS.items() if own & keywords} or types
    if "number" in types:
        types.discard("integer")
    return [name for name in ALL_TYPES if name in types]


def list_constants(parts: list[JsonSchema]) -> list[Any] | None:
    """Return the values of `enum` and `const` that have an allowed type, or None without them."""
    choices = [part["enum"] for part in parts if "enum" in part]
    choices += [[part["const"]] for part in parts if "const" in part]
    if not choices or not (types := list_types(parts)):
        return [] if choices else None
    validator = create_validator({"type": types, "allOf": [{"enum": one} for one in choices]})
    return list(filter(validator.is_valid, choices[0]))


def _follow_pointer(reference: str, root: JsonSchema) -> Any:
    """Return the target of a JSON pointer into `root`, or None."""
    target: Any = root
    try:
        for name in unquote(reference).split("/")[1:]:
            key = name.replace("~1", "/").replace("~0", "~")
            target = target[int(key) if isinstance(target, list) else key]
    except (LookupError, TypeError, ValueError):
        return None
    return target
