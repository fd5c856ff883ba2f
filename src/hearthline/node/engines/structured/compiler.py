"""The one grammar of an answer: its reasoning, and then its calls, its text or its JSON."""

import contextlib
import functools
import json
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

from hearthline.node.engines.structured.notation import (
    GbnfGrammar,
    LarkGrammar,
    SchemaError,
    join_alternatives,
    quote_text,
)
from hearthline.node.engines.structured.patterns import merge_ranges
from hearthline.node.engines.structured.plan import (
    ArgumentTypes,
    CompiledPlan,
    CompileJob,
    Schema,
)
from hearthline.node.engines.structured.schemas import (
    ALL_TYPES,
    TYPE_KEYWORDS,
    JsonSchema,
    create_validator,
    expand_schemas,
    list_constants,
    list_types,
    normalize_schema,
    remove_invalid_keywords,
)
from hearthline.node.engines.structured.syntaxes import (
    ARGUMENTS_FIRST,
    BARE_JSON,
    NAME_CHARACTERS,
    SILENT_MARKERS,
    ArgumentTags,
    CallSyntax,
    format_last_name,
)
from hearthline.node.engines.structured.values import (
    ANY_OBJECT,
    PYTHON_CONSTANTS,
    LiteralCompiler,
    ValueCompiler,
    list_properties,
)

_MAX_PARALLEL_SCHEMA_COUNT = 128
"""Arguments before their name must be parsed by every schema at once."""


