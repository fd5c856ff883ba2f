"""llama.cpp keeps a stack for each parse of the text so far, and checks tokens against each."""

import contextlib

from hearthline.node.engines.structured.compiler import AnswerCompiler
from hearthline.node.engines.structured.notation import SchemaError
from hearthline.node.engines.structured.plan import CompileJob
from tests.support.exact_answers import build_format
from tests.support.expected_failures import check_setup, expect_failure_if
from tests.support.grammars import build_plan


def build_schema(is_ambiguous):
    """Return nested pairs, whose alternatives differ in the last item or in the first."""
    alternatives = [{"type": "null"}]
    for tag in (1, 2):
        items = [{"$ref": "#"}, {"const": tag}] if is_ambiguous else [{"const": tag}, {"$ref": "#"}]
        alternatives.append({"type": "array", "prefixItems": items, "minItems": 2, "maxItems": 2})
    return {"anyOf": alternatives}


@expect_failure_if("is_ambiguous", "K185: each level of nesting doubles the parses")
def test_only_an_unambiguous_recursion_is_in_the_grammar(is_ambiguous):
    plan, is_exact = build_plan(response_format=build_format(build_schema(is_ambiguous))), False
    with contextlib.suppress(SchemaError):
        is_exact = AnswerCompiler(CompileJob(plan, "gbnf", {})).compile_plan().is_exact
    check_setup(is_exact or is_ambiguous, "the unambiguous schema to have an exact grammar")
    assert is_exact != is_ambiguous
