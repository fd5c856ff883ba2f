# K557: A schema property named `tools` counts as tools

**Severity:** availability

**Issue:** A request whose schema has a property named `tools` can crash three engines, not two, as if it had tools

**Workaround:** Rename the property

**Status:** open

**Found by:** an independent model-run test, with a mock engine. The fix of [K552](K552.md) caused it.

**Symptom:** A request without tools, whose `response_format` had that property, crashed engines three times at token 45. With another name, or on 0.7.0, it failed at the second crash.

**Cause:** `_has_tools` in `router/requests/blame.py` searches the body for the bytes `"tools":`, which match at any depth. By the code, the same search in `driver.py` gives such a request
the stall timeout of a tool call, and no replacement for a slow first token.

**Fix:** None. Only the top-level field should count. A tenant gains nothing that real tools would not give it.

**Test:** `tests/known_issues/test_crashes.py::test_schema_property_named_tools_gets_no_third_crash`

**Cost:** None.

**Failed attempts:** No fix was attempted.
