# K452: with `tools`, llama-server dropped an answer's last `<`

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** The answer `<` was empty, with 200.

**Cause:** The engine's parser withholds text that begins the marker of a call, and does not release it at the end.

**Fix:** The agent parses the raw text itself ([the design](../structured-output.md)). At the end, it delivers any text that it has withheld.

**Test:** The cases "last <" and "last <tool" of `tests/support/exact_answers.py`; `tests/engines/test_parser.py`

**Cost:** None.

**Failed attempts:** Both ran on the real llama-server b9222.

- We completed the text from the marker's own tokens and the count of omitted ones. That restored `<tool`, `<tool_` and `<tool_call`, but invented text for the other four endings: `<t`, `<to` and `<too` became `<tool`, and `<tool_c` became `<tool_call`. The engine's last delta, token and count are the same for `<t`, `<to`, `<too` and `<tool`, so no rule on them can be right.
- We asked for the raw text with `verbose`, `return_tokens`, `response_fields`, `parse_tool_calls` and `chat_format`. No stream had it. Only a reply without streaming did, in the debug field `__verbose`, from a server with debug logging.

Only reasoned: the native `/completion` has no parser, but the agent would then have to parse each template's calls itself.
