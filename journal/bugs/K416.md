# K416: with XML-style calls, llama-server changed arguments

**Severity:** wrong

**Issue:** On llama-server, an argument of an XML-style call can [lose its first or last whitespace character](../../journal/bugs/K416.md), or get `invalid_output` for it. With `tools`, an answer can lose last tokens that begin a call's marker, such as `<tool`

**Workaround:** Use a template with JSON calls

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** An optional string got `"null"` for null, a union got an array as a string, and an indented value lost its first space.

**Cause:** The engine's parser takes each argument that may be a string for one, and drops a space at its start.

**Fix:** The agent converts such a string if it is the JSON of a null, boolean, array or object that the schema allows. It converts a number if the schema forbids the string. It restores the first whitespace character from the tokens that `n_probs` reports. The engine omits a token that gives no delta, so the agent infers that one from the next character if that is a space or tab, and otherwise fails the answer. Still open, because the engine sends neither the token nor the raw text: that failure; a lost space before a character of several tokens, or with speculative decoding; and, if the template has no line break around a value, a lost last whitespace character or lone first one.

**Test:** `tests/node/test_call_arguments.py`, and `test_raw_argument_keeps_its_indentation` in `tests/node/test_llama_tokens.py`. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** Such a tool's arguments arrive in one piece, and its optional string cannot be `"null"`. With `tools`, each of the engine's chunks also has its token and timings.

**Failed attempts:** Also converting Python's `None` was rejected, because it is a common value of an enum. Failing on every omitted token refused an ordinary indentation of two spaces. The engine ignored `parse_tool_calls: false`.
