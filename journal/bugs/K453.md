# K453: a valid call for a union of a `format` and a `pattern` is refused

**Status:** fixed

**Found by:** an independent model-run review of changed tests

**Symptom:** For a strict tool whose argument is a `date` or a string of digits, the agent refuses `"12"`. This was shown on the adapter of llama-server, not on the real engine.

**Cause:** The fix of [K357](K357.md) took a format's pattern out of a tool's grammar, so the check cannot tell which alternative the engine followed. That commit also changed the test's `date` to `time`.

**Fix:** A tool's grammar has the format's pattern again, because the prompt has its own copy of the tools. For a template with raw arguments, and an engine that fails K357's probe, the agent matches the `pattern` itself, within the step limit of [K368](K368.md).

**Test:** `test_only_the_grammar_of_a_tool_has_bounds_and_translated_patterns` in `tests/node/test_long_integers.py`. The real llama-server served the original case. For the other templates, `test_call_with_a_pattern_beside_a_date_is_served` in `tests/node/test_pattern_matcher.py`. With XML-style calls on the real llama-server, four valid calls beside a `date` or an `email` changed from 400 to 200, and four invalid ones still got 400.

**Cost:** None.

**Failed attempts:** None.
