# K452: with `tools`, llama-server dropped an answer's last `<`

**Severity:** wrong

**Issue:** On llama-server, an argument of an XML-style call can [lose its first or last whitespace character](../../journal/bugs/K416.md), or get `invalid_output` for it. With `tools`, an answer can lose last tokens that begin a call's marker, such as `<tool`

**Workaround:** Use a template with JSON calls

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** The answer `<` was empty, with 200.

**Cause:** The engine's parser withholds text that begins the marker of a call, and does not release it at the end.

**Fix:** The agent restores that text from the last reported token. Still open: it is lost if it has a whole token after the answer's first, as `<tool` does. The engine never sends such a token, and the agent cannot tell it from a template's closing syntax.

**Test:** `test_last_text_that_begins_the_marker_is_delivered` in `tests/node/test_llama_tokens.py`. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** As for [K416](K416.md).

**Failed attempts:** Both ran on the real llama-server b9222.

- We completed the text from the marker's own tokens and the count of omitted ones. That restored `<tool`, `<tool_` and `<tool_call`, but invented text for the other four endings: `<t`, `<to` and `<too` became `<tool`, and `<tool_c` became `<tool_call`. The engine's last delta, token and count are the same for `<t`, `<to`, `<too` and `<tool`, so no rule on them can be right.
- We asked for the raw text with `verbose`, `return_tokens`, `response_fields`, `parse_tool_calls` and `chat_format`. No stream had it. Only a reply without streaming did, in the debug field `__verbose`, from a server with debug logging.

Only reasoned: the native `/completion` has no parser, but the agent would then have to parse each template's calls itself.
