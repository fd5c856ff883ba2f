"""Requests that make a small model repeat a known answer, and what a client must then get.

Each conversation has the answer three times. A valid answer must arrive unchanged. An invalid one
must be replaced by a valid one, or fail explicitly.
"""

import json
from dataclasses import dataclass, field

import jsonschema_rs

STRING = {"type": "string"}


def build_object(other_schema=False, **properties):
    schema = {"type": "object", "properties": properties, "required": list(properties)}
    return schema | {"additionalProperties": other_schema}


def build_format(schema, **settings):
    settings = {"name": "record", "schema": schema, "strict": True} | settings
    return {"type": "json_schema", "json_schema": settings}


def build_tool(name, parameters, **settings):
    return {"type": "function", "function": {"name": name, "parameters": parameters} | settings}


def build_repetition(answer, **fields):
    question = {"role": "user", "content": "Again"}
    messages = [question, {"role": "assistant", "content": answer}] * 3 + [question]
    return {"messages": messages, "temperature": 0, "max_tokens": 90} | fields


WEATHER_TOOL = build_tool("get_weather", build_object(city=STRING))
WEATHER_CALLS = [("get_weather", {"city": "Oslo"})]
CALL_TEXTS = {
    "hermes": '<tool_call>\n{"name": "get_weather", "arguments": {"city": "Oslo"}}\n</tool_call>',
    "qwen_xml": "<tool_call>\n<function=get_weather>\n<parameter=city>\nOslo\n</parameter>\n"
    "</function>\n</tool_call>",
    "glm": "<tool_call>get_weather\n<arg_key>city</arg_key>\n<arg_value>Oslo</arg_value>\n"
    "</tool_call>",
    "glm_compact": "<tool_call>get_weather<arg_key>city</arg_key><arg_value>Oslo</arg_value>"
    "</tool_call>",
    "mistral_list": '[TOOL_CALLS][{"name": "get_weather", "arguments": {"city": "Oslo"}}]',
    "mistral": '[TOOL_CALLS]get_weather[ARGS]{"city": "Oslo"}',
    "bare_json": '{"name": "get_weather", "parameters": {"city": "Oslo"}}',
    "derived_json": '<invoke>get_weather<input>{"city": "Oslo"}</invoke>',
    "derived_tags": '<invoke name="get_weather"><input name="city">Oslo</input></invoke>',
    "derived_python": '[get_weather(city="Oslo")]',
    "gemma": '<|tool_call>call:get_weather{city:<|"|>Oslo<|"|>}<tool_call|>',
    "harmony": "<|channel|>commentary to=functions.get_weather <|constrain|>json<|message|>"
    '{"city": "Oslo"}',
}
"""By the `syntax` of tests/engines/chat_template.jinja."""


@dataclass
class Answer:
    content: str = ""
    calls: list = field(default_factory=list)
    """The name and the decoded arguments of each."""
    reasoning: str = ""


@dataclass
class Case:
    request: dict
    expected: Answer | None
    """None accepts any answer that satisfies the `response_format`."""
    may_fail: bool = False
    """Whether `invalid_output` is right too."""

    def check_answer(self, answer):
        if self.expected:
            assert answer == self.expected
        else:
            schema = self.request["response_format"]["json_schema"]["schema"]
            jsonschema_rs.validate(schema, json.loads(answer.content), validate_formats=True)


def _build_value_case(schema, value, is_valid=True, may_fail=False):
    schema = build_object(v=schema) | {"$defs": {"count": {"type": "integer"}}}
    answer = f'{{"v": {value}}}'
    request = build_repetition(answer, response_format=build_format(schema))
    return Case(request, Answer(answer) if is_valid else None, may_fail)


def build_tool_case(text, content="", calls=WEATHER_CALLS, **fields):
    return Case(
        build_repetition(text, **{"tools": [WEATHER_TOOL]} | fields), Answer(content, calls)
    )


