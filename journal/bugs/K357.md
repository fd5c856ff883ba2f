# K357: the patterns of formats were rendered into a tool's prompt

**Severity:** wrong

**Issue:** On a llama-server whose `chat_template_kwargs` cannot replace `tools`, a tool's `pattern` enters the prompt in a longer form, which is billed

**Workaround:** Anchor patterns, and prefer classes such as `[a-z]` to `.`

**Status:** partly fixed. It is open for an engine that fails the probe.

**Found by:** an independent model-run test on real engines

**Symptom:** Two `date-time` fields cost 771 prompt tokens instead of 139, and 60 overflowed the context. With six, the count looked impossible, so the router billed an estimate of 3.

**Cause:** The fix of [K298](K298.md) added long patterns to a strict tool's schema. llama-server builds the grammar and the prompt from the same schema.

**Fix:** The agent passes the prompt's copy of the tools in `chat_template_kwargs`, which replaces the template's variable `tools`. It has the tenant's own patterns and bounds, and only the grammar's copy has the translated ones. A probe checks that the engine renders both ways alike. If not, one schema serves both: a `format` then gets no pattern, and a tenant's `pattern` is rendered in its longer form.

**Test:** `test_only_the_grammar_of_a_tool_has_bounds_and_translated_patterns` in `tests/node/test_long_integers.py`, and `test_format_of_a_tool_is_checked_and_adds_nothing_to_the_prompt` in `tests/node/test_schema_formats.py`. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** The agent rewrites and sends each tool twice.

**Failed attempts:** Leaving a format's pattern out of every tool's grammar refused valid calls ([K453](K453.md)).
