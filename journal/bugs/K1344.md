# K1344: Chat templates dropped messages and calls

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** A second system message, or a second call, never reached the model.

**Cause:** The probes had one system message and one call.

**Fix:** The agent probes eight shapes of a history, and rewrites or refuses those that the template lacks ([exact-prompts.md](../exact-prompts.md)).

**Test:** `tests/engines/test_prompts.py::test_prompt_has_every_text_and_each_result_follows_its_call`

**Cost:** An inspection renders about 40 more prompts.