class AnswerCompiler:
    """Compiles an `AnswerPlan` into one grammar for reasoning, calls, and text or JSON."""

    def __init__(self, job: CompileJob) -> None:
        self._plan, self._marker_ids = job.plan, job.marker_ids
        self._grammar = LarkGrammar(job.marker_ids) if job.notation == "lark" else GbnfGrammar()
        self._values = ValueCompiler(self._grammar)
        self._messages = self._grammar.reserve_rule()
        """The rule for the rest of an answer that is a series of messages."""
        self._raw_strings: dict[str, str] = {}
        """The rule for a raw string and its end, by the tag that follows."""
        self._is_exact = True
        self._is_format_validated = False
        self._argument_types: ArgumentTypes = {}

    def compile_plan(self) -> CompiledPlan:
        """Return the compiled plan, or raise `SchemaError`."""
        plan, grammar, answers = self._plan, self._grammar, []
        if plan.format:
            with _name_errors("`response_format`"):
                root, self._is_format_validated = _check_schema(plan.format)
                self._values.set_root(root)
                value = self._values.compile_value([root])
                value = self._accept_rule(value, self._is_format_validated)
                answers.append(f"{self._format_choice(plan.framing.text_headers)} {value}")
        if plan.tools and plan.call_syntax:
            answers.append(self._compile_calls(plan.call_syntax))
        start = join_alternatives(answers)
        if plan.framing.text_headers:
            start = self._compile_messages(start)
        if self._marker_ids.keys() >= set(SILENT_MARKERS) and not plan.allows_text():
            before, after = map(grammar.format_markup, SILENT_MARKERS)
            start = f"{before}? {start} {after}?"
        # llguidance masks each end token but the tokenizer's EOS. llama-server allows them all.
        if isinstance(grammar, LarkGrammar) or plan.framing.text_headers:
            markers = plan.framing.end_markers + (plan.call_syntax or BARE_JSON).end_markers
            if end_markers := [one for one in markers if one in self._marker_ids]:
                start += f" {self._format_choice(end_markers)}{{0,2}}"
        if tags := plan.reasoning_tags:
            # A vLLM with a reasoning parser starts the whole grammar after the reasoning.
            has_space = not (plan.allows_text() or plan.framing.separator)
            start = grammar.add_rule(f"{self._values.space if has_space else ''} {start}")
            reasoning = grammar.add_free_text({tags.end: start}, may_end=False)
            if plan.starts_in_reasoning:
                start = reasoning
            elif not plan.framing.separator:
                opener = grammar.format_markup(tags.start)
                if plan.call_syntax and (prefix := plan.call_syntax.reasoning_prefix):
                    opener = f"{quote_text(prefix)}? {opener}"
                start = f"{opener} {reasoning} | {start}"
        return CompiledPlan(
            grammar.encode_rules(start),
            self._is_exact,
            self._is_format_validated,
            self._argument_types,
        )

    def _format_choice(self, texts: Iterable[str]) -> str:
        return join_alternatives([*map(self._grammar.format_markup, texts)] or ['""'])

    def _compile_messages(self, last_message: str) -> str:
        plan, grammar, choices = self._plan, self._grammar, [last_message]
        if plan.allows_text():
            choices.append(
                f"{self._format_choice(plan.framing.text_headers)} {self._add_message_text()}"
            )
        if (tags := plan.reasoning_tags) and plan.framing.separator:
            reasoning = grammar.add_free_text({tags.end: self._messages}, may_end=False)
            choices.append(f"{grammar.format_markup(tags.start)} {reasoning}")
        return grammar.define_rule(self._messages, " | ".join(choices))

    def _add_message_text(self) -> str:
        continuations = {self._plan.framing.separator or "\0": self._messages}
        return self._grammar.add_free_text(continuations, may_end=True)

    def _accept_rule(self, rule: str | None, is_validated: bool) -> str:
        if rule is None:
            raise SchemaError("no value satisfies it")
        self._is_exact &= self._values.is_exact or not is_validated
        return rule

    def _compile_calls(self, syntax: CallSyntax) -> str:
        plan, grammar, space = self._plan, self._grammar, self._values.space
        if syntax.literals:
            self._values = LiteralCompiler(grammar, syntax.literals)
        arguments = {}
        for name, schema in plan.tools.items():
            with _name_errors(f"the tool {name[:64]!r}"):
                arguments[name] = self._compile_arguments(name, schema, syntax)
        has_text = plan.allows_text() and not plan.framing.text_headers
        call, calls, ending, text = (grammar.reserve_rule() for _ in range(4))
        endings = [closer := self._format_choice(syntax.closers)]
        if plan.allows_parallel_calls:
            if not plan.framing.text_headers:
                endings = [f"{closer} {text if has_text else f'({space} {calls})?'}"]
            if syntax.separator:
                endings.append(f"{grammar.format_markup(syntax.separator)} {call}")
        grammar.define_rule(ending, " | ".join(endings))
        name_end = grammar.add_rule(self._format_choice(syntax.name_ends))
        heads = {syntax.format_name(n): f"{name_end} {a} {ending}" for n, a in arguments.items()}
        choices = [f"{grammar.format_markup(head)} {rest}" for head, rest in heads.items()]
        names: defaultdict[str, list[str]] = defaultdict(list)
        for name, rule in arguments.items():
            names[rule].append(quote_text(format_last_name(name)))
        if syntax.allows_name_last and len(names) <= _MAX_PARALLEL_SCHEMA_COUNT:
            bodies = (f"{rule} {join_alternatives(names[rule])}" for rule in names)
            choices.append(f"{quote_text(ARGUMENTS_FIRST)} {join_alternatives(bodies)} {ending}")
        if plan.allows_text() and not syntax.is_opener_text:
            # A call of an unknown function is text. Otherwise it would get a known one's name.
            prefix, suffix, *_ = syntax.format_name("\0").replace("\\u0000", "\0").split("\0")
            other_head = grammar.add_lexeme(
                f"{quote_text(prefix)} {self._compile_other_name(list(plan.tools))}"
            )
            rest = text if has_text else self._add_message_text()
            choices.append(f"{other_head} {grammar.format_markup(suffix)} {name_end} {rest}")
        grammar.define_rule(call, " | ".join(choices))
        if syntax.is_opener_text:
            stems = self._merge_prefixed_heads(heads)
            if has_text and syntax.name_template == "NAME" and (tags := syntax.argument_tags):
                # No delimiter ends a name, so an unknown one may extend a tool's.
                next_tags = (s + t for s in tags.separators for t in (tags.name_start, tags.end))
                rest = grammar.add_rule(f"{self._format_choice(next_tags)} {text}")
                for stem, rule in stems.items():
                    endings = [one.removeprefix(stem) for one in heads if one.startswith(stem)]
                    stems[stem] = grammar.add_rule(
                        f"{rule} | {self._compile_other_name(endings)} {rest}"
                    )
            triggers = {one + stem: rest for one in syntax.openers for stem, rest in stems.items()}
            # llguidance's lexer does not backtrack from a longer opener into the head.
            starts = [f"{grammar.format_markup(key)} {rest}" for key, rest in triggers.items()]
        else:
            triggers = {
                opener: call
                for opener in syntax.openers
                if not any(opener != other and opener.endswith(other) for other in syntax.openers)
            }
            starts = [f"{grammar.format_markup(opener)} {call}" for opener in syntax.openers]
        if not has_text:
            return grammar.define_rule(calls, " | ".join(starts))
        return grammar.define_rule(text, grammar.add_free_text(triggers, may_end=True))

    def _compile_other_name(self, names: list[str]) -> str:
        """Return the lexeme for a function's name that is none of `names`."""
        grammar = self._grammar

        def add_class(characters: Iterable[str]) -> str:
            return grammar.add_lexeme(
                grammar.format_class(merge_ranges((ord(c), ord(c)) for c in characters))
            )

        @functools.cache
        def compile_deviation(excluded: frozenset[str]) -> str:
            characters = NAME_CHARACTERS - excluded
            return (
                grammar.add_lexeme(f"{add_class(characters)} {any_character}*")
                if characters
                else ""
            )

        def compile_rest(endings: list[str], *, may_end: bool) -> str:
            groups: defaultdict[str, list[str]] = defaultdict(list)
            for ending in endings:
                if ending[:1] in NAME_CHARACTERS:
                    groups[ending[0]].append(ending[1:])
            choices = [f'"{key}" {compile_rest(groups[key], may_end=True)}' for key in groups]
            choices.append(compile_deviation(frozenset(groups)))
            return join_alternatives(filter(None, choices)) + "?" * (may_end and "" not in endings)

        any_character = add_class(NAME_CHARACTERS)
        return grammar.add_lexeme(compile_rest(names, may_end=False))

    def _merge_prefixed_heads(self, heads: dict[str, str]) -> dict[str, str]:
        """Return the same language without a key that extends another, for `add_free_text`."""
        choices: dict[str, list[str]] = {}
        stem = None
        for head in sorted(heads):
            if stem is not None and head.startswith(stem):
                choices[stem].append(f"{quote_text(head.removeprefix(stem))} {heads[head]}")
            else:
                stem, choices[head] = head, [heads[head]]
        return {key: self._grammar.add_rule(" | ".join(each)) for key, each in choices.items()}

    def _compile_arguments(self, name: str, schema: Schema, syntax: CallSyntax) -> str:
        """Return the expression of a tool's arguments.

        A call that is neither strict nor forced may have any arguments, in any order.
        """
        root, is_validated = _check_schema(schema)
        self._values.set_root(root)
        is_enforced = is_validated or self._plan.is_call_required
        schemas = [ANY_OBJECT, root] if is_enforced else [ANY_OBJECT]
        if isinstance(self._values, LiteralCompiler):
            return self._accept_rule(self._values.compile_arguments(schemas), is_validated)
        if tags := syntax.argument_tags:
            self._values.is_exact &= not (tags.json_name_end or tags.has_cdata)
            self._argument_types[name] = _list_argument_types(root)
            return self._accept_rule(self._compile_tagged_object(schemas, tags), is_validated)
        value = self._accept_rule(self._values.compile_value(schemas), is_validated)
        return f"{self._values.space} {value}"

    def _compile_tagged_object(self, schemas: list[Any], tags: ArgumentTags) -> str | None:
        """Return the expression of the arguments. Each member includes the tag that follows it."""
        grammar, values = self._grammar, self._values
        separator = grammar.add_rule(" | ".join(map(quote_text, tags.separators)))
        name_start, end = map(grammar.format_markup, (tags.name_start, tags.end))
        name_end = grammar.add_rule(" | ".join(map(grammar.format_markup, tags.name_ends)))
        last_members: dict[str, str] = {}

        def compile_member(key: str, value_schemas: list[Any]) -> str | None:
            if (expressions := self._list_raw_values(value_schemas)) == []:
                return None
            member, last_member = (
                grammar.add_rule(
                    f"{key} {name_end} {self._compile_raw_value(expressions, tags, tag)}"
                )
                for tag in (tags.name_start, tags.end)
            )
            last_members[member] = last_member
            return member

        delimiter = ord(tags.name_ends[0][0])
        name_character = grammar.format_class([(32, delimiter - 1), (delimiter + 1, 0xD7FF)])
        any_name = grammar.add_lexeme(f"{name_character}+")
        objects = []
        alternatives = values.list_alternatives(schemas)
        for parts in alternatives:
            properties, required, other_schemas = list_properties(parts)
            members = {
                name: compile_member(quote_text(name), each) for name, each in properties.items()
            }
            other = compile_member(any_name, other_schemas)
            values.is_exact &= not other and len(alternatives) == 1 and not list_constants(parts)
            content = values.join_members(members, required, other, "", last_members)
            if content:
                objects.append(f"{separator} {name_start} {content.removesuffix('?')}")
            if content is not None and not required:
                objects.append(f"{separator} {end}")
        return join_alternatives(objects) if objects else None

    def _compile_raw_value(
        self, expressions: list[str] | None, tags: ArgumentTags, tag: str
    ) -> str:
        """Return the expression of a result of `_list_raw_values`, including the next `tag`."""
        if expressions is not None:
            ending = self._format_choice(tags.padding + end for end in tags.list_value_ends(tag))
            return f"{join_alternatives(expressions)} {self._grammar.add_rule(ending)}"
        if tag not in self._raw_strings:
            ends = (*tags.list_value_ends(tags.name_start), *tags.list_value_ends(tags.end))
            continuations = {end: '""' if end.endswith(tag) else None for end in ends}
            self._raw_strings[tag] = self._grammar.add_free_text(continuations, may_end=False)
        return self._raw_strings[tag]

    def _list_raw_values(self, schemas: list[Any]) -> list[str] | None:
        """Return the expressions of an argument that stands between tags, or None for any text.

        No pattern applies to a raw string, because it could match the tag that ends it.
        """
        values, expressions, types, is_any_text = self._values, list[str](), set(), False
        for parts in values.list_alternatives(schemas):
            constants = list_constants(parts)
            if constants is not None:
                values.compile_alternative(parts)  # Records whether they are all valid.
                types |= {"string" if isinstance(one, str) else "other" for one in constants}
                expressions += map(quote_text, map(_encode_raw_constant, constants))
                continue
            for name in list_types(parts):
                types.add(name)
                if name == "string":
                    values.is_exact &= not any(part.keys() & TYPE_KEYWORDS[name] for part in parts)
                    is_any_text = True
                elif expression := values.compile_type(name, parts):
                    expressions += [expression, *map(quote_text, PYTHON_CONSTANTS.get(name, ()))]
        values.is_exact &= "string" not in types or types <= {"string", "null"}
        return None if is_any_text else expressions


