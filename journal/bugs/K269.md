# K269: turning reasoning off got 400 for a model that does not reason

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** On llama-server, with a template that has `<think>` only for replayed turns, `reasoning_effort: "none"` got 400, and `"high"` was ignored.

**Cause:** The fix of [K144](K144.md) took the text `<think>` anywhere in a template without a switch for a model that always reasons.

**Fix:** The model always reasons only if its rendered prompt ends with the opening tag. Otherwise its first output decides.

**Test:** `test_reasoning_effort_that_the_template_cannot_apply_is_refused` in `tests/engines/test_templates.py`, and `test_model_that_only_knows_reasoning_tags_serves_the_effort_none` on the real engines

**Cost:** A refused request has run its prefill.

**Failed attempts:** None.
