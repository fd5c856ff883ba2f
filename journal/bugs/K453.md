# K453: a valid call for a union of a `format` and a `pattern` is refused

**Status:** open

**Found by:** an independent model-run review of changed tests

**Symptom:** For a strict tool whose argument is a `date` or a string of digits, the agent refuses `"12"`. This was shown on the adapter of llama-server, not on the real engine.

**Cause:** The fix of [K357](K357.md) took a format's pattern out of a tool's grammar, so the check cannot tell which alternative the engine followed. That commit also changed the test's `date` to `time`.

**Fix:** None.

**Test:** The original case is an expected failure in `tests/known_issues/test_tool_formats.py`.

**Cost:** None.

**Failed attempts:** None was made.
