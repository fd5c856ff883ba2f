# K460: an Ollama template without the role `tool` dropped tools' results

**Severity:** wrong

**Issue:** The `name` of an assistant's message reaches the model only if the chat template renders it, and never on Ollama. Earlier tool calls do not reach it if Ollama's `TEMPLATE` lacks `.ToolCalls`

**Workaround:** Put the name in the content, and use a template with tools

**Status:** partly fixed. A template without `.ToolCalls` drops the calls. That is an expected failure in `tests/known_issues/test_engine_finds.py`.

**Found by:** an independent model-run test on real engines

**Symptom:** The request got 200, with 54 prompt tokens instead of about 740.

**Cause:** Such a template has branches only for other roles.

**Fix:** If the `TEMPLATE` neither names that role nor prints `.Role`, a result is sent as a message of the user. A template without `.ToolCalls` still renders only the content of the message that made the call.

**Test:** `test_result_has_a_role_that_the_template_renders` in `tests/node/test_ollama_tools.py`

**Cost:** None.

**Failed attempts:** None.
