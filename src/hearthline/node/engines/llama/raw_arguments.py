"""Arguments that a template writes as raw text, as in XML-style calls.

llama-server takes each one whose schema allows a string for a string, even the text `null`.
"""

import contextlib
from collections.abc import Iterator

import msgspec

from hearthline.node.engines.generic import ChunkFilter, StreamDecoder
from hearthline.node.engines.schemas.json_schema import SchemaChecker, SchemaError
from hearthline.node.interfaces import JsonObject
from hearthline.node.output import OutputTooLargeError
from hearthline.protocol.events import MAX_OUTPUT_BYTES

_TYPES: dict[str, type] = {"null": type(None), "boolean": bool, "array": list, "object": dict}
_NUMBER_TYPES = frozenset({int, float})


def add_argument_filter(
    decoder: StreamDecoder, tools: list[JsonObject], original_tools: list[JsonObject]
) -> StreamDecoder:
    """`tools` are the result of `SchemaRewriter` for `original_tools`."""
    types: dict[str, dict[str, set[type]]] = {}
    checkers: dict[str, SchemaChecker] = {}
    for tool, original_tool in zip(tools, original_tools, strict=True):
        function = tool["function"]
        root = function.get("parameters") or {}
        original = original_tool["function"].get("parameters") or {}
        checkers[function["name"]] = _create_checker(original if "properties" in original else root)
        reference_types: dict[str, set[type]] = {}
        for name, schema in root.get("properties", {}).items():
            allowed = _collect_types(schema, root, reference_types)
            others = allowed.intersection(_TYPES.values())
            if allowed & _NUMBER_TYPES and _restricts_strings(schema):
                others |= _NUMBER_TYPES
            if str in allowed and others:
                types.setdefault(function["name"], {})[name] = others
    return _ArgumentFilter(decoder, types, checkers) if types else decoder


def _restricts_strings(schema: JsonObject) -> bool:
    keys = ("$ref", "enum", "const", "pattern", "format", "minLength", "maxLength")
    return any(key in schema for key in keys) or any(
        map(_restricts_strings, schema.get("anyOf", ()))
    )


def _create_checker(parameters: JsonObject) -> SchemaChecker:
    """Return a checker for an object that has only some of the arguments."""
    keys = parameters.keys() & {"properties", "$defs", "definitions"}
    return SchemaChecker({key: parameters[key] for key in keys})


def _collect_types(schema: JsonObject, root: JsonObject, cache: dict[str, set[type]]) -> set[type]:
    if reference := schema.get("$ref"):
        if reference not in cache:
            cache[reference] = _collect_types(
                root["$defs"][reference.rpartition("/")[2]], root, cache
            )
        return cache[reference]
    names = schema.get("type", ())
    names = [names] if isinstance(names, str) else names
    types = {str if name == "string" else _TYPES.get(name, float) for name in names}
    values = [schema["const"]] if "const" in schema else schema.get("enum", ())
    types.update(map(type, values))
    return types.union(*(_collect_types(one, root, cache) for one in schema.get("anyOf", ())))


class _ArgumentFilter(ChunkFilter):
    """Withholds the arguments of each call of a tool in `types` until they are complete."""

    def __init__(
        self,
        decoder: StreamDecoder,
        types: dict[str, dict[str, set[type]]],
        checkers: dict[str, SchemaChecker],
    ) -> None:
        super().__init__(decoder)
        self._types = types
        self._checkers = checkers
        self._index, self._name = 0, ""
        self._arguments = bytearray()

    def filter_chunk(self, chunk: JsonObject | None) -> Iterator[JsonObject | None]:
        match chunk:
            case {"choices": [{"delta": dict(delta)} as choice]}:
                fragments = [
                    new
                    for old in delta.pop("tool_calls", None) or ()
                    for new in self._filter_fragment(old)
                ]
                if choice.get("finish_reason"):
                    fragments += self._release_arguments()
                if fragments:
                    delta["tool_calls"] = fragments
            case {"error": _} if fragments := self._release_arguments():
                yield {"choices": [{"index": 0, "delta": {"tool_calls": fragments}}]}
        yield chunk

    def _filter_fragment(self, fragment: JsonObject) -> Iterator[JsonObject]:
        match fragment:
            case {"index": int(index), "function": dict(function)}:
                if index != self._index:
                    yield from self._release_arguments()
                    self._index, self._name = index, ""
                self._name += str(function.get("name") or "")
                if self._name in self._types:
                    self._arguments += str(function.get("arguments") or "").encode()
                    function["arguments"] = ""
                    if len(self._arguments) > MAX_OUTPUT_BYTES:
                        raise OutputTooLargeError(f"a call exceeds {MAX_OUTPUT_BYTES} bytes")
                    if not (function.get("name") or fragment.get("id")):
                        return
        yield fragment

    def _release_arguments(self) -> list[JsonObject]:
        text, self._arguments = self._arguments.decode(), bytearray()
        with contextlib.suppress(ValueError, RecursionError):  # The call may be truncated.
            arguments = msgspec.json.decode(text, type=dict[str, msgspec.Raw])
            checker = self._checkers[self._name]
            for name, types in self._types[self._name].items():
                with contextlib.suppress(ValueError, KeyError, SchemaError):
                    raw_text = msgspec.json.decode(arguments[name], type=str)
                    value = msgspec.json.decode(raw_text)
                    is_number = type(value) in _NUMBER_TYPES
                    if is_number and not checker.find_violation({name: raw_text}):
                        continue  # The string is as likely to be meant as the number.
                    # As with an escaped key, no `pattern` is certain to hold without a grammar.
                    if type(value) in types and not checker.find_violation(
                        {name: value}, has_escaped_key=True
                    ):
                        arguments[name] = msgspec.Raw(raw_text)
            text = msgspec.json.encode(arguments).decode()
        return [{"index": self._index, "function": {"arguments": text}}] if text else []
