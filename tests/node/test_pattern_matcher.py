"""An answer that depends on a `pattern` that no grammar has enforced is served if it matches."""

import itertools
import json
import re

import pytest

from hearthline.node.kinds.grammar_patterns import PatternTranslator
from hearthline.node.kinds.pattern_matcher import PatternMatcher
from tests.node.test_ollama_reasoning import CONVERSATION, PATTERN_FORMAT
from tests.node.test_schema_alternatives import find_refusal, find_refusal_beside_date
from tests.support.scripted_ollama import build_end, build_line, join_content, serve_ollama

ORDERED_PAIRS = {"oneOf": [{"pattern": "[0-9][a-z]"}, {"pattern": "[a-z][0-9]"}]}


@pytest.mark.parametrize(
    ("text", "is_valid"), [("1a", True), ("-a1-", True), ("1a1", False), ("1-a", False)]
)
def test_patterns_that_differ_only_in_their_inner_order_are_told_apart(text, is_valid):
    assert (find_refusal(ORDERED_PAIRS, json.dumps(text), strict=True) is None) == is_valid


@pytest.mark.parametrize("keyword", ["anyOf", "oneOf"])
def test_call_with_a_pattern_beside_a_date_is_served(keyword):
    assert find_refusal_beside_date(keyword, is_tool=True) is None


async def test_matching_answer_without_a_grammar_is_served():
    lines = [build_line('"PAris"'), build_end()]
    async with serve_ollama(lambda _: lines, "qwen3.5") as run_request:
        recorder = await run_request(messages=CONVERSATION, response_format=PATTERN_FORMAT)
    assert recorder.failure is None
    assert (join_content(recorder), recorder.is_provisional) == ('"PAris"', True)


@pytest.mark.parametrize("template", ["^%s$", "^%sb", "a%s$", "a%sb", "^%sa$|1b"])
def test_matcher_agrees_with_the_standard_library(template):
    atoms = ["a", ".", "[^a]", r"\d", "(a|ab)", "(a+b?)", "((a|)1)", "(a{1,2}|b1)"]
    quantifiers = ["", "?", "*", "+?", "{0}", "{2}", "{1,2}", "{2,}"]
    texts = ["".join(row) for count in range(5) for row in itertools.product("ab1\n", repeat=count)]
    for atom, quantifier in itertools.product(atoms, quantifiers):
        pattern = template % (atom + quantifier)
        translator, expression = PatternTranslator(pattern), re.compile(pattern.replace("$", r"\Z"))
        translator.translate()
        for text in texts:
            is_match = PatternMatcher(text, lambda _: None).matches_pattern(translator.bounds.root)
            assert is_match == bool(expression.search(text)), (pattern, text)


@pytest.mark.parametrize(
    ("pattern", "is_served"),
    [("^(a+)+b", True), ("(" * 32 + "a" + "){1,3}" * 32 + "b", False)],
    ids=["exponential with backtracking", "above the step limit"],
)
def test_match_ends_within_the_step_limit(pattern, is_served):
    schema = {"oneOf": [{"pattern": pattern}, {"type": "string"}]}
    refusal = find_refusal(schema, json.dumps("a" * 500 + "cb"), strict=True)
    assert refusal is None if is_served else "has not enforced it" in refusal
