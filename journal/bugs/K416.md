# K416: with XML-style calls, llama-server changed arguments

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** An optional string got `"null"` for null, a union got an array as a string, and an indented value lost its first space.

**Cause:** The engine's parser takes each argument that may be a string for one, and drops a space at its start.

**Fix:** The agent parses the raw text itself ([the design](../structured-output.md)). It removes only the line break on each side of a raw value.

**Test:** `test_raw_arguments_keep_their_whitespace_and_type` in `tests/engines/test_adapters.py`; `tests/engines/test_parser.py`

**Cost:** None.

**Failed attempts:** Also converting Python's `None` was rejected, because it is a common value of an enum. Failing on every omitted token refused an ordinary indentation of two spaces. The engine ignored `parse_tool_calls: false`.
