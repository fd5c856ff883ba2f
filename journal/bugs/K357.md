# K357: the patterns of formats were rendered into a tool's prompt

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** Two `date-time` fields cost 771 prompt tokens instead of 139, and 60 overflowed the context. With six, the count looked impossible, so the router billed an estimate of 3.

**Cause:** The fix of [K298](K298.md) added long patterns to a strict tool's schema. llama-server builds the grammar and the prompt from the same schema.

**Fix:** A tool's `format` gets no pattern, and the call is withheld until it is checked. Still open: a tenant's own `pattern` reaches the prompt in its translated form, in which `.` or a missing anchor takes about 60 characters. The engine has no field for a grammar's schema alone.

**Test:** `test_format_of_a_tool_is_checked_and_adds_nothing_to_the_prompt` in `tests/node/test_schema_formats.py`. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** A strict tool with a `format` other than `time` and `uuid` is not streamed before its end, and an invalid value gets `invalid_output`.

**Failed attempts:** None.
