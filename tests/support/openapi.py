"""The OpenAPI descriptions in docs/openapi, and an HTTP client that checks each call with one."""

import functools
import json
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import httpx2
import yaml
from jsonschema import Draft202012Validator

DESCRIPTION_DIRECTORY = Path(__file__).parents[2] / "docs/openapi"


@functools.cache
def load_description(port_name: str) -> dict[str, Any]:
    return yaml.load((DESCRIPTION_DIRECTORY / f"{port_name}.yaml").read_text(), yaml.CSafeLoader)


def list_operations(port_name: str) -> set[tuple[str, str]]:
    """Return the path template and the upper-case method of each operation."""
    paths = load_description(port_name)["paths"]
    return {(path, key.upper()) for path in paths for key in paths[path] if key != "parameters"}


def forbid_unknown_fields(node: Any) -> Any:
    """Return a copy in which an object has only its documented fields, unless it allows others."""
    if isinstance(node, list):
        return list(map(forbid_unknown_fields, node))
    if not isinstance(node, dict):
        return node
    default = {"additionalProperties": False} if "properties" in node else {}
    return default | {key: forbid_unknown_fields(value) for key, value in node.items()}


class CheckedClient:
    """Asserts that the description has each call's parameters, body, reply and stream events."""

    def __init__(self, port_name: str, http_client: httpx2.Client) -> None:
        self.called_operations: set[tuple[str, str]] = set()
        self.path_values: dict[str, str] = {}
        """What `call` puts into path templates."""
        self._description = forbid_unknown_fields(load_description(port_name))
        self._validator = Draft202012Validator(self._description)
        self._http_client = http_client

    def call(self, line: str, status: int = 200, **options: Any) -> Any:
        """Send `METHOD TEMPLATE`. Return the body, or the list of a stream's events."""
        return self._read_body(line, status, options, is_lazy=False)

    def open_stream(self, line: str, **options: Any) -> Iterator[Any]:
        return self._read_body(line, 200, options, is_lazy=True)

    def _read_body(self, line: str, status: int, options: dict[str, Any], is_lazy: bool) -> Any:
        method, template = line.split()
        operation = self._description["paths"][template][method.lower()]
        self._check_request(operation, options)
        self.called_operations.add((template, method))
        url = template.format_map(self.path_values)
        reply = self._http_client.send(
            self._http_client.build_request(method, url, **options), stream=True
        )
        assert reply.status_code == status, reply.read()
        responses = operation["responses"]
        response = self._resolve_reference(responses.get(str(status)) or responses["default"])
        for name, header in response.get("headers", {}).items():
            assert name in reply.headers or not header.get("required"), name
        media_type = reply.headers["content-type"].partition(";")[0]
        schema = response["content"][media_type].get("schema")
        if media_type == "text/event-stream":
            events = self._iterate_events(reply, schema)
            return events if is_lazy else list(events)
        reply.read()
        return self._validate_value(reply.json(), schema) if schema else reply.text

    def _check_request(self, operation: dict[str, Any], options: dict[str, Any]) -> None:
        parameters = map(self._resolve_reference, operation.get("parameters", ()))
        schemas = {each["name"]: each["schema"] for each in parameters}
        for name, value in options.get("params", {}).items():
            self._validate_value(value, schemas[name])
        assert options.get("headers", {}).keys() - {"Authorization"} <= schemas.keys()
        if "json" in options:
            schema = operation["requestBody"]["content"]["application/json"]["schema"]
            self._validate_value(options["json"], schema)

    def _iterate_events(self, reply: httpx2.Response, schema: dict[str, Any]) -> Iterator[Any]:
        for line in reply.iter_lines():
            if match := re.fullmatch("data: (.*)", line):
                is_end = match[1] == "[DONE]"
                yield self._validate_value(match[1] if is_end else json.loads(match[1]), schema)

    def _resolve_reference(self, node: dict[str, Any]) -> dict[str, Any]:
        if "$ref" not in node:
            return node
        section, name = node["$ref"].split("/")[2:]
        return self._description["components"][section][name]

    def _validate_value(self, value: Any, schema: dict[str, Any]) -> Any:
        self._validator.evolve(schema=schema).validate(value)
        return value
