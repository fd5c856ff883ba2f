# K557: A schema property named `tools` counts as tools

**Status:** fixed

**Found by:** an independent model-run test, with a mock engine. The fix of [K552](K552.md) caused it.

**Symptom:** A request without tools, whose `response_format` had that property, crashed engines three times at token 45. With another name, or on 0.7.0, it failed at the second crash.

**Cause:** `_has_tools` in `router/requests/blame.py` searches the body for the bytes `"tools":`, which match at any depth. By the code, the same search in `driver.py` gives such a request
the stall timeout of a tool call, and no replacement for a slow first token.

**Fix:** The parser computes `PromptFeatures` from the request's top-level fields, and nothing searches the body's bytes any more.

**Test:** `tests/protocol/test_capabilities.py::test_schema_property_named_like_a_field_is_no_feature`

**Cost:** None.

**Failed attempts:** No fix was attempted.
