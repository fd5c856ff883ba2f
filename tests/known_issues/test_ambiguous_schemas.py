"""llama.cpp keeps a stack for each parse of the text so far, and checks tokens against each."""

from hearthline.node.engines.chunks import EngineError
from tests.support.expected_failures import check_setup, expect_failure_if
from tests.support.schemas import build_format, get_engine_schema

DEPTH = 14
MAX_PARSE_COUNT = 1000


def build_schema(is_ambiguous):
    """Return nested pairs, whose alternatives differ in the last item or in the first."""
    alternatives = [{"type": "null"}]
    for tag in (1, 2):
        items = [{"$ref": "#"}, {"const": tag}] if is_ambiguous else [{"const": tag}, {"$ref": "#"}]
        alternatives.append({"type": "array", "prefixItems": items, "minItems": 2, "maxItems": 2})
    return {"anyOf": alternatives}


def count_parses(schema, definitions, depth):
    """Return in how many ways `schema` matches `depth` opening brackets."""
    if not depth:
        return 1
    if "$ref" in schema:
        return count_parses(definitions[schema["$ref"].rpartition("/")[2]], definitions, depth)
    if items := schema.get("prefixItems"):
        return count_parses(items[0], definitions, depth - 1)
    return sum(count_parses(each, definitions, depth) for each in schema.get("anyOf", ()))


@expect_failure_if("is_ambiguous", "K185: each level of nesting doubles the parses")
def test_recursive_schema_is_refused_or_has_few_parses(is_ambiguous):
    response_format = build_format(build_schema(is_ambiguous), strict=True)
    try:
        schema = get_engine_schema("llama-server", response_format)
    except EngineError:
        check_setup(is_ambiguous, "the unambiguous schema to be accepted")
    else:
        assert count_parses(schema, schema["$defs"], DEPTH) <= MAX_PARSE_COUNT
