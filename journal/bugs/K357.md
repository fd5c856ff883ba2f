# K357: the patterns of formats were rendered into a tool's prompt

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** Two `date-time` fields cost 771 prompt tokens instead of 139, and 60 overflowed the context. With six, the count looked impossible, so the router billed an estimate of 3.

**Cause:** The fix of [K298](K298.md) added long patterns to a strict tool's schema. llama-server builds the grammar and the prompt from the same schema.

**Fix:** The template gets each schema as the client wrote it, and the grammar is separate. A llama-server whose `chat_template_kwargs` cannot replace `tools` lacks the capability `tools`.

**Test:** `test_template_gets_the_schema_and_the_engines_compiler_does_not` in `tests/engines/test_templates.py`

**Cost:** Such an old llama-server needs an update.

**Failed attempts:** Leaving a format's pattern out of every tool's grammar refused valid calls ([K453](K453.md)).
