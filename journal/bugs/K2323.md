# K2323: A tool with an empty name was accepted

**Status:** fixed

**Found by:** a lead of an independent model-run test, reproduced in a unit test

**Symptom:** The request was served, and a call of that tool had no `name`.

**Cause:** The name had only an upper bound.

**Fix:** The request gets 400.

**Test:** `tests/engines/test_prompts.py::test_tool_without_a_name_is_refused`

**Cost:** None.
