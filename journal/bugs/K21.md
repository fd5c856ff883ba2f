# K21: Hosted tools and grammars were ignored with a 200

**Status:** fixed

**Found by:** the project's records

**Symptom:** `web_search` beside a function was dropped, and a custom tool's grammar was not enforced. `tool_choice: "required"` without tools was
dropped too.

**Cause:** By design, for agent frameworks that send them by default.

**Fix:** All three get 400 that names the field.

**Test:** `tests/api/test_responses.py::test_unsupported_field_is_named_in_a_400`. The frameworks' tests no longer offer `web_search`.

**Cost:** Programs that offer a hosted tool or a grammar must remove it. The changelog has the step.

**Failed attempts:** None.
