"""Builds and rewrites the schemas of engine requests."""

import json
import re

import pytest

from hearthline.node.engines.chunks import EngineError
from hearthline.node.engines.schemas.json_schema import (
    resolve_reference,
)
from tests.support.api import build_chunk_fields
from tests.support.engine_calls import (
    adapt_request,
)
from tests.support.scripted_ollama import build_end, build_line

KINDS = pytest.mark.parametrize("kind", ["llama-server", "ollama"])


def build_format(schema, **settings):
    return {"type": "json_schema", "json_schema": {"schema": schema} | settings}


def build_tool(schema, **settings):
    return {"type": "function", "function": {"name": "f", "parameters": schema} | settings}


def get_engine_schema(kind, response_format):
    body, _ = adapt_request(kind, response_format=response_format)
    if kind == "ollama":
        return body["format"]
    return body["response_format"].get("json_schema", {}).get("schema")


def get_root(schema):
    """Skip the indirection at the top level."""
    match schema:
        case {"anyOf": [{"$ref": reference}]}:
            return schema["$defs"][reference.rpartition("/")[2]]
    return schema


TOOLS = [{"type": "function", "function": {"name": "f"}}]
PROMPT = "Cancel order 1234567890123456789."
JSON_MODE = build_format({})


def rewrite_format(schema, prompt=PROMPT):
    response_format = {"type": "json_schema", "json_schema": {"schema": schema}}
    body, _ = adapt_request("llama-server", content=prompt, response_format=response_format)
    root = body["response_format"]["json_schema"]["schema"]
    return resolve_reference(root, root["anyOf"][0]["$ref"])


def is_integer_served(prompt, value, **bounds):
    response_format = build_format({"type": "integer"} | bounds)
    _, decoder = adapt_request("ollama", content=prompt, response_format=response_format)
    lines = [build_line(str(value)), build_end()]
    try:
        list(decoder.decode_chunks("".join(f"{json.dumps(line)}\n" for line in lines).encode()))
    except EngineError as error:
        if "truncated an integer" not in str(error):
            raise
        return False
    return True


def rewrite_schema(schema, **settings):
    return get_root(get_engine_schema("llama-server", build_format(schema, **settings)))


def allows_string(text, strict, **keywords):
    return bool(re.fullmatch(rewrite_schema(keywords, strict=strict)["pattern"], text))


DIGITS = {"type": "string", "pattern": "^[0-9]+$"}
AMOUNT = {"type": "number", "maximum": 1}


def build_object(**properties):
    return {"properties": properties, "required": list(properties), "additionalProperties": False}


def find_refusal(schema, text, is_tool=False, **settings):
    """Return the agent's error for the answer `text`, or None."""
    fields, delta = {"response_format": build_format(schema, **settings)}, {"content": text}
    if is_tool:
        fields = {"tools": [build_tool(schema, **settings)]}
        delta = {"tool_calls": [{"index": 0, "function": {"name": "f", "arguments": text}}]}
    _, decoder = adapt_request("llama-server", **fields)
    chunks = build_chunk_fields(delta), build_chunk_fields({}, "stop")
    try:
        list(
            decoder.decode_chunks(
                b"".join(b"data: %b\n\n" % json.dumps(chunk).encode() for chunk in chunks)
            )
        )
    except EngineError as error:
        return str(error)
    return None


def find_refusal_beside_date(keyword, is_tool):
    alternatives = [{"format": "date"}, {"maxLength": 1}, {"enum": ["none"]}, DIGITS]
    schema = build_object(value={keyword: alternatives}, amount=AMOUNT)
    return find_refusal(schema, '{"value": "12", "amount": 1}', is_tool, strict=True)


def get_grammar_pattern(name):
    response_format = build_format({"type": "string", "format": name}, strict=True)
    return get_root(get_engine_schema("llama-server", response_format))["pattern"]
