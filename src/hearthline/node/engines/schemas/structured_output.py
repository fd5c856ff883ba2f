"""`response_format` and the schemas of `tools`, on the engines that are built on llama.cpp.

A grammar enforces what it can, and `AnswerChecker` fails an answer that violates the rest.
If there is such a rest, the output is provisional, and routers withhold it until it has passed.
"""

import contextlib
import json
import re
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import msgspec

from hearthline.node.engines.chunks import EngineError
from hearthline.node.engines.generic import ChunkFilter, StreamDecoder, create_refusal
from hearthline.node.engines.schemas.grammar_alternatives import GrammarAlternatives
from hearthline.node.engines.schemas.grammar_schemas import SchemaRewriter, SchemaTooLargeError
from hearthline.node.engines.schemas.json_schema import UNVERIFIABLE, SchemaChecker, SchemaError
from hearthline.node.engines.schemas.long_integers import LongIntegers
from hearthline.node.interfaces import JsonObject
from hearthline.protocol.messages import StopReason

_MAX_FORMAT_GRAMMAR_BYTES = 1_000_000
_MAX_TOOL_GRAMMAR_BYTES = 8_000_000
_LONG_INTEGER_GRAMMAR_BYTES = 700_000
_BUILT_IN_RULE_BYTES = 4096
_FORMAT_NAME = "`response_format`"
_OPENING_FENCE = re.compile(r"\A\s*```(json)?")
_JSON_STRING = re.compile(r'"((?:[^"\\]++|\\.)*+)"(\s*+:)?')
_ASCII_ESCAPE = re.compile(r"\\u00[2-7]")


