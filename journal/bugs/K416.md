# K416: with XML-style calls, llama-server changed arguments

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** An optional string got `"null"` for null, a union got an array as a string, and an indented value lost its first space.

**Cause:** The engine's parser takes each argument that may be a string for one, and drops a space at its start.

**Fix:** The agent converts such a string if it is the JSON of a null, boolean, array or object that the schema allows. Still open: the space, which no delta shows, and a number, which stays a string even if the schema forbids that string.

**Test:** `test_raw_argument_gets_the_type_that_its_schema_allows` in `tests/node/test_call_arguments.py`. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** Such a tool's arguments arrive in one piece, and its optional string cannot be `"null"`.

**Failed attempts:** Also converting Python's `None` was rejected, because it is a common value of an enum.