_CALL = CALL_TEXTS["hermes"]
_UNKNOWN_CALL = _CALL.replace("get_weather", "get_time")
_PATTERNS = [STRING | {"pattern": one} for one in ("^a[0-9]-[0-9]{2}$", "^a[0-9]{2}-[0-9]$")]
_VALID_VALUES = {
    "quotes": (STRING, r'"He said \"no\" twice."'),
    "24 digits": ({"type": "integer"}, "123456789012345678901234"),
    "exponent with a zero": ({"type": "number"}, "1e-05"),
    "17 decimals": ({"type": "number"}, "0.12345678901234567"),
    "long fraction": (STRING | {"format": "date-time"}, '"2026-01-02T03:04:05.1234567891Z"'),
    "fraction in a duration": (STRING | {"format": "duration"}, '"PT1.5S"'),
    "accented letter": (STRING | {"pattern": r"^\w+$"}, '"José"'),
    "escaped letter": (STRING, r'"Jos\u00e9"'),
    "quotes with minLength": (STRING | {"minLength": 1}, r'"He said \"no\" twice."'),
    "line break with maxLength": (STRING | {"maxLength": 500}, r'"First.\nSecond."'),
    "exponent with minimum": ({"type": "number", "minimum": 0}, "2.5e-7"),
    "decimals with bounds": ({"type": "number", "minimum": -90, "maximum": 90}, "59.9138688"),
    "unanchored pattern": (STRING | {"pattern": "^INV"}, '"INV-204"'),
    "multipleOf": ({"type": "integer", "multipleOf": 5}, "10"),
    "uniqueItems": ({"type": "array", "items": STRING, "uniqueItems": True}, '["a", "b"]'),
    "similar patterns": ({"oneOf": _PATTERNS}, '"a1-23"'),
    "prefix of a name": (build_object(STRING, username=STRING), '{"username": "a", "user": "b"}'),
    "accented name": (build_object(STRING, größe=STRING), '{"größe": "a", "color": "b"}'),
    "nullable": (STRING | {"nullable": True}, "null"),
    "optional names out of order": (
        {"properties": {"first": STRING, "last": STRING}},
        '{"last": "Holm", "first": "Ida"}',
    ),
}
CASES = {name: _build_value_case(*row) for name, row in _VALID_VALUES.items()} | {
    "invalid date": _build_value_case(STRING | {"format": "date"}, '"2026-02-31"', False),
    "invalid beside $ref": _build_value_case({"$ref": "#/$defs/count", "maximum": 5}, "7", False),
    "invalid for not": _build_value_case(
        STRING | {"not": {"const": "admin"}}, '"admin"', is_valid=False, may_fail=True
    ),
    "call": build_tool_case(_CALL),
    "last <": build_tool_case("The sign is <", "The sign is <", []),
    "last <tool": build_tool_case("It starts with <tool", "It starts with <tool", []),
    "marker in text": build_tool_case("Use the <tool_call> tag.", "Use the <tool_call> tag.", []),
    "text after a call": build_tool_case(_CALL + " Please wait.", " Please wait."),
    "arguments before name": build_tool_case(
        '<tool_call>\n{"arguments": {"city": "Oslo"}, "name": "get_weather"}\n</tool_call>'
    ),
    "forced call of any object": build_tool_case(
        _CALL, tools=[build_tool("get_weather", {"type": "object"})], tool_choice="required"
    ),
    "unknown function": build_tool_case(_UNKNOWN_CALL, _UNKNOWN_CALL, []),
    "call beside a format": build_tool_case(
        _CALL, response_format=build_format(build_object(v=STRING))
    ),
}


def assemble_answer(deltas):
    """Return the `Answer` of a stream's deltas, or of one whole message."""
    answer, calls = Answer(), {}
    for delta in deltas:
        answer.content += delta.get("content") or ""
        answer.reasoning += delta.get("reasoning") or delta.get("reasoning_content") or ""
        for index, fragment in enumerate(delta.get("tool_calls") or ()):
            call = calls.setdefault(fragment.get("index", index), ["", ""])
            call[0] += fragment["function"].get("name") or ""
            call[1] += fragment["function"].get("arguments") or ""
    for name, arguments in calls.values():
        try:
            answer.calls.append((name, json.loads(arguments)))
        except ValueError:
            answer.calls.append((name, arguments))
    return answer