class OutputSchemas:
    """The schemas of one request. Its methods raise `EngineError` for one that is unsupported."""

    def __init__(self, request: JsonObject, *, has_format_grammar: bool = True) -> None:
        self._has_format_grammar = has_format_grammar
        self._tools: list[JsonObject] = request.get("tools", [])
        self._strict_schemas: dict[str, JsonObject] = {
            function["name"]: function.get("parameters", {})
            for function in (tool["function"] for tool in self._tools)
            if function.get("strict") and request.get("tool_choice") != "none"
        }
        self._has_stop = bool(request.get("stop"))
        self._long_integers = LongIntegers(request)
        self.format_schema: JsonObject | None = None
        self._is_format_enforced = True
        self._is_format_strict = False
        self._is_grammar_exact = True
        self._format_alternatives = GrammarAlternatives()
        self._tool_alternatives: defaultdict[str, GrammarAlternatives] = defaultdict(
            GrammarAlternatives
        )
        match request.get("response_format"):
            case {"type": "json_schema", "json_schema": {"schema": schema} as settings} if schema:
                self.format_schema = schema
                self._is_format_enforced = settings.get("strict") is not False
                self._is_format_strict = bool(settings.get("strict"))
            case {"type": "json_object" | "json_schema"}:
                self.format_schema = {"type": "object"}
        # The grammar of a format allows no tool call.
        if self.format_schema and self._tools and request.get("tool_choice") != "none":
            if request.get("tool_choice", "auto") == "auto":
                raise create_refusal(
                    "the engine cannot call `tools` with a JSON `response_format`; "
                    "set `tool_choice` to none, or leave out one of them"
                )
            self.format_schema = None
            del request["response_format"]

    def rewrite_format(self) -> tuple[JsonObject, int]:
        """Return `format_schema` for the engine, and an upper estimate of its grammar's bytes."""
        with _refuse_schema_errors(_FORMAT_NAME):
            if self._is_format_enforced and not self._is_format_strict:
                with contextlib.suppress(SchemaError):
                    return self._rewrite_format_schema()
                self._is_format_enforced = False  # OpenAI's default for `strict` is false.
            return self._rewrite_format_schema()

    def _rewrite_format_schema(self) -> tuple[JsonObject, int]:
        with contextlib.suppress(SchemaTooLargeError):
            return self._apply_format_rewriter(
                SchemaRewriter(_MAX_FORMAT_GRAMMAR_BYTES, has_long_integers=True)
            )
        return self._apply_format_rewriter(SchemaRewriter(_MAX_FORMAT_GRAMMAR_BYTES))

    def _apply_format_rewriter(self, rewriter: SchemaRewriter) -> tuple[JsonObject, int]:
        schema = rewriter.rewrite_schema(
            self.format_schema or {}, is_enforced=self._is_format_enforced, is_tool=False
        )
        if self._is_format_enforced and not self._has_format_grammar:
            if rewriter.has_pattern:
                raise SchemaError("with the model's chat template, the engine ignores `pattern`")
            self._is_grammar_exact = False
        self._is_grammar_exact &= rewriter.is_exact
        self._format_alternatives = rewriter.alternatives
        if self._has_format_grammar:
            self._long_integers.set_limits(rewriter.get_integer_limits(), rewriter.has_long_bound)
        return schema, rewriter.grammar_bytes + _BUILT_IN_RULE_BYTES

    def rewrite_tools(self) -> list[JsonObject]:
        """Return `tools` for both the grammar and the prompt, which 64-bit bounds would bloat."""
        return self._apply_tool_rewriter(SchemaRewriter(_MAX_TOOL_GRAMMAR_BYTES))

    def split_tools(self, has_raw_arguments: bool) -> tuple[list[JsonObject], list[JsonObject]]:
        """Return `tools` for the prompt, and for the grammar."""
        prompt_rewriter = SchemaRewriter(_MAX_TOOL_GRAMMAR_BYTES, is_for_prompt=True)
        rewriter = SchemaRewriter(
            _MAX_TOOL_GRAMMAR_BYTES + _LONG_INTEGER_GRAMMAR_BYTES,
            has_separate_prompt=True,
            has_long_integers=True,
            has_raw_arguments=has_raw_arguments,
        )
        return self._apply_tool_rewriter(prompt_rewriter), self._apply_tool_rewriter(rewriter)

    def _apply_tool_rewriter(self, rewriter: SchemaRewriter) -> list[JsonObject]:
        """The check of the answer takes the last `rewriter` for that of the grammar."""
        tools = []
        for tool in self._tools:
            function = dict(tool["function"])
            if schema := function.get("parameters"):
                is_strict = function["name"] in self._strict_schemas
                with _refuse_schema_errors(_name_tool(function["name"])):
                    function["parameters"] = rewriter.rewrite_schema(
                        schema, is_enforced=is_strict, is_tool=True
                    )
                self._is_grammar_exact &= rewriter.is_exact or not is_strict
                self._tool_alternatives[function["name"]] = rewriter.alternatives
            tools.append(tool | {"function": function})
        self._is_grammar_exact &= len({tool["function"]["name"] for tool in tools}) == len(tools)
        if not self.format_schema:
            self._long_integers.set_limits(rewriter.get_integer_limits(), rewriter.has_long_bound)
        return tools

    def require_checkable_tools(self, *, has_nested_grammar: bool = False) -> None:
        """For an engine or a template that has no grammar for tools' arguments.

        With `has_nested_grammar`, it has one for each argument that is an array or an object.
        """
        rewriter = SchemaRewriter(_MAX_TOOL_GRAMMAR_BYTES, is_compiled=False)
        self._is_grammar_exact &= not self._strict_schemas
        for name, schema in self._strict_schemas.items():
            with _refuse_schema_errors(_name_tool(name)):
                rewritten = rewriter.rewrite_schema(schema, is_enforced=True, is_tool=True)
                is_enforced = has_nested_grammar and _has_only_nested_patterns(rewritten)
                if rewriter.has_pattern and not is_enforced:
                    raise SchemaError("the engine ignores `pattern` in a tool")

    def add_checker(self, decoder: StreamDecoder, prefill: str = "") -> StreamDecoder:
        """`prefill` is the start of the answer, from which the engine's grammar continues."""
        format_schema = self.format_schema if self._is_format_enforced else None
        fallback_checker = None
        if self.format_schema and decoder.is_provisional():
            fallback_checker = self._format_alternatives.create_checker(
                format_schema or {}, trusts_patterns=not self._is_format_strict
            )
        has_other_check = self._strict_schemas or fallback_checker or self._long_integers.limits
        if format_schema is None and not has_other_check:
            return decoder
        # The check of integers delays no stream: it replaces the finish reason with an error.
        is_checked = format_schema or self._strict_schemas or fallback_checker
        is_provisional = bool(is_checked and (prefill or not self._is_grammar_exact))
        # An exact grammar follows only alternatives that the answer satisfies.
        trusts_patterns = self._is_grammar_exact
        format_checker = None
        if format_schema:
            format_checker = self._format_alternatives.create_checker(
                format_schema,
                trusts_patterns=trusts_patterns or not self._is_format_strict,
            )
        tool_checkers = {
            name: self._tool_alternatives[name].create_checker(
                schema, trusts_patterns=trusts_patterns
            )
            for name, schema in self._strict_schemas.items()
        }
        return AnswerChecker(
            decoder,
            format_checker,
            fallback_checker,
            tool_checkers,
            self._has_stop,
            prefill,
            is_provisional,
            self._long_integers,
            has_json_content=bool(self.format_schema),
        )