def _check_schema(schema: Schema) -> tuple[JsonSchema, bool]:
    """Return the normalized schema, and whether answers are validated against it."""
    root = normalize_schema(schema.value)
    if schema.is_strict:
        create_validator(root)
        return root, True
    return remove_invalid_keywords(root), schema.is_strict is None


@contextlib.contextmanager
def _name_errors(owner: str) -> Iterator[None]:
    try:
        yield
    except (SchemaError, RecursionError) as error:
        raise SchemaError(f"the schema of {owner} cannot be enforced: {error}") from error


def _encode_raw_constant(value: Any) -> str:
    return value if isinstance(value, str) else json.dumps(value, ensure_ascii=False)


def _list_argument_types(root: JsonSchema) -> dict[str, list[str]]:
    """Return the JSON types that each argument's raw text may stand for.

    Digits stand for a string if any string is allowed, and the argument has a type.
    """
    allowed: dict[str, set[str]] = {}
    for parts in expand_schemas([root], root):
        properties, _, other_schemas = list_properties(parts)
        for name, schemas in (properties | {"": other_schemas}).items():
            types = allowed.setdefault(name, set())
            for one in expand_schemas([True] if schemas == [False] else schemas, root):
                names, constants = list_types(one), list_constants(one)
                if constants is not None:
                    names = [n for n in names if list_constants([*one, {"type": n}])]
                elif "string" in names and len(names) < len(ALL_TYPES) - 1:
                    is_restricted = any(part.keys() & TYPE_KEYWORDS["string"] for part in one)
                    types.update([] if is_restricted else ["text"])
                types.update("number" if each == "integer" else each for each in names)
    return {
        name: sorted(types - {"string", "text", *(["number"] if "text" in types else [])})
        for name, types in allowed.items()
    }
