# K405: A cancelled turn paid for tools that its template did not render

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** On Ollama, a turn that ended with a tool's result cost 71 prompt tokens if it completed, and 894 if it was cancelled. It was never released.

**Cause:** The fix of [K280](K280.md) assumed that every template renders the tools' descriptions. Some do so only if the user's message is last.

**Fix:** The router does not know the template, so it counts no tools. It also omits the text of a message with tool calls, which a template may drop.

**Test:** `tests/router/test_billed_estimates.py::test_text_that_a_template_may_drop_in_a_tool_turn_is_not_counted`

**Cost:** A cancelled request's tools are free, so that part of K280 is open again.

**Failed attempts:** None.