class AnswerChecker(ChunkFilter):
    """Withholds the finish reason of a complete answer that violates its schema."""

    def __init__(
        self,
        decoder: StreamDecoder,
        format_checker: SchemaChecker | None,
        fallback_checker: SchemaChecker | None,
        tool_checkers: dict[str, SchemaChecker],
        has_stop: bool,
        prefill: str,
        is_provisional: bool,
        long_integers: LongIntegers,
        has_json_content: bool,
    ) -> None:
        """`fallback_checker` applies if `decoder` finds that the engine has used no grammar."""
        super().__init__(decoder)
        self._fallback_checker = fallback_checker
        self._format_checker = format_checker
        self._tool_checkers = tool_checkers
        self._has_stop = has_stop
        self._long_integers = long_integers
        self._has_json_content = has_json_content
        self._is_provisional = is_provisional
        # The grammar allows reasoning and a code fence before the JSON.
        self._json_prefix = _OPENING_FENCE.sub("", _remove_reasoning(prefill))
        self._has_reasoning = False
        self._texts: list[str] = []
        self._names: defaultdict[int, str] = defaultdict(str)
        self._arguments: defaultdict[int, list[str]] = defaultdict(list)

    def is_provisional(self) -> bool:
        return self._is_provisional or self._decoder.is_provisional()

    def filter_chunk(self, chunk: JsonObject | None) -> Iterator[JsonObject | None]:
        match chunk:
            case {"choices": [dict(choice)]}:
                self._record_delta(choice.get("delta"))
                if choice.get("finish_reason") == "stop" and self._has_ended_in_reasoning():
                    choice["finish_reason"] = "length"
                elif choice.get("finish_reason") in ("stop", "tool_calls"):
                    try:
                        self._check_answer()
                    except EngineError as error:
                        raise EngineError(str(error), StopReason.INVALID_OUTPUT) from error
        yield chunk

    def _has_ended_in_reasoning(self) -> bool:
        """No grammar applies before the answer, and a stream has already delivered the rest."""
        is_checked = self._format_checker and not (self._is_provisional or self._has_stop)
        has_answer = self._names or any(map(str.strip, self._texts))
        return bool(is_checked and self._has_reasoning and not has_answer)

    def _record_delta(self, delta: Any) -> None:
        match delta:
            case {"reasoning": str(text)} | {"reasoning_content": str(text)} if text:
                self._has_reasoning = True
        match delta:
            case {"content": str(text)}:
                self._texts.append(text)
        match delta:
            case {"tool_calls": list(fragments)}:
                for fragment in fragments:
                    match fragment:
                        case {"index": int(index), "function": dict(function)}:
                            self._names[index] += str(function.get("name") or "")
                            self._arguments[index].append(str(function.get("arguments") or ""))

    def _check_integers(self) -> None:
        for fragments in (*self._arguments.values(), self._texts if self._has_json_content else []):
            text = "".join(fragments)
            if self._long_integers.has_truncated_exponent(text):
                raise create_refusal(
                    "the engine's grammar may have truncated an exponent, because it allows no "
                    "digit after a leading zero; ask for decimal notation, or use the type `string`"
                )
            if self._long_integers.has_truncated_integer(text):
                raise create_refusal(
                    "the engine's grammar may have truncated an integer, because it allows no "
                    "further digit; give it the type `string`"
                )

    def _check_answer(self) -> None:
        self._check_integers()
        for index, name in self._names.items():
            if checker := self._tool_checkers.get(name):
                self._check_text("".join(self._arguments[index]) or "{}", checker, _name_tool(name))
        checker = self._fallback_checker if self._decoder.is_provisional() else self._format_checker
        if checker and not self._names:
            text = "".join(self._texts)
            # A server that does not continue a prefill sends a whole answer.
            if self._json_prefix and (self._has_stop or _is_json(self._json_prefix + text)):
                text = self._json_prefix + text
            self._check_text(text, checker, _FORMAT_NAME)

    def _check_text(self, text: str, checker: SchemaChecker, schema_name: str) -> None:
        lacks_grammar = self._decoder.is_provisional()
        try:
            value = msgspec.json.decode(text)
        except (ValueError, RecursionError) as error:
            is_prose = lacks_grammar and not text.lstrip().startswith(("{", "[", '"'))
            if self._has_stop and schema_name == _FORMAT_NAME and not is_prose:
                return  # The client's stop sequence may have ended it.
            if not self.is_provisional() and _has_json_syntax(text):
                return
            raise create_refusal(f"the model's output for {schema_name} is not JSON") from error
        # An exact grammar vouches for an answer that exceeds the limits of the check.
        ignored_errors = () if self.is_provisional() else (SchemaError, RecursionError)
        keyword = None
        with _refuse_schema_errors(schema_name), contextlib.suppress(*ignored_errors):
            # As with an escaped key, no `pattern` is certain to hold without a grammar.
            keyword = checker.find_violation(
                value, has_escaped_key=lacks_grammar or _has_escaped_key(text)
            )
        if keyword == UNVERIFIABLE and lacks_grammar:
            raise create_refusal(
                f"the engine enforces a `pattern` in the schema of {schema_name} only after "
                "reasoning, and the answer has none; enable reasoning, or leave out `strict`"
            )
        if keyword == UNVERIFIABLE:
            raise create_refusal(
                f"the model's output satisfies the schema of {schema_name} only if a `pattern` "
                "holds or fails where the engine has not enforced it; separate the alternatives "
                "of `anyOf` and `oneOf` with a required `const`, or set `strict` to false"
            )
        if keyword:
            raise create_refusal(
                f"the model's output violates `{keyword}` in the schema of {schema_name}, which "
                "the engine cannot enforce; state it in the prompt, or set `strict` to false"
            )


