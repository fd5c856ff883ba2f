# K453: a valid call for a union of a `format` and a `pattern` is refused

**Status:** fixed

**Found by:** an independent model-run review of changed tests

**Symptom:** For a strict tool whose argument is a `date` or a string of digits, the agent refuses `"12"`. This was shown on the adapter of llama-server, not on the real engine.

**Cause:** The fix of [K357](K357.md) took a format's pattern out of a tool's grammar, so the check cannot tell which alternative the engine followed. That commit also changed the test's `date` to `time`.

**Fix:** jsonschema-rs runs the patterns and checks the formats.

**Test:** `test_raw_argument_gets_the_type_of_its_schema` in `tests/engines/test_parser.py`

**Cost:** None.

**Failed attempts:** Matching the `pattern` in the agent served XML-style calls too, but was reverted ([K548](K548.md)).
