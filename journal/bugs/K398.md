# K398: on llama-server, a forced `tool_choice` gave endless text and no call

**Severity:** availability

**Issue:** On llama-server, a forced `tool_choice` can give text up to the token limit if the template's calls start in a message's header

**Workaround:** Set `max_tokens`

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** A named `tool_choice` gave 918 tokens of prose and `length`.

**Cause:** The grammar allows any text before the call, and no end token.

**Fix:** The agent withholds text before a forced call. After 64 tokens, or at the token limit, it discards that text, and continues after the reasoning from the template's marker of a call. If that gives 64 tokens of text too, the answer ends with `length`. A named choice allows one call unless `parallel_tool_calls` is true. The marker follows a request's own prefill, and may be plain text such as `CALL:`. Still open: a template whose calls start in the message's header, which a prefill cannot reach. Such an answer ends with `length`.

**Test:** `tests/node/test_llama_forced_calls.py`. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** Up to 64 unbilled tokens delay the call, and a longer preamble is lost.

**Failed attempts:** A marker as the prefill of every forced call was rejected, because it skips the reasoning. With the marker alone, the model repeated a named call 54 times.