def _has_only_nested_patterns(parameters: JsonObject) -> bool:
    """Return whether each `pattern` of a rewritten tool is within an array or object argument."""
    others = [parameters.get("anyOf"), parameters.get("additionalProperties")]
    for argument in parameters.get("properties", {}).values():
        if argument.get("type") not in ("array", "object"):
            others.append(argument)
    encoded = msgspec.json.encode(others)
    return b'"pattern":' not in encoded and b'"$ref":' not in encoded


def _remove_reasoning(text: str) -> str:
    return text.partition("</think>")[2] if text.lstrip().startswith("<think>") else text


def _has_escaped_key(text: str) -> bool:
    """Return whether a key in `text`, which is valid JSON, escapes a printable ASCII character."""
    return bool(_ASCII_ESCAPE.search(text)) and any(
        match[2] and _ASCII_ESCAPE.search(match[1]) for match in _JSON_STRING.finditer(text)
    )


def _is_json(text: str) -> bool:
    try:
        msgspec.json.decode(text)
    except (ValueError, RecursionError):
        return False
    return True


def _has_json_syntax(text: str) -> bool:
    """Unlike `_is_json`, this accepts lone surrogates, `1e999` and any depth, as a grammar does."""
    try:
        json.loads(text, parse_int=str, parse_float=str, parse_constant=int)
    except ValueError:
        return False
    except RecursionError:
        return True
    return True


def _name_tool(name: str) -> str:
    return f"the tool {name[:64]!r}"


@contextlib.contextmanager
def _refuse_schema_errors(schema_name: str) -> Iterator[None]:
    try:
        yield
    except (SchemaError, RecursionError) as error:
        raise create_refusal(f"the schema of {schema_name} cannot be enforced: {error}") from error
