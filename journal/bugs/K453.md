# K453: a valid call for a union of a `format` and a `pattern` is refused

**Severity:** availability

**Issue:** On llama-server with XML-style calls, a strict tool's valid call can get `invalid_output` if one alternative has a `format` such as `date`, and another a `pattern`

**Workaround:** Write the format as a `pattern`

**Status:** partly fixed

**Found by:** an independent model-run review of changed tests

**Symptom:** For a strict tool whose argument is a `date` or a string of digits, the agent refuses `"12"`. This was shown on the adapter of llama-server, not on the real engine.

**Cause:** The fix of [K357](K357.md) took a format's pattern out of a tool's grammar, so the check cannot tell which alternative the engine followed. That commit also changed the test's `date` to `time`.

**Fix:** A tool's grammar has the format's pattern again, because the prompt has its own copy of the tools. Still open: a template with raw arguments, and an engine that fails K357's probe.

**Test:** `test_only_the_grammar_of_a_tool_has_bounds_and_translated_patterns` in `tests/node/test_long_integers.py`. The real llama-server served the original case. The open part is in `tests/known_issues/test_tool_formats.py`.

**Cost:** None.

**Failed attempts:** Matching the `pattern` in the agent served XML-style calls too, but was reverted ([K548](K548.md)).
